"""A resend across a truncation, after the server that had the tablet has left."""

import shutil

import nyala
from faults.placement import get_server_names


def test_decommission_keeps_the_records_of_removed_tablets(create_cluster):
    cluster = create_cluster(tservers=2, masters=1)
    session = cluster.open_connection()
    session.execute(
        "CREATE TABLE events (id bigint PRIMARY KEY) WITH (tablets = 1, replication_factor = 1)"
    )
    table = nyala.connect(cluster.directory).open_table("events")
    timestamp = table.create_writer(1).insert({"id": [1]}, sequence=1).commit_timestamp
    (name,) = get_server_names(cluster, "events")
    session.execute("TRUNCATE events")
    cluster.run_command("server", "decommission", cluster.get_node(name)["address"])
    cluster.stop_nodes(name)
    shutil.rmtree(cluster.get_node(name)["data_directory"])
    cluster.start_nodes(name)
    assert table.create_writer(1).insert({"id": [1]}, sequence=1).commit_timestamp == timestamp
    assert table.scan().read_all().num_rows == 0
