"""A resend across a truncation is unknown once every server that had the tablet has left.

journal/bug-resend-after-truncate-applies-again.md has the cause.
"""

import shutil

import nyala
from faults.placement import get_server_names
from known_bugs.marks import assert_equal, deterministic_bug


@deterministic_bug
def test_decommission_loses_removed_records(create_cluster):
    cluster = create_cluster(tservers=2, masters=1)
    session = cluster.open_connection()
    session.execute(
        "CREATE TABLE events (id bigint PRIMARY KEY) WITH (tablets = 1, replication_factor = 1)"
    )
    table = nyala.connect(cluster.directory).open_table("events")
    table.create_writer(1).insert({"id": [1]}, sequence=1)
    (name,) = get_server_names(cluster, "events")
    session.execute("TRUNCATE events")
    cluster.run_command("server", "decommission", cluster.get_node(name)["address"])
    cluster.stop_nodes(name)
    shutil.rmtree(cluster.get_node(name)["data_directory"])
    cluster.start_nodes(name)
    error_code = None
    try:
        table.create_writer(1).insert({"id": [1]}, sequence=1)
    except nyala.WriteError as error:
        error_code = error.code
    assert table.scan().read_all().num_rows == 0
    assert_equal(None, error_code)
