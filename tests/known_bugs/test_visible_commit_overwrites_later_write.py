"""An acknowledged write is overwritten by a transaction that its session had already read.

journal/bug-visible-commit-overwrites-later-write.md has the cause.
"""

import os
import subprocess
import threading
import time

import pytest
from cluster_control import poll_until
from faults.placement import get_server_names
from faults.preload import restart_with_clock_offset
from known_bugs.marks import assert_equal, timing_dependent_bug

SERVER_COUNT = 6
CLOCK_OFFSET_MILLISECONDS = 50
ORDER_COUNT = 150
UPSERT = "INSERT INTO {} VALUES (%s, %s) ON CONFLICT (id) DO UPDATE SET status = excluded.status"


def drop_gateway_packets(cluster, node_name):
    user_id = os.stat(f"/proc/{cluster.get_node('gateway-0')['pid']}").st_uid
    assert user_id != os.getuid(), "the gateway's user ID does not identify its packets"
    port = cluster.get_node(node_name)["address"].rsplit(":", 1)[1]
    rule = (
        f"meta skuid {user_id} tcp dport {port} meta length > 60 numgen random mod 10 0"
        f" meta mark set 1"
    )
    table = (
        f"table ip faults {{\nchain output {{\ntype filter hook output priority 0;\n{rule}\n}}\n"
        "chain input {\ntype filter hook input priority 0;\nmeta mark 1 drop\n}\n}\n"
    )
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)


def create_order(session, order_id):
    with session.transaction():
        session.execute(UPSERT.format("orders"), [order_id, "new"])
        session.execute(UPSERT.format("shipments"), [order_id, "new"])


@timing_dependent_bug
@pytest.mark.usefixtures("network_namespace")
def test_visible_commit_overwrites_later_write(create_cluster):
    cluster = create_cluster(
        "--tserver-flag=--threads=2", tservers=SERVER_COUNT, masters=1, memory_limit="256MiB"
    )
    producer, consumer = cluster.open_connection(), cluster.open_connection()
    for name in ("orders", "shipments"):
        producer.execute(
            f"CREATE TABLE {name} (id int PRIMARY KEY, status text) WITH (tablets = 1)"
        )
    order_leader = get_server_names(cluster, "orders")[0]
    restart_with_clock_offset(cluster, order_leader, CLOCK_OFFSET_MILLISECONDS)
    assert poll_until(lambda: get_server_names(cluster, "orders")[0] == order_leader)
    drop_gateway_packets(cluster, get_server_names(cluster, "shipments")[0])

    for order_id in range(ORDER_COUNT):
        thread = threading.Thread(target=create_order, args=(producer, order_id))
        thread.start()
        deadline = time.monotonic() + 30
        while not consumer.execute("SELECT 1 FROM orders WHERE id = %s", [order_id]).fetchall():
            assert time.monotonic() < deadline, "the order did not appear"
        consumer.execute(UPSERT.format("shipments"), [order_id, "done"])
        thread.join()
    query = "SELECT status, count(*) FROM shipments GROUP BY 1 ORDER BY 1"
    assert_equal([("done", ORDER_COUNT)], consumer.execute(query).fetchall())
