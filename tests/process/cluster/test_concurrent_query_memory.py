"""Bursts of queries that together exceed the memory limit all complete within it."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster_control import wait_until
from faults.memory import assert_nodes_within

LIMIT_MIB = 256
ROW_COUNT = 400_000
SESSION_COUNT = 48


@pytest.mark.parametrize(
    "query",
    [
        "SELECT max(orders.id) FROM orders JOIN parcels USING (code)",
        "SELECT count(*) FROM (SELECT code, count(*) FROM orders GROUP BY code) codes",
    ],
    ids=["join", "aggregation"],
)
def test_burst_of_distributed_queries(create_cluster, query):
    cluster = create_cluster(
        "--tserver-flag=--threads=2", masters=1, memory_limit=f"{LIMIT_MIB}MiB"
    )
    sessions = [cluster.open_connection() for _ in range(SESSION_COUNT)]
    for table in ("orders", "parcels"):
        sessions[0].execute(f"CREATE TABLE {table} (id bigint PRIMARY KEY, code text)")
        sessions[0].execute(f"""INSERT INTO {table} SELECT id, repeat(md5(id::text), 2)
                                FROM generate_series(1, {ROW_COUNT}) id""")
        sessions[0].execute(f"ANALYZE {table}")
    # The row counts arrive from the masters.
    explain = f"EXPLAIN {query}"
    wait_until(lambda: "NyalaQuery" in str(sessions[0].execute(explain, prepare=False).fetchall()))
    # These fill the caches, and raise the memory shares to their steady sizes.
    for _ in range(7):
        assert sessions[0].execute(query).fetchone() == (ROW_COUNT,)
    with ThreadPoolExecutor(SESSION_COUNT) as pool:
        rows = list(pool.map(lambda session: session.execute(query).fetchone(), sessions))
    assert rows == [(ROW_COUNT,)] * SESSION_COUNT
    assert_nodes_within(cluster, LIMIT_MIB, "tserver-0", "tserver-1", "tserver-2")
