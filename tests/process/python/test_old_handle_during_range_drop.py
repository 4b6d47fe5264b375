"""A handle from before an added range works while a later range drop waits for a server."""

import json
import time

import nyala
from sql.statements import try_statement


def test_an_old_handle_scans_a_healthy_range(create_cluster):
    cluster = create_cluster(masters=1, tservers=3)
    session = cluster.open_connection()
    session.execute(
        "CREATE TABLE events (day int PRIMARY KEY) PARTITION BY RANGE (day)"
        " WITH (tablets = 1, replication_factor = 1)"
    )
    session.execute("SELECT nyala.add_range_partition('events', 10, 20)")
    servers = json.loads(cluster.run_command("status", "--json").stdout)["servers"]
    [address] = [server["address"] for server in servers if server["replica_count"]]
    [name] = [node["name"] for node in cluster.get_status()["nodes"] if node["address"] == address]
    session.execute("SELECT nyala.add_range_partition('events', 0, 10)")
    session.execute("INSERT INTO events VALUES (5)")
    table = nyala.connect(cluster.directory, timeout_seconds=6).open_table("events")

    cluster.kill_nodes(name)
    time.sleep(4)
    session.execute("SET statement_timeout = '2s'")
    try_statement(session, "SELECT nyala.add_range_partition('events', 20, 30)")
    try_statement(session, "SELECT nyala.drop_range_partition('events', 10, 20)")
    assert table.scan(filters=[("day", "<", 10)]).read_all().num_rows == 1
    table.upsert({"day": [6]})
    assert table.scan(filters=[("day", "<", 10)]).read_all().num_rows == 2
