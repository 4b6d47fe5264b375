"""`nyala recover --accept-data-loss` discards acknowledged rows that a surviving replica has.

journal/bug-recover-chooses-outdated-survivor.md has the cause.
"""

import json
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from known_bugs.marks import assert_equal, timing_dependent_bug

TABLET_SERVERS = [f"tserver-{index}" for index in range(5)]


@timing_dependent_bug
def test_recover_chooses_outdated_survivor(create_cluster):
    cluster = create_cluster("--master-flag=--repair-grace-seconds=5", tservers=5, masters=1)
    session = cluster.open_connection()
    session.execute(
        "CREATE TABLE t (id int PRIMARY KEY) WITH (tablets = 1, replication_factor = 5)"
    )
    writers = [cluster.open_connection() for _ in range(30)]
    for writer in writers:
        writer.execute("INSERT INTO t VALUES (0) ON CONFLICT DO NOTHING")
        writer.execute("SET statement_timeout = '1s'")
    time.sleep(1)
    servers = json.loads(cluster.run_command("status", "--json").stdout)["servers"]
    [leader_address] = [server["address"] for server in servers if server.get("leader_count")]
    [old_leader] = [
        name for name in TABLET_SERVERS if cluster.get_node(name)["address"] == leader_address
    ]
    followers = [name for name in TABLET_SERVERS if name != old_leader]

    cluster.send_signal(signal.SIGSTOP, *followers)
    with ThreadPoolExecutor(30) as pool:
        for index, writer in enumerate(writers):
            pool.submit(writer.execute, f"INSERT INTO t VALUES ({-index - 1})")
            time.sleep(0.015)
    for writer in writers:
        writer.close()
    cluster.kill_nodes(*TABLET_SERVERS)
    cluster.start_nodes(*followers)
    session.execute("INSERT INTO t SELECT generate_series(1, 1000)")
    time.sleep(1)
    cluster.kill_nodes(*followers[1:])
    time.sleep(2)
    cluster.start_nodes(old_leader)
    time.sleep(8)
    print(
        cluster.run_command("recover", "--accept-data-loss").stdout, "old leader:", leader_address
    )
    assert_equal(1000, session.execute("SELECT count(*) FROM t WHERE id > 0").fetchone()[0])
