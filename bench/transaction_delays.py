"""Measures how long large transactions and failures delay other clients, and checks the answers.

Usage: python bench/transaction_delays.py [--rows N] [SCENARIO...]

Each scenario runs on a new table of a local cluster with 6 tablet servers and 2 gateways. On the
second gateway, one session upserts single rows of that table, one reads other keys, and one
aggregates its balances, which must always be a total that some set of whole transactions gives.
"""

import argparse
import json
import random
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

import psycopg
from interface_rates import BUILD_DIRECTORY, run_cluster, run_program
from psycopg.conninfo import make_conninfo

ACCOUNT_COUNT = 1000
TRANSFER_SESSION_COUNT = 8


class Scenarios:
    def __init__(self, directory: Path, row_count: int) -> None:
        self.directory = directory
        self.row_count = row_count
        status = json.loads(self.run_command("status", "--json"))
        addresses = [node["address"] for node in status["nodes"] if node["role"] == "gateway"]
        self.gateway_dsns = [
            make_conninfo(status["dsn"], host=host, port=port)
            for host, port in (address.rsplit(":", 1) for address in addresses)
        ]

    def run_command(self, *arguments: str) -> str:
        nyala = BUILD_DIRECTORY / "bin/nyala"
        return run_program(nyala, "cluster", *arguments, "--dir", self.directory)

    def execute_statement(self, statement: str) -> None:
        with psycopg.connect(self.gateway_dsns[0], autocommit=True) as session:
            session.execute(statement.encode())

    def repeat_statement(
        self, statement: str, totals: set[int] | None, is_stopped: threading.Event
    ) -> float:
        """Returns the longest latency. A query must return one of `totals`."""
        max_seconds = 0.0
        with psycopg.connect(self.gateway_dsns[1], autocommit=True) as session:
            while not is_stopped.wait(0.005):
                start_time = time.monotonic()
                cursor = session.execute(statement.encode(), [random.randrange(-1000, 0)])
                max_seconds = max(max_seconds, time.monotonic() - start_time)
                if totals is not None and (total := cursor.fetchall()[0][0]) not in totals:
                    raise AssertionError(f"wrong total: expected={totals} actual={total}")
        return max_seconds

    @contextmanager
    def measure_delays(self, name: str, totals: set[int]) -> Iterator[None]:
        upsert = "INSERT INTO accounts VALUES (%s, 0) ON CONFLICT (id) DO UPDATE SET note = 'x'"
        query = "SELECT coalesce(sum(balance), 0) FROM accounts "
        query += f"WHERE id BETWEEN %s AND {ACCOUNT_COUNT}"
        lookup = "SELECT count(*) FROM accounts WHERE id = %s - 1000"
        is_stopped = threading.Event()
        with ThreadPoolExecutor() as pool:
            key_reader = pool.submit(self.repeat_statement, lookup, {0}, is_stopped)
            writer = pool.submit(self.repeat_statement, upsert, None, is_stopped)
            reader = pool.submit(self.repeat_statement, query, totals, is_stopped)
            start_time = time.monotonic()
            try:
                yield
                seconds = time.monotonic() - start_time
                time.sleep(2)
            finally:
                is_stopped.set()
        print(
            f"{name}: {seconds:.1f} s; slowest other write {writer.result():.3f} s, "
            f"read by key {key_reader.result():.3f} s, query {reader.result():.3f} s",
            flush=True,
        )

    def create_table(self, row_count: int = 0) -> None:
        self.execute_statement(
            "DROP TABLE IF EXISTS accounts; CREATE TABLE accounts "
            "(id bigint PRIMARY KEY, balance bigint, note text, depot int, changed_at timestamptz)"
        )
        self.execute_statement(self.make_insert(row_count))

    def make_insert(self, row_count: int) -> str:
        return (
            "INSERT INTO accounts SELECT id, 1, 'note ' || id % 1000, id % 500, now() "
            f"FROM generate_series(1, {row_count}) id"
        )

    def check_total(self, expected: int) -> None:
        with psycopg.connect(self.gateway_dsns[1]) as session:
            total = session.execute("SELECT sum(balance) FROM accounts").fetchall()[0][0]
        if total != expected:
            raise AssertionError(f"wrong final total: expected={expected} actual={total}")

    def insert_rows(self) -> None:
        self.create_table()
        with self.measure_delays(f"insert of {self.row_count} rows", {0, ACCOUNT_COUNT}):
            self.execute_statement(self.make_insert(self.row_count))
        self.check_total(self.row_count)

    def update_rows(self) -> None:
        self.create_table(self.row_count)
        totals = {ACCOUNT_COUNT, 2 * ACCOUNT_COUNT}
        with self.measure_delays(f"update of {self.row_count} rows", totals):
            self.execute_statement("UPDATE accounts SET balance = balance + 1 WHERE id > 0")
        self.check_total(2 * self.row_count)

    def transfer_balances(self, is_stopped: threading.Event) -> None:
        update = "UPDATE accounts SET balance = balance + CASE id WHEN %s THEN 5 ELSE -5 END "
        with suppress(psycopg.OperationalError), psycopg.connect(self.gateway_dsns[0]) as session:
            session.autocommit = True
            while not is_stopped.is_set():
                keys = random.sample(range(1, ACCOUNT_COUNT + 1), 2)
                session.execute(update + "WHERE id = ANY (%s)", [keys[0], keys])

    def kill_node(self, name: str) -> None:
        self.create_table(ACCOUNT_COUNT)
        is_stopped = threading.Event()
        with self.measure_delays(f"kill of {name}", {ACCOUNT_COUNT}), ThreadPoolExecutor() as pool:
            for _ in range(TRANSFER_SESSION_COUNT):
                pool.submit(self.transfer_balances, is_stopped)
            time.sleep(1)
            self.run_command("stop", "--kill", "--node", name)
            time.sleep(2)
            is_stopped.set()
        self.check_total(ACCOUNT_COUNT)
        self.run_command("start", "--node", name)


SCENARIOS: dict[str, Callable[[Scenarios], None]] = {
    "kill-gateway": lambda scenarios: scenarios.kill_node("gateway-0"),
    "kill-server": lambda scenarios: scenarios.kill_node("tserver-1"),
    "insert": Scenarios.insert_rows,
    "update": Scenarios.update_rows,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="*", choices=SCENARIOS)
    parser.add_argument("--rows", type=int, default=10_000_000)
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as directory,
        run_cluster(Path(directory), 6, "--gateways=2"),
    ):
        scenarios = Scenarios(Path(directory), arguments.rows)
        for name in arguments.scenarios or SCENARIOS:
            SCENARIOS[name](scenarios)


if __name__ == "__main__":
    main()
