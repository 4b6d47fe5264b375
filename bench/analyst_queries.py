"""Times the queries of analyst_dataset.py in Nyala and DuckDB, and checks Nyala's answers.

    nyala cluster start --dir D --tservers 3
    python bench/analyst_queries.py --dir D

The reference is PostgreSQL itself, on temporary copies of the tables in the gateway.
"""

import argparse
import re
import statistics
import sys
import tempfile
import time
from collections import Counter
from dataclasses import replace
from pathlib import Path

import psycopg
from analyst_dataset import TICKETS
from compare_duckdb import Systems, connect_systems, generate_table, measure_query

# Without it, the correlated subquery takes PostgreSQL hours.
REFERENCE_INDEX = "CREATE INDEX ON pg_temp.bookings (account_id) INCLUDE (amount)"
STATISTICS_DELAY_SECONDS = 10


def load_tables(systems: Systems, row_count: int) -> None:
    with tempfile.TemporaryDirectory() as directory:
        for table in TICKETS.tables:
            columns = table.columns.replace("jsonb", "json")
            systems.duckdb.execute(f"CREATE TABLE {table.name} ({columns})")
            csv_path = Path(directory) / "rows.csv"
            generate_table(systems, table, table.row_count or row_count, csv_path)
    time.sleep(STATISTICS_DELAY_SECONDS)


def connect_reference(systems: Systems) -> Systems:
    """Returns a session in which temporary heap tables hide the Nyala tables."""
    info = systems.nyala.info
    session = psycopg.connect(info.dsn, password=info.password, autocommit=True)
    for table in TICKETS.tables:
        session.execute(f"CREATE TEMPORARY TABLE {table.name} AS TABLE public.{table.name}")
        session.execute(f"VACUUM ANALYZE pg_temp.{table.name}")
    session.execute(REFERENCE_INDEX)
    return replace(systems, nyala=session)


def fetch_answer(systems: Systems, query: str) -> Counter[str]:
    return Counter(map(repr, systems.nyala.execute(query).fetchall()))


def run_benchmark() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--dir", type=Path, required=True, help="the cluster's directory")
    parser.add_argument("--rows", type=int, default=5_000_000, help="the number of bookings")
    parser.add_argument("--repeats", type=int, default=5, help="runs of each query")
    parser.add_argument("--filter", default="", help="a regular expression of query names")
    parser.add_argument("--timeout", default="60s", help="Nyala's statement_timeout")
    parser.add_argument("--no-check", action="store_true", help="do not check the answers")
    arguments = parser.parse_args()
    systems = connect_systems(arguments.dir)
    load_tables(systems, arguments.rows)
    systems.nyala.execute("SELECT set_config('statement_timeout', %s, false)", [arguments.timeout])
    print("| Query | Nyala ms | DuckDB ms | Ratio |\n|---|---|---|---|")
    ratios = {}
    for name, query in TICKETS.queries.items():
        if not re.search(arguments.filter, name):
            continue
        try:
            nyala, duck = measure_query(systems, query, arguments.repeats)
        except psycopg.errors.QueryCanceled:
            print(f"| `{name}` | over {arguments.timeout} | | |", flush=True)
            continue
        ratios[name] = nyala.wall_ms / duck.wall_ms
        cells = f"{nyala.wall_ms:.0f} | {duck.wall_ms:.0f} | {ratios[name]:.2f}"
        print(f"| `{name}` | {cells} |", flush=True)
    print(f"Geometric mean of the ratios: {statistics.geometric_mean(ratios.values()):.2f}")
    if arguments.no_check:
        return 0
    reference = connect_reference(systems)
    wrong_names = [
        name
        for name, query in TICKETS.queries.items()
        if name in ratios and fetch_answer(systems, query) != fetch_answer(reference, query)
    ]
    print(f"Answers that differ from PostgreSQL's: {wrong_names or 'none'}")
    return 1 if wrong_names else 0


if __name__ == "__main__":
    sys.exit(run_benchmark())
