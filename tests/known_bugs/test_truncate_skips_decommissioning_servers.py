"""TRUNCATE succeeds while the old tablet keeps serving, so later acknowledged writes are lost.

journal/bug-truncate-skips-decommissioning-servers.md has the cause.
"""

import time

import nyala
import psycopg
import pytest
from cluster_control import poll_until
from faults.network import (
    assign_group_ids,
    restore_links,
    separate_master_from_tablet_servers,
)
from known_bugs.marks import assert_equal, timing_dependent_bug

OLD_SERVER_NAMES = ["tserver-0", "tserver-1", "tserver-2"]


@timing_dependent_bug
@pytest.mark.usefixtures("network_namespace")
def test_truncate_skips_decommissioning_servers(create_cluster):
    cluster = create_cluster("--tserver-flag=--threads=2", masters=1, memory_limit="256MiB")
    assign_group_ids(cluster, "master-0", *OLD_SERVER_NAMES)
    session = cluster.open_connection()
    session.execute("CREATE TABLE orders (id bigint PRIMARY KEY) WITH (tablets = 1)")
    orders = nyala.connect(cluster.directory).open_table("orders")
    orders.upsert({"id": [1]})
    cluster.run_command("cluster", "start", "--tservers", 6)

    separate_master_from_tablet_servers(cluster, OLD_SERVER_NAMES)
    for name in OLD_SERVER_NAMES:
        cluster.run_command(
            "server", "decommission", cluster.get_node(name)["address"], "--no-wait"
        )
    time.sleep(10)

    truncated_ids, written_ids = [], set()
    try:
        session.execute("TRUNCATE orders")
        truncated_ids = orders.scan().read_all()["id"].to_pylist()
        orders.upsert({"id": [2]})
        written_ids.add(2)
    except (psycopg.Error, nyala.Error) as error:
        print(f"refused: {error}")

    restore_links()
    assert poll_until(lambda: cluster.run_command("check", check=False).returncode == 0)
    lost_ids = sorted(written_ids - {row[0] for row in session.execute("SELECT id FROM orders")})
    assert_equal(
        {"read_truncated_ids": [], "lost_ids": []},
        {"read_truncated_ids": truncated_ids, "lost_ids": lost_ids},
    )
