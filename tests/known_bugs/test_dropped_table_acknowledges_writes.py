"""DDL is acknowledged although no tablet enforces it, and later writes go into a dropped table.

journal/bug-dropped-table-acknowledges-writes.md has the cause.
"""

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

SERVER_NAMES = ["tserver-0", "tserver-1", "tserver-2"]
SWAP = """
    BEGIN;
    ALTER TABLE next_orders ADD CHECK (weight > 0) NOT VALID;
    DROP TABLE orders;
    ALTER TABLE next_orders RENAME TO orders;
    COMMIT
"""


def is_acknowledged(function, argument):
    try:
        function(argument)
    except (psycopg.Error, nyala.Error) as error:
        print(f"refused: {error}")
        return False
    return True


@timing_dependent_bug
@pytest.mark.usefixtures("network_namespace")
def test_dropped_table_acknowledges_writes(create_cluster):
    cluster = create_cluster("--tserver-flag=--threads=2", masters=1, memory_limit="256MiB")
    assign_group_ids(cluster, "master-0", *SERVER_NAMES)
    session = cluster.open_connection()
    for name in ("orders", "next_orders"):
        session.execute(f"CREATE TABLE {name} (id bigint PRIMARY KEY, weight bigint)")
    client = nyala.connect(cluster.directory)
    orders, next_orders = client.open_table("orders"), client.open_table("next_orders")
    separate_master_from_tablet_servers(cluster, SERVER_NAMES)

    expected_rows = []
    if is_acknowledged(session.execute, SWAP):
        if is_acknowledged(orders.upsert, {"id": [1], "weight": [10]}):
            expected_rows.append((1, 10))
        is_acknowledged(next_orders.upsert, {"id": [2], "weight": [-5]})

    restore_links()
    assert poll_until(lambda: cluster.run_command("check", check=False).returncode == 0)
    assert_equal(expected_rows, session.execute("SELECT * FROM orders").fetchall())
