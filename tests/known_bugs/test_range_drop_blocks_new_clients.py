"""While a range drop waits for a tablet, a client without routes cannot read the other ranges."""

import nyala
from faults.placement import get_server_names
from known_bugs.marks import assert_equal, deterministic_bug
from sql.statements import try_statement


@deterministic_bug
def test_range_drop_blocks_new_clients(create_cluster):
    cluster = create_cluster(masters=1)
    session = cluster.open_connection()
    session.execute("""
        CREATE TABLE t (day bigint PRIMARY KEY) PARTITION BY RANGE (day)
            WITH (tablets = 1, replication_factor = 1);
        SELECT nyala.add_range_partition('t', day, day + 1) FROM generate_series(0, 1) day
    """)
    session.execute("INSERT INTO t VALUES (0), (1)")
    [stopped_server], [running_server] = (get_server_names(cluster, "t", index) for index in (0, 1))
    assert stopped_server != running_server
    cluster.kill_nodes(stopped_server)
    session.execute("SET statement_timeout = '5s'")
    assert try_statement(session, "SELECT nyala.drop_range_partition('t', 0, 1)") == "40003"
    try:
        table = nyala.connect(cluster.directory, timeout_seconds=3).open_table("t")
        outcome = table.scan().read_all().to_pylist()
    except nyala.Error as error:
        outcome = str(error)
    assert_equal([{"day": 1}], outcome)
