"""A renamed table stays usable if DDL takes its former name while its range drop waits."""

import nyala
from cluster_control import wait_until
from faults.placement import get_server_names
from sql.statements import try_statement


def test_former_name_is_reused_only_after_the_range_drop(create_cluster):
    cluster = create_cluster(masters=1, tservers=3, memory_limit="256MiB")
    session = cluster.open_connection()
    session.execute("""CREATE TABLE events (day int PRIMARY KEY) PARTITION BY RANGE (day)
        WITH (tablets = 1, replication_factor = 1)""")
    for day in range(3):
        session.execute(f"SELECT nyala.add_range_partition('events', {day}, {day + 1})")
    session.execute("INSERT INTO events VALUES (0), (1), (2)")
    servers = [get_server_names(cluster, "events", day) for day in range(3)]
    healthy_day = next(day for day in (1, 2) if servers[day] != servers[0])
    session.execute("ALTER TABLE events RENAME TO readings")
    cluster.stop_nodes(*servers[0])
    session.execute("SET nyala.commit_timeout = '3s'")
    assert try_statement(session, "SELECT nyala.drop_range_partition('readings', 0, 1)") == "40003"
    create_table = "CREATE TABLE IF NOT EXISTS events (id int) WITH (replication_factor = 1)"
    try_statement(session, create_table)
    table = nyala.connect(cluster.directory).open_table("readings")
    assert table.get_rows({"day": [healthy_day]}).num_rows == 1
    cluster.start_nodes(*servers[0])
    wait_until(lambda: try_statement(session, create_table) == "CREATE TABLE")
