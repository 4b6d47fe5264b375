"""A scan that omits a range on a server whose registration recovered masters have missed.

journal/bugs/open/missed-range-on-unknown-servers.md has the cause.
"""

from known_bugs.marks import assert_equal, deterministic_bug
from process.cluster.test_recovered_catalog import (
    ADD_TRIPS_PARTITION,
    connect_to_new_gateway,
    read_survivor_command,
    start_recovery,
)
from sql.statements import try_statement


@deterministic_bug
def test_scan_omits_missed_range_whose_server_is_unknown(create_cluster):
    cluster = create_cluster(tservers=4, memory_limit="256MiB")
    cluster.run_command("server", "decommission", cluster.get_node("tserver-3")["address"])
    cluster.stop_nodes("tserver-3")
    session = cluster.open_connection()
    cluster.stop_nodes("master-0")
    session.execute(
        "CREATE TABLE trips (id int, day int, PRIMARY KEY (id, day)) PARTITION BY RANGE (day) "
        "WITH (tablets = 8, replication_factor = 1)"
    )
    cluster.start_nodes("master-0")
    command = read_survivor_command(cluster)
    cluster.stop_nodes("master-1")
    # With an empty disk, it registers as a new server.
    cluster.wipe_node("tserver-3")
    cluster.start_nodes("tserver-3")
    session.execute(ADD_TRIPS_PARTITION)
    session.execute("INSERT INTO trips SELECT day, day FROM generate_series(0, 99) day")
    cluster.stop_nodes("tserver-3")
    with start_recovery(cluster, command) as survivor:
        try:
            rows = try_statement(connect_to_new_gateway(cluster), "SELECT count(*) FROM trips")
        finally:
            survivor.kill()
    # An error is a string.
    if isinstance(rows, list):
        assert_equal([(100,)], rows)
