"""Times rounds of catalog changes on a running cluster, to show how their cost grows.

Usage: catalog_growth.py DSN {tables,ranges} [ROUND_COUNT]
"""

import sys
import time

import psycopg

CHANGES_PER_ROUND = 200


def make_statement(kind: str, index: int) -> str:
    if kind == "tables":
        return f"CREATE TABLE growth_{index} (id int PRIMARY KEY)"
    return f"SELECT nyala.add_range_partition('growth', {index}, {index + 1})"


def run_rounds(dsn: str, kind: str, round_count: int) -> None:
    with psycopg.connect(dsn, autocommit=True) as connection:
        if kind == "ranges":
            connection.execute(
                "CREATE TABLE growth (id int, day int, PRIMARY KEY (id, day))"
                " PARTITION BY RANGE (day)"
            )
        for first_index in range(0, round_count * CHANGES_PER_ROUND, CHANGES_PER_ROUND):
            start_time = time.monotonic()
            for index in range(first_index, first_index + CHANGES_PER_ROUND):
                connection.execute(make_statement(kind, index).encode())
            print(f"{kind} from {first_index}: {time.monotonic() - start_time:.1f} s", flush=True)


if __name__ == "__main__":
    run_rounds(sys.argv[1], sys.argv[2], int(sys.argv[3]) if len(sys.argv) > 3 else 4)
