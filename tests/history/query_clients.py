"""Clients that repeat a query at its snapshot without the scan cache, an index or an exchange."""

import random
import time
from collections import Counter
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

import nyala
import psycopg
import pyarrow as pa

from history.native_session import NativeSession
from history.record import Comparison, append_event
from history.session import Call, Client, Target, choose_recent_item
from history.sql_session import SqlSession

ORDER_COUNT = 300_000
# Most writes use these keys, so that the other blocks stay in the scan cache.
_ACTIVE_KEYS = range(ORDER_COUNT - 2_000, ORDER_COUNT + 1_000)
_CODE_COUNT = 1_000_003
# Scatters the codes, so that block statistics exclude no block.
_CODE_MULTIPLIER = 7919
_JOINED_ROWS = f"o.id >= {_ACTIVE_KEYS.start}"
_DELAY_SECONDS = 0.05


@dataclass(frozen=True)
class QueryKind:
    # Format strings, whose fields make_queries sets.
    templates: list[str]
    settings: str
    reference_settings: str


QUERY_KINDS = {
    "cache": QueryKind(
        [
            "SELECT count(*), sum(amount), min(amount), max(amount) FROM {orders}",
            "SELECT status, count(*), sum(amount) FROM {orders} GROUP BY 1",
            "SELECT status, sum(amount) FROM {orders} WHERE region IN ({region}, 7) GROUP BY 1",
            "SELECT region, count(*), max(amount) FROM {orders} WHERE id >= {key} GROUP BY 1",
            "SELECT count(*), sum(code) FROM {orders} WHERE amount > 500",
        ],
        "SET LOCAL nyala.scan_cache = on",
        "SET LOCAL nyala.scan_cache = off",
    ),
    "index": QueryKind(
        [
            "SELECT * FROM {orders} WHERE {code_column} = {code}",
            "SELECT * FROM {orders} WHERE {code_column} IN ({codes})",
            "SELECT count(*), sum(id) FROM {orders} WHERE {code_column} IN ({codes})",
        ],
        "SET LOCAL nyala.scan_cache = on",
        "SET LOCAL nyala.scan_cache = off",
    ),
    "exchange": QueryKind(
        [
            "SELECT status, count(*), sum(o.amount - p.amount) "
            "FROM {orders} o JOIN {payments} p USING (id) GROUP BY 1",
            "SELECT region, count(p.id), sum(p.amount), sum(o.amount) FROM {orders} o "
            f"LEFT JOIN {{payments}} p ON p.order_id = o.id WHERE {_JOINED_ROWS} GROUP BY 1",
            f"SELECT status, count(*), sum(id) FROM {{orders}} o WHERE {_JOINED_ROWS} "
            "AND NOT EXISTS (SELECT FROM {payments} WHERE order_id = o.id) GROUP BY 1",
            f"SELECT code % 500, count(*), sum(amount) FROM {{orders}} o WHERE {_JOINED_ROWS} "
            "GROUP BY 1",
            "SELECT code / 4, sum(amount) FROM {orders} GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 100",
            f"SELECT status, count(DISTINCT code * id) FROM {{orders}} o WHERE {_JOINED_ROWS} "
            "GROUP BY 1",
        ],
        "SET LOCAL nyala.exchange_threshold = 16",
        "SET LOCAL nyala.enable_pushdown = off",
    ),
}


def _store_difference(comparison: Comparison, rows: list[Any], expected_rows: list[Any]) -> None:
    actual, expected = Counter(map(str, rows)), Counter(map(str, expected_rows))
    comparison.expected_row_count = len(expected_rows)
    comparison.missing_rows = list((expected - actual).elements())
    comparison.unexpected_rows = list((actual - expected).elements())


class QueryClients:
    """Thread-safe: each client runs in its own thread. Only one writes."""

    def __init__(self, target: Target, output_path: Path) -> None:
        self._target = target
        self._output_path = output_path
        self._orders = f"{target.table}_orders"
        self._payments = f"{target.table}_payments"
        # The codes that writes have stored or may have replaced.
        self._changed_codes = [0]
        # A write to one of these may still take effect.
        self._retired_keys: set[int] = set()
        self._timestamps: list[int] = []

    def list_creation_statements(self) -> list[str]:
        """Each can be repeated after an unknown outcome."""
        return [
            f"CREATE TABLE IF NOT EXISTS {self._orders} (id bigint PRIMARY KEY, region int, "
            "status int, amount bigint, code bigint) WITH (tablets = 6)",
            f"CREATE TABLE IF NOT EXISTS {self._payments} (id bigint PRIMARY KEY, "
            "order_id bigint, amount bigint) WITH (tablets = 6)",
            f"INSERT INTO {self._orders} "
            f"SELECT id, id % 8, id % 5, id % 997, id * {_CODE_MULTIPLIER} % {_CODE_COUNT} "
            f"FROM generate_series(0::bigint, {ORDER_COUNT - 1}) AS id ON CONFLICT DO NOTHING",
            f"INSERT INTO {self._payments} SELECT id, id - id % 3, id % 101 FROM "
            f"generate_series({_ACTIVE_KEYS.start}, {ORDER_COUNT}) AS id ON CONFLICT DO NOTHING",
            # Only a flush writes an index, and creating one on existing rows causes a flush.
            f"CREATE INDEX IF NOT EXISTS {self._orders}_code ON {self._orders} (code)",
        ]

    def make_clients(self) -> dict[str, Client]:
        writer = SqlSession(self._target)
        write_order = partial(self._write_order, writer, NativeSession(self._target, 30))
        methods = ["upsert", "upsert", "status", "region", "code", "code", "delete", "payment"]
        clients = {"query_writer": Client(writer, methods, write_order)}
        for name in QUERY_KINDS:
            session = SqlSession(self._target)
            compare_results = partial(self._compare_results, session)
            clients[f"query_{name}"] = Client(session, [name], compare_results, _DELAY_SECONDS)
        return clients

    def make_queries(self, template: str, generator: random.Random) -> list[str]:
        """Returns a query, and an equivalent one that cannot use the index."""
        codes = [choose_recent_item(generator, self._changed_codes) for _ in range(4)]
        fields = {
            "orders": self._orders,
            "payments": self._payments,
            "region": generator.randrange(7),
            "key": generator.choice([1_000, ORDER_COUNT // 3]),
            "code": codes[0],
            "codes": ", ".join(map(str, codes)),
        }
        return [template.format(code_column=column, **fields) for column in ("code", "abs(code)")]

    def _write_order(self, session: SqlSession, reader: NativeSession, call: Call) -> bool:
        generator, orders = call.generator, self._orders
        scattered_fraction = 0.5 if call.method == "code" else 0.02
        is_scattered = generator.random() < scattered_fraction
        key = generator.choice(range(ORDER_COUNT) if is_scattered else _ACTIVE_KEYS)
        code = generator.randrange(_CODE_COUNT)
        upsert = (
            f"INSERT INTO {orders} AS o VALUES ({key}, {key % 8}, 0, 1, {code}) "
            "ON CONFLICT (id) DO UPDATE SET amount = o.amount + 501, code = excluded.code"
        )
        statement = {
            "upsert": upsert,
            "status": f"UPDATE {orders} SET status = {generator.randrange(5)} WHERE id = {key}",
            "region": f"UPDATE {orders} SET region = {generator.randrange(8)} WHERE id = {key}",
            "code": f"UPDATE {orders} SET code = {code} WHERE id = {key}",
            "delete": f"DELETE FROM {orders} WHERE id = {key}",
            "payment": f"{upsert}; INSERT INTO {self._payments} AS p "
            f"VALUES ({generator.choice(_ACTIVE_KEYS)}, {key}, 501) "
            "ON CONFLICT (id) DO UPDATE SET amount = p.amount + 7, order_id = excluded.order_id",
        }[call.method]
        if call.method not in ("status", "region"):
            self._changed_codes += [key * _CODE_MULTIPLIER % _CODE_COUNT, code]
        try:
            row_count = session.connection.execute(statement).rowcount
        except psycopg.Error as error:
            session.handle_error(error)
            self._retired_keys.add(key)
            return False
        if call.method in ("upsert", "code") and row_count == 1 and key not in self._retired_keys:
            return reader.connect() and self._look_up_code(reader, call, key, code)
        return True

    def _look_up_code(self, session: NativeSession, call: Call, key: int, code: int) -> bool:
        """Another client must find the row by the code that was just acknowledged."""
        comparison = Comparison(call.client, "lookup", time.monotonic_ns(), f"code == {code}")
        try:
            reader = session.open_table(self._orders).scan(["id"], [("code", "==", code)])
            keys = reader.read_all()["id"].to_pylist()
            _store_difference(comparison, [each for each in keys if each == key], [key])
        except (nyala.Error, pa.ArrowException, OSError) as error:
            comparison.error = str(error)
        return self._record_comparison(comparison)

    def _compare_results(self, session: SqlSession, call: Call) -> bool:
        kind, generator = QUERY_KINDS[call.method], call.generator
        query, reference_query = self.make_queries(generator.choice(kind.templates), generator)
        comparison = Comparison(call.client, call.method, time.monotonic_ns(), query)
        if self._timestamps and generator.random() < 0.3:
            comparison.timestamp = choose_recent_item(generator, self._timestamps[-500:])

        def fetch_rows(settings: str, statement: str) -> list[Any]:
            with session.open_transaction():
                if comparison.timestamp:
                    settings += f"; SET LOCAL nyala.snapshot_timestamp = {comparison.timestamp}"
                session.connection.execute(settings)
                # A prepared statement would keep the plan of other settings.
                return session.connection.execute(statement, prepare=False).fetchall()

        followers = f"SET LOCAL nyala.prefer_followers = {generator.random() < 0.3}"
        try:
            rows = fetch_rows(f"{kind.settings}; {followers}", query)
            if comparison.timestamp is None:
                comparison.timestamp = session.show_timestamp("last_snapshot_timestamp")
                self._timestamps.append(comparison.timestamp)
            _store_difference(
                comparison, rows, fetch_rows(kind.reference_settings, reference_query)
            )
        except psycopg.Error as error:
            _, comparison.error = session.handle_error(error)
        return self._record_comparison(comparison)

    def _record_comparison(self, comparison: Comparison) -> bool:
        comparison.end = time.monotonic_ns()
        append_event(self._output_path, comparison)
        return comparison.error is None
