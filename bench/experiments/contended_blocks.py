"""Counts the commits and conflicts of transaction blocks on one row. Usage: SCRIPT CONNINFO"""

import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import psycopg

DURATION_SECONDS = 5
UPDATE = "UPDATE contended SET value = value + 1 WHERE id = 1 RETURNING value; TABLE contended"
UPSERT = "INSERT INTO contended VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET value = 1"
WORKLOADS = [(UPSERT, 1, 0), (UPDATE, 1, 0), (UPDATE, 8, 0.02), (UPDATE, 2, 1)]


def run_blocks(statement: str, idle_seconds: float) -> Counter[str]:
    counts: Counter[str] = Counter()
    with psycopg.connect(sys.argv[1], autocommit=True) as connection:
        deadline = time.monotonic() + DURATION_SECONDS
        while time.monotonic() < deadline:
            try:
                with connection.transaction():
                    connection.execute(statement.encode(), prepare=False)
                    time.sleep(idle_seconds)
                counts["commits"] += time.monotonic() < deadline
            except psycopg.errors.SerializationFailure:
                counts["conflicts"] += 1
    return counts


def main() -> None:
    with psycopg.connect(sys.argv[1], autocommit=True) as connection:
        for statement, session_count, idle_seconds in WORKLOADS:
            connection.execute("CREATE TABLE contended (id int PRIMARY KEY, value int)")
            connection.execute(UPSERT)
            with ThreadPoolExecutor(session_count) as pool:
                results = pool.map(
                    run_blocks, [statement] * session_count, [idle_seconds] * session_count
                )
                print(statement[:6], session_count, idle_seconds, dict(sum(results, Counter())))
            connection.execute("DROP TABLE contended")


if __name__ == "__main__":
    main()
