"""A range drop finishes although a prepared commit needs a range that has not started."""

import json
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait

import nyala
from cluster_control import PYTHON_DIRECTORY
from sql.statements import try_statement

COMMIT_PROGRAM = """
import signal, sys
sys.path.insert(0, sys.argv[1])
import nyala
client = nyala.connect(sys.argv[2])
table = client.open_table("events")
signal.setitimer(signal.ITIMER_REAL, 0.5)
with client.create_transaction() as transaction:
    transaction.upsert(table, {"day": [16, 26]})
"""


def test_the_table_recovers_when_its_server_returns(create_cluster):
    cluster = create_cluster(masters=1, tservers=3)
    session = cluster.open_connection()
    session.execute(
        "CREATE TABLE events (day int PRIMARY KEY) PARTITION BY RANGE (day)"
        " WITH (tablets = 1, replication_factor = 1)"
    )
    session.execute("SELECT nyala.add_range_partition('events', 0, 10)")
    session.execute("INSERT INTO events VALUES (5)")
    servers = json.loads(cluster.run_command("status", "--json").stdout)["servers"]
    [address] = [server["address"] for server in servers if server["replica_count"]]
    [name] = [node["name"] for node in cluster.get_status()["nodes"] if node["address"] == address]
    session.execute("SELECT nyala.add_range_partition('events', 10, 20)")
    session.execute("INSERT INTO events VALUES (15)")

    cluster.kill_nodes(name)
    # The masters must notice that, or they could place the next range there.
    time.sleep(4)
    session.execute("SET statement_timeout = '10s'")
    try_statement(session, "SELECT nyala.add_range_partition('events', 20, 30)")
    command = [sys.executable, "-c", COMMIT_PROGRAM, PYTHON_DIRECTORY, cluster.directory]
    assert subprocess.run(command, check=False).returncode == -signal.SIGALRM
    with ThreadPoolExecutor() as executor:
        drop = "SELECT nyala.drop_range_partition('events', 10, 20)"
        wait([executor.submit(try_statement, session, drop)], timeout=3)
        cluster.start_nodes(name, wait=False)

    table = nyala.connect(cluster.directory, timeout_seconds=60).open_table("events")
    table.upsert({"day": [25]})
    query = "SELECT day FROM events WHERE day NOT BETWEEN 10 AND 19 AND day <> 26 ORDER BY day"
    assert try_statement(cluster.open_connection(), query) == [(5,), (25,)]
