"""Clients that change the dashboards' table, and that repeat aggregates and top-N queries on it."""

import random
import re
import threading
import time
from decimal import Decimal
from functools import partial
from pathlib import Path
from typing import Any

import nyala
import psycopg

from history.dashboard_schema import (
    COLUMNS,
    DEPOT_COUNT,
    QUERIES,
    REGION_COUNT,
    ROW_COUNT,
    STATUSES,
    TABLE_SUFFIX,
    WRITER_COUNT,
    ParcelRow,
    make_initial_row,
)
from history.native_session import NativeSession
from history.record import DashboardChange, DashboardQuery, append_event
from history.session import Call, Client, Target, choose_recent_item
from history.sql_session import SqlSession

_READER_COUNT = 6
_READ_METHODS = 6 * ["latest"] + ["followers", "uncached", "repeatable_read", "past"]
_HOT_KEY_COUNT = 60
_HOT_DEPOT_COUNT = 4
_RETRY_DELAY_SECONDS = 0.1
# The lower bound of `created` advances at this rate, and each query's lags by up to the jitter.
_BOUND_ROWS_PER_SECOND = 100
_BOUND_JITTER = 300
_MAX_BOUND = ROW_COUNT // 5


def _draw_depot(generator: random.Random) -> int:
    return generator.randrange(_HOT_DEPOT_COUNT if generator.random() < 0.8 else DEPOT_COUNT)


def _make_values(row: ParcelRow, columns: list[str]) -> dict[str, Any]:
    values: dict[str, Any] = dict(zip(COLUMNS, row, strict=True))
    values["status"] = STATUSES[values["status"]]
    return {name: values[name] for name in columns}


class _Writer:
    """Draws changes that create and retract extremes, and move rows across groups and bounds."""

    def __init__(self, index: int) -> None:
        self._index = index
        self._change_count = 0
        self._next_key = ROW_COUNT + index
        # None for a deleted key.
        self._changed_rows: dict[int, ParcelRow | None] = {}
        self._hot_keys = [index + 400 * WRITER_COUNT * each for each in range(_HOT_KEY_COUNT)]
        # A failed attempt may still apply, which would insert a deleted row again.
        self.undeletable_keys: set[int] = set()

    def draw_change(self, call: Call, bound: int) -> DashboardChange:
        generator = call.generator
        self._change_count += 1
        change = DashboardChange(
            call.client, call.method, time.monotonic_ns(), self._index, self._change_count
        )
        is_partial = generator.random() < 0.5
        change.columns = ["id", "version", "weight"] if is_partial else COLUMNS
        is_one_row = call.method == "native_row"
        row_count = 1 if is_one_row else generator.choice([1, 2, 8, 30] * 10 + [600])
        keys = {generator.choice(self._hot_keys)}
        keys |= {self._draw_key(generator) for _ in range(row_count - 1)}
        if not is_partial and not is_one_row:
            slot = generator.randrange(_HOT_KEY_COUNT)
            old_key, self._hot_keys[slot] = self._hot_keys[slot], self._next_key
            keys.add(self._next_key)
            self._next_key += WRITER_COUNT
            if call.method != "statement" and old_key not in self.undeletable_keys:
                keys.discard(old_key)
                change.deleted_keys.append(old_key)
                self._changed_rows[old_key] = None
        for key in sorted(keys):
            if old_row := self._changed_rows.get(key, make_initial_row(key)):
                row = self._draw_row(generator, old_row, bound, change.columns)
                self._changed_rows[key] = row
                change.rows.append(row)
        return change

    def _draw_key(self, generator: random.Random) -> int:
        if generator.random() < 0.5:
            return generator.choice(self._hot_keys)
        return generator.randrange(self._index, ROW_COUNT, WRITER_COUNT)

    def _draw_row(
        self, generator: random.Random, old_row: ParcelRow, bound: int, columns: list[str]
    ) -> ParcelRow:
        weight = generator.randrange(10**4)
        values = {
            "version": self._change_count,
            "region": generator.randrange(REGION_COUNT),
            "depot": _draw_depot(generator),
            "status": generator.randrange(len(STATUSES)),
            "weight": generator.choice([None, weight, weight, 10**6 + weight, -weight]),
            "created": generator.choice([old_row[-1], bound + generator.randint(-500, 500)]),
        }
        return [
            values[name] if name in columns[1:] else old_value
            for name, old_value in zip(COLUMNS, old_row, strict=True)
        ]


class DashboardClients:
    """Thread-safe: each client runs in its own thread."""

    def __init__(
        self, target: Target, output_path: Path, delay_seconds: float, should_stop: threading.Event
    ) -> None:
        self._target = target
        self._output_path = output_path
        self._delay_seconds = delay_seconds
        self._should_stop = should_stop
        self._table = f"{target.table}_{TABLE_SUFFIX}"
        self._start_time = time.monotonic()
        self._timestamps: list[int] = []

    def list_creation_statements(self) -> list[str]:
        return [
            f"CREATE TABLE IF NOT EXISTS {self._table} (id bigint PRIMARY KEY, version bigint, "
            "region int, depot int, status text, weight bigint, created bigint) "
            "WITH (tablets = 10)",
            f"CREATE INDEX IF NOT EXISTS {self._table}_depot ON {self._table} (depot)",
        ]

    def load_rows(self) -> None:
        """Repeatable, because the rows are guarded."""
        session = NativeSession(self._target, 60)
        if not session.connect():
            raise ConnectionError(f"cannot open the table {self._target.table}")
        rows = [_make_values(make_initial_row(key), COLUMNS) for key in range(ROW_COUNT)]
        session.open_table(self._table).upsert(rows, guard="version")

    def make_clients(self) -> dict[str, Client]:
        target = self._target
        native_methods = ["native_row", "native_transaction"]
        writers: dict[str, tuple[SqlSession | NativeSession, list[str]]] = {
            "sql_writer": (SqlSession(target), ["statement", "block"]),
            "sql_writer_50ms": (SqlSession(target, "-c statement_timeout=50ms"), ["statement"]),
            "native_writer": (NativeSession(target, 30), native_methods),
            "native_writer_1s": (NativeSession(target, 1), native_methods),
        }
        clients = {
            f"dashboard_{name}": Client(
                session, methods, partial(self._write_change, session, _Writer(index))
            )
            for index, (name, (session, methods)) in enumerate(writers.items())
        }
        for index in range(_READER_COUNT):
            # The last one abandons queries that others share.
            is_last = index == _READER_COUNT - 1
            session = SqlSession(target, "-c statement_timeout=20ms" if is_last else "")
            clients[f"dashboard_reader_{'20ms' if is_last else index}"] = Client(
                session, _READ_METHODS, partial(self._run_queries, session), 3 * self._delay_seconds
            )
        return clients

    def read_final_state(self, client: str) -> bool:
        session = SqlSession(self._target)
        call = Call(client, session, "latest", random.Random(0))
        return session.connect() and all(self._run_query(session, call, name) for name in QUERIES)

    def _get_bound(self) -> int:
        return int((time.monotonic() - self._start_time) * _BOUND_ROWS_PER_SECOND) % _MAX_BOUND

    def _write_change(
        self, session: SqlSession | NativeSession, writer: _Writer, call: Call
    ) -> bool:
        change = writer.draw_change(call, self._get_bound())
        change.commit_timestamp, change.error = self._try_change(session, change)
        while change.error:
            change.attempt_errors.append(change.error)
            if self._should_stop.is_set():
                break
            writer.undeletable_keys.update(row[0] for row in change.rows)
            time.sleep(_RETRY_DELAY_SECONDS)
            if session.connect():
                _, change.error = self._try_change(session, change)
        change.end = time.monotonic_ns()
        append_event(self._output_path, change)
        if change.commit_timestamp:
            self._timestamps.append(change.commit_timestamp)
        return True

    def _try_change(
        self, session: SqlSession | NativeSession, change: DashboardChange
    ) -> tuple[int | None, str | None]:
        """Returns the commit timestamp or an error."""
        rows = [_make_values(row, change.columns) for row in change.rows]
        if isinstance(session, SqlSession):
            try:
                return self._write_sql(session, change, rows), None
            except psycopg.Error as error:
                return None, session.handle_error(error)[1]
        try:
            table = session.open_table(self._table)
            if change.method == "native_row":
                return table.upsert(rows, guard="version").commit_timestamp, None
            transaction = session.client.create_transaction()
            if rows:
                transaction.upsert(table, rows, guard="version")
            if change.deleted_keys:
                transaction.delete(table, {"id": change.deleted_keys})
            return transaction.commit().commit_timestamp, None
        except nyala.Error as error:
            return None, str(error)

    def _write_sql(
        self, session: SqlSession, change: DashboardChange, rows: list[dict[str, Any]]
    ) -> int:
        values = ", ".join(str(tuple(row.values())).replace("None", "NULL") for row in rows)
        assignments = ", ".join(f"{name} = excluded.{name}" for name in change.columns[1:])
        statements = [
            f"INSERT INTO {self._table} AS t ({', '.join(change.columns)}) VALUES {values} "
            f"ON CONFLICT (id) DO UPDATE SET {assignments} WHERE excluded.version > t.version",
            *(f"DELETE FROM {self._table} WHERE id = {key}" for key in change.deleted_keys),
        ]
        if change.method == "statement":
            session.connection.execute(statements[0])
        else:
            with session.open_transaction():
                for statement in statements:
                    session.connection.execute(statement)
        return session.show_timestamp("last_commit_timestamp")

    def _run_queries(self, session: SqlSession, call: Call) -> bool:
        return self._run_query(session, call, call.generator.choice([*QUERIES]))

    def _run_query(self, session: SqlSession, call: Call, name: str) -> bool:
        generator = call.generator
        parameters = {
            "created": self._get_bound() - generator.randrange(_BOUND_JITTER),
            "region": generator.randrange(REGION_COUNT),
            "other_region": generator.randrange(REGION_COUNT),
            "depot": _draw_depot(generator),
        }
        query = DashboardQuery(call.client, call.method, time.monotonic_ns(), name, parameters)
        if call.method == "past" and self._timestamps:
            query.is_latest = False
            query.timestamp = choose_recent_item(generator, self._timestamps[-200:])
            query.timestamp -= generator.randrange(2) if len(self._timestamps) > 1 else 0
        try:
            self._execute_query(session, query)
        except psycopg.Error as error:
            _, query.error = session.handle_error(error)
        query.end = time.monotonic_ns()
        append_event(self._output_path, query)
        return query.error is None

    def _execute_query(self, session: SqlSession, query: DashboardQuery) -> None:
        connection = session.connection
        template = QUERIES[query.name].replace("{table}", self._table)
        statement = re.sub(r"\{(\w+)\}", r"%(\1)s::int", template)

        def fetch_rows() -> None:
            rows = connection.execute(statement, query.parameters, prepare=True).fetchall()
            query.rows = [[int(v) if isinstance(v, Decimal) else v for v in row] for row in rows]

        setting = {"followers": "prefer_followers = on", "uncached": "scan_cache = off"}.get(
            query.method, query.timestamp and f"snapshot_timestamp = {query.timestamp}"
        )
        if setting:
            with session.open_transaction():
                connection.execute(f"SET LOCAL nyala.{setting}")
                fetch_rows()
        elif query.method == "repeatable_read":
            # The second execution reads a snapshot that has fallen behind the latest.
            with session.open_transaction("REPEATABLE READ"):
                fetch_rows()
                time.sleep(2 * self._delay_seconds)
                fetch_rows()
        else:
            fetch_rows()
        if query.is_latest:
            query.timestamp = session.show_timestamp("last_snapshot_timestamp")
