"""Estimates what PostgreSQL's parallel query would gain for work that stays in the gateway.

    python bench/analyst_queries.py --dir D --suites retail --no-check
    python bench/experiments/parallel_gateway_scan.py DSN

A parallel worker cannot read a Nyala table. So each part of the key range is aggregated by a
session of its own, at a shared snapshot. Like a worker, each but the first is a new process that
has to connect to the tablet servers.
"""

import statistics
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import psycopg

PART_COUNTS = [1, 2, 4, 8, 16]
REPEAT_COUNT = 3


def aggregate_part(connection: psycopg.Connection[Any], timestamp: str, ids: range) -> None:
    connection.execute(
        f"""SET nyala.snapshot_timestamp = {timestamp};
        SELECT left(md5(id::text), 1), count(*) FROM retail.sales
        WHERE id >= {ids.start} AND id < {ids.stop} GROUP BY 1"""
    )


def run_experiment(dsn: str) -> None:
    leader = psycopg.connect(dsn, autocommit=True)
    table_row_count = leader.execute("SELECT max(id) + 1 FROM retail.sales").fetchall()[0][0]
    timestamp = leader.execute("SHOW nyala.last_snapshot_timestamp").fetchall()[0][0]

    def run_part(ids: range) -> None:
        if ids.start == 0:
            return aggregate_part(leader, timestamp, ids)
        with psycopg.connect(dsn, autocommit=True) as worker:
            aggregate_part(worker, timestamp, ids)

    def measure_query(row_count: int, part_count: int) -> float:
        part_size = -(-row_count // part_count)
        parts = [range(first, first + part_size) for first in range(0, row_count, part_size)]
        start_time = time.perf_counter()
        with ThreadPoolExecutor(part_count) as pool:
            list(pool.map(run_part, parts))
        return 1e3 * (time.perf_counter() - start_time)

    for row_count in (10_000, table_row_count):
        times = {
            count: round(
                statistics.median(measure_query(row_count, count) for _ in range(REPEAT_COUNT))
            )
            for count in PART_COUNTS
        }
        print(f"{row_count} rows, ms by part count: {times}", flush=True)


if __name__ == "__main__":
    run_experiment(sys.argv[1])
