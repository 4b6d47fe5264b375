"""Times analysts' queries in Nyala during upserts and in static DuckDB, and checks Nyala's answers.

    nyala cluster start --dir D --tservers 3
    python bench/analyst_queries.py --dir D --suites tickets monitoring retail

A suite may also be a directory with a schema.sql, which creates and fills tables of `:rows` rows,
and a queries.sql, in which a line `-- name: NAME` precedes each query. Each suite is loaded into a
schema of its name, unless it is there. The scan cache is off. The reference is PostgreSQL itself,
on temporary copies of the tables at the snapshot of the checked answers.
"""

import argparse
import re
import statistics
import sys
import tempfile
import time
from collections import Counter
from contextlib import ExitStack
from pathlib import Path

import psycopg
from analyst_dataset import TICKETS
from compare_duckdb import (
    Systems,
    connect_systems,
    copy_table,
    create_duckdb_table,
    generate_table,
    measure_query,
)
from comparison_datasets import Dataset, Table
from dashboard_datasets import MONITORING, RETAIL
from upsert_load import UpsertLoad, run_upserts

SUITES = {"tickets": TICKETS, "monitoring": MONITORING, "retail": RETAIL}
UNSAMPLED_TABLES_QUERY = """SELECT FROM unnest(%s::text[]) AS name WHERE name NOT IN (
    SELECT tablename FROM pg_stats WHERE schemaname = current_schema)"""
MIN_SAMPLED_ROW_COUNT = 10_000
TABLES_QUERY = """
    SELECT relname, string_agg(attname || ' ' || format_type(atttypid, atttypmod), ', '
        ORDER BY attnum),
        string_agg(attname, ', ' ORDER BY attnum) FILTER (WHERE attnum = ANY (conkey))
    FROM pg_class JOIN pg_attribute ON attrelid = pg_class.oid AND attnum > 0
    JOIN pg_constraint ON conrelid = pg_class.oid AND contype = 'p'
    WHERE relnamespace = current_schema::regnamespace GROUP BY 1"""


def load_directory(
    systems: Systems, directory: Path, is_new: bool, arguments: argparse.Namespace
) -> Dataset:
    schema = (directory / "schema.sql").read_text().replace(":rows", str(arguments.rows))
    for statement in schema.split(";\n") if is_new else []:
        systems.nyala.execute(statement)
    updates = [name.split(".") for name in arguments.updated_columns]
    tables = [
        Table(name, columns, key, updated_columns=[c for table, c in updates if table == name])
        for name, columns, key in systems.nyala.execute(TABLES_QUERY)
    ]
    parts = re.split(r"^-- name: (\w+)\n", (directory / "queries.sql").read_text(), flags=re.M)
    return Dataset(tables, dict(zip(parts[1::2], parts[2::2], strict=True)))


def load_suite(systems: Systems, suite: str, arguments: argparse.Namespace) -> Dataset:
    schema = Path(suite).name
    is_new = systems.nyala.execute("SELECT to_regnamespace(%s)", [schema]).fetchall() == [(None,)]
    systems.nyala.execute(f"CREATE SCHEMA IF NOT EXISTS {schema}; SET search_path = {schema}")
    dataset = SUITES.get(suite) or load_directory(systems, Path(suite), is_new, arguments)
    with tempfile.TemporaryDirectory() as directory:
        csv_path = Path(directory) / "rows.csv"
        for table in dataset.tables:
            create_duckdb_table(systems, table)
            if table.select_list:
                generate_table(systems, table, table.row_count or arguments.rows, csv_path)
            else:
                copy_table(systems, table, csv_path)
    sampled_names = [
        table.name
        for table in dataset.tables
        if len(systems.duckdb.table(table.name)) >= MIN_SAMPLED_ROW_COUNT
    ]
    while systems.nyala.execute(UNSAMPLED_TABLES_QUERY, [sampled_names]).rowcount:
        time.sleep(0.2)
    return dataset


def time_queries(systems: Systems, dataset: Dataset, names: list[str], repeats: int) -> list[str]:
    """Prints a table, and returns the names of the queries that have not timed out."""
    print("| Query | Nyala ms | DuckDB ms | Ratio | CPU ratio |\n|---|---|---|---|---|")
    ratios = {}
    for name in names:
        query = dataset.queries[name]
        try:
            nyala, duck = measure_query(systems, query, repeats, dataset.duckdb_queries.get(name))
        except psycopg.errors.QueryCanceled:
            print(f"| `{name}` | timeout | | | |", flush=True)
            continue
        ratios[name] = nyala.wall_ms / duck.wall_ms
        cells = f"{nyala.wall_ms:.1f} | {duck.wall_ms:.1f} | {ratios[name]:.2f}"
        print(f"| `{name}` | {cells} | {nyala.cpu_ms / duck.cpu_ms:.2f} |", flush=True)
    print(f"Geometric mean of the ratios: {statistics.geometric_mean(ratios.values()):.2f}")
    return list(ratios)


def create_reference_tables(systems: Systems, tables: list[Table]) -> None:
    """Hides the Nyala tables by temporary heap tables, until the transaction ends."""
    keys = {table.primary_key for table in tables}
    for table in tables:
        systems.nyala.execute(
            f"CREATE TEMPORARY TABLE {table.name} ON COMMIT DROP AS TABLE {table.name}"
        )
        # Without indexes on the foreign keys, a correlated subquery takes PostgreSQL hours.
        for column in (keys - {table.primary_key}) & set(systems.duckdb.table(table.name).columns):
            systems.nyala.execute(f"CREATE INDEX ON pg_temp.{table.name} ({column})")
        systems.nyala.execute(f"ANALYZE pg_temp.{table.name}")


def find_wrong_answers(systems: Systems, dataset: Dataset, names: list[str]) -> list[str]:
    def fetch_answer(name: str) -> Counter[str]:
        return Counter(map(repr, systems.nyala.execute(dataset.queries[name], prepare=False)))

    with systems.nyala.transaction():
        systems.nyala.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ")
        table_names = ", ".join(table.name for table in dataset.tables)
        systems.nyala.execute(f"LOCK TABLE {table_names} IN ACCESS SHARE MODE")
        answers = {name: fetch_answer(name) for name in names}
        create_reference_tables(systems, dataset.tables)
        return [name for name in names if answers[name] != fetch_answer(name)]


def run_suite(suite: str, arguments: argparse.Namespace) -> bool:
    """Returns False if a query has timed out or has a wrong answer."""
    systems = connect_systems(arguments.dir)
    dataset = load_suite(systems, suite, arguments)
    names = [name for name in dataset.queries if re.search(arguments.filter, name)]
    systems.nyala.execute("SET temp_buffers = '4GB'")
    with systems.nyala, ExitStack() as writers:
        rates = [
            writers.enter_context(
                run_upserts(
                    UpsertLoad(
                        arguments.dir,
                        f"{Path(suite).name}.{table.name}",
                        table.primary_key.split(", "),
                        list(table.updated_columns),
                        arguments.write_rate,
                    )
                )
            )
            for table in dataset.tables
            if table.updated_columns and arguments.write_rate
        ]
        systems.nyala.execute(f"SET statement_timeout = '{arguments.timeout}'")
        timed_names = time_queries(systems, dataset, names, arguments.repeats)
        systems.nyala.execute("RESET statement_timeout")
        print(f"Upserts per second: {sum(get_rate() for get_rate in rates):.0f}", flush=True)
        if arguments.no_check:
            return timed_names == names
        wrong_names = find_wrong_answers(systems, dataset, timed_names)
    print(f"Answers that differ from PostgreSQL's: {wrong_names or 'none'}")
    return timed_names == names and not wrong_names


def run_benchmark() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--dir", type=Path, required=True, help="the cluster's directory")
    parser.add_argument("--suites", nargs="+", default=list(SUITES), help="names or directories")
    parser.add_argument("--rows", type=int, default=5_000_000, help="of each suite's main table")
    parser.add_argument("--write-rate", type=int, default=250_000, help="upserted rows per second")
    parser.add_argument(
        "--updated-columns", nargs="+", default=[], help="TABLE.COLUMN, for a directory's upserts"
    )
    parser.add_argument("--repeats", type=int, default=5, help="runs of each query")
    parser.add_argument("--filter", default="", help="a regular expression of query names")
    parser.add_argument("--timeout", default="60s", help="Nyala's statement_timeout")
    parser.add_argument("--no-check", action="store_true", help="do not check the answers")
    arguments = parser.parse_args()
    outcomes = [run_suite(suite, arguments) for suite in arguments.suites]
    return 0 if all(outcomes) else 1


if __name__ == "__main__":
    sys.exit(run_benchmark())
