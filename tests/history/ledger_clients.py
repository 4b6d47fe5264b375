"""Clients that run transactions on the ledger and read it, through SQL and the `nyala` package."""

import contextlib
import itertools
import random
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

import nyala
import psycopg
import pyarrow as pa

from history.ledger_schema import (
    COUNTER_OFFSETS,
    GROUP_KEY_COUNT,
    GROUP_SIZE,
    REQUEST_OFFSETS,
    TABLE_SUFFIXES,
    VERSION_OFFSETS,
    get_amount,
    get_lower_key,
    get_table_index,
)
from history.native_session import NativeSession
from history.record import LedgerRead, Outcome, Transaction, append_event
from history.session import Call, Client, Target, choose_recent_item
from history.sql_session import SqlSession

_STATEMENT_METHODS = ["statement", "statement_returning"]
_SQL_WRITE_METHODS = [
    *_STATEMENT_METHODS,
    *("do_block", "upserts", "returning", "read_own_writes", "updates", "repeatable_read"),
    *("savepoint", "rollback", "version_guard", "guarded_update", "request"),
]
_NATIVE_WRITE_METHODS = 8 * ["native", "native_version_guard", "native_request"] + ["native_staged"]
_SQL_READ_METHODS = ["union", "followers", "repeatable_read", "past", "past_followers"]
_COLUMNS = ["id", "value", "version"]
# Above the size from which a tablet's rows are staged in chunks.
_STAGED_PADDING_BYTES = 1200 * 1024


class LedgerClients:
    """Thread-safe: each client runs in its own thread."""

    def __init__(self, target: Target, output_path: Path, delay_seconds: float) -> None:
        self._target = target
        self._output_path = output_path
        self._delay_seconds = delay_seconds
        self._tables = [f"{target.table}_{suffix}" for suffix in TABLE_SUFFIXES]
        self._numbers = itertools.count()
        self._started_transactions: list[Transaction] = []
        self._timestamped_transactions: list[Transaction] = []

    def list_creation_statements(self) -> list[str]:
        return [
            f"CREATE TABLE IF NOT EXISTS {table} (id bigint PRIMARY KEY, value bigint NOT NULL, "
            "version bigint NOT NULL DEFAULT 0, padding bytea) WITH (tablets = 3)"
            for table in self._tables
        ]

    def make_clients(self) -> dict[str, Client]:
        """Short timeouts cancel commits at each of their steps."""
        clients = {}

        def add_client[S: SqlSession | NativeSession](
            name: str, session: S, methods: list[str], run: Callable[[S, Call], bool]
        ) -> None:
            delay_seconds = 2 * self._delay_seconds
            clients[f"ledger_{name}"] = Client(
                session, methods, partial(run, session), delay_seconds
            )

        target = self._target
        for name, settings in {
            "sql_writer_0": "",
            "sql_writer_1": "",
            "sql_writer_1s": "-c nyala.commit_timeout=1s",
            "sql_writer_20ms": "-c statement_timeout=20ms",
        }.items():
            add_client(name, SqlSession(target, settings), _SQL_WRITE_METHODS, self._write_sql)
        for name, seconds in {"native_writer": 30, "native_writer_100ms": 0.1}.items():
            session = NativeSession(target, seconds)
            add_client(name, session, _NATIVE_WRITE_METHODS, self._write_native)
        add_client("sql_reader", SqlSession(target), _SQL_READ_METHODS, self._read_sql)
        add_client("native_reader", NativeSession(target, 30), ["held_scan"], self._read_native)
        # A client passes on the timestamps that it has seen, so each key gets a different one.
        sessions = [NativeSession(target, 30), NativeSession(target, 30)]
        add_client(
            "row_reader", sessions[0], ["get_rows"], lambda _, call: self._read_rows(sessions, call)
        )
        return clients

    def read_final_state(self, client: str) -> bool:
        upper_key = get_lower_key(next(self._numbers)) + GROUP_KEY_COUNT
        read = LedgerRead(client, "union", time.monotonic_ns(), 0, upper_key, is_final=True)
        session = SqlSession(self._target)
        return session.connect() and self._execute_sql_read(session, read)

    def _get_table(self, key: int) -> str:
        return self._tables[get_table_index(key)]

    def _start_transaction(self, call: Call) -> Transaction:
        number, generator = next(self._numbers), call.generator
        lower_key = get_lower_key(number)
        offsets = COUNTER_OFFSETS[:4] if call.method in _STATEMENT_METHODS else COUNTER_OFFSETS
        keys = [lower_key + each for each in generator.sample(offsets, generator.randint(1, 4))]
        transaction = Transaction(call.client, call.method, time.monotonic_ns(), number, keys)
        if call.method.endswith("request"):
            transaction.guard_key = lower_key + generator.choice(REQUEST_OFFSETS)
            transaction.guard_version = 1
        elif "guard" in call.method:
            # Concurrent transactions often have the same version, which only one may set.
            transaction.guard_key = lower_key + generator.choice(VERSION_OFFSETS)
            transaction.guard_version = number % GROUP_SIZE // 10 + generator.randint(1, 2)
        self._started_transactions.append(transaction)
        return transaction

    def _record_request(self, request: Transaction | LedgerRead) -> bool:
        request.end = time.monotonic_ns()
        append_event(self._output_path, request)
        if isinstance(request, Transaction) and request.commit_timestamp:
            self._timestamped_transactions.append(request)
        return request.error is None

    def _write_sql(self, session: SqlSession, call: Call) -> bool:
        transaction = self._start_transaction(call)
        # A lost connection leaves the outcome unknown only after the commit may have been sent.
        transaction.outcome = Outcome.NOT_APPLIED
        try:
            if call.method == "guarded_update":
                session.connection.execute(
                    f"INSERT INTO {self._tables[2]} VALUES ({transaction.guard_key}, 0, 0) "
                    "ON CONFLICT DO NOTHING"
                )
            previous_timestamp = session.show_timestamp("last_commit_timestamp")
            self._execute_sql_transaction(session.connection, transaction, call.generator)
        except psycopg.Error as error:
            outcome, transaction.error = session.handle_error(error)
            if outcome == Outcome.NOT_APPLIED:
                transaction.outcome = outcome
            if error.sqlstate == "23505":
                transaction.has_passed_guard = False
        if transaction.outcome == Outcome.APPLIED:
            # The setting is a maximum over the session, so it may belong to an earlier write.
            with contextlib.suppress(psycopg.Error):
                timestamp = session.show_timestamp("last_commit_timestamp")
                transaction.commit_timestamp = timestamp if timestamp > previous_timestamp else None
        return self._record_request(transaction)

    def _execute_sql_transaction(
        self, connection: psycopg.Connection, transaction: Transaction, generator: random.Random
    ) -> None:
        method, amount = transaction.method, get_amount(transaction.number)

        def make_upsert(*keys: int) -> str:
            rows = ", ".join(f"({key}, {amount})" for key in keys)
            return (
                f"INSERT INTO {self._get_table(keys[0])} AS t (id, value) VALUES {rows} "
                "ON CONFLICT (id) DO UPDATE SET value = t.value + excluded.value"
            )

        def observe_rows(statement: str) -> None:
            rows = connection.execute(statement).fetchall()
            transaction.prior_values += [[key, value - amount] for key, value in rows]

        def increment_counter(key: int) -> None:
            table = self._get_table(key)
            if method in ("returning", "repeatable_read"):
                observe_rows(f"{make_upsert(key)} RETURNING id, value")
            elif method == "updates" and key != transaction.keys[0]:
                update = f"UPDATE {table} SET value = value + {amount} WHERE id = {key}"
                if connection.execute(update).rowcount == 0:
                    transaction.keys.remove(key)
                    transaction.prior_values.append([key, 0])
            else:
                connection.execute(make_upsert(key))
            if method == "read_own_writes":
                observe_rows(f"SELECT id, value FROM {table} WHERE id = {key}")
            elif method == "savepoint":
                connection.execute(f"SAVEPOINT s; {make_upsert(key)}; ROLLBACK TO s")

        if method in _STATEMENT_METHODS:
            commit_statement = make_upsert(*transaction.keys)
        elif method == "do_block":
            commit_statement = (
                f"DO $$ BEGIN {'; '.join(map(make_upsert, transaction.keys))}; END $$"
            )
        else:
            is_repeatable = method == "repeatable_read"
            connection.execute(
                "BEGIN ISOLATION LEVEL REPEATABLE READ" if is_repeatable else "BEGIN"
            )
            if transaction.guard_key is not None:
                statement = self._make_guarded_statement(transaction, generator)
                transaction.has_passed_guard = connection.execute(statement).rowcount == 1
            for key in list(transaction.keys):
                increment_counter(key)
            if method == "rollback":
                connection.execute("ROLLBACK")
                return
            commit_statement = "COMMIT"
        transaction.outcome = Outcome.UNKNOWN
        if method == "statement_returning":
            observe_rows(f"{commit_statement} RETURNING id, value")
        else:
            connection.execute(commit_statement)
        transaction.outcome = Outcome.APPLIED

    def _make_guarded_statement(self, transaction: Transaction, generator: random.Random) -> str:
        key, number, version = transaction.guard_key, transaction.number, transaction.guard_version
        table = f"{self._tables[2]} AS t"
        insert = f"INSERT INTO {table} VALUES ({key}, {number}, {version})"
        if transaction.method == "request":
            return generator.choice([insert, f"{insert} ON CONFLICT DO NOTHING"])
        # The subquery makes the statement a compare-and-set instead of a blind write.
        guard = generator.choice([f"t.version < {version}", f"t.version < (SELECT {version})"])
        assignments = f"SET value = {number}, version = {version}"
        if transaction.method == "guarded_update":
            return f"UPDATE {table} {assignments} WHERE id = {key} AND {guard}"
        return f"{insert} ON CONFLICT (id) DO UPDATE {assignments} WHERE {guard}"

    def _write_native(self, session: NativeSession, call: Call) -> bool:
        transaction = self._start_transaction(call)
        try:
            result = self._execute_native_transaction(session, transaction)
        except nyala.Error as error:
            transaction.error = str(error)
            if error.code != "OUTCOME_UNKNOWN":
                transaction.outcome = Outcome.NOT_APPLIED
            if error.code == nyala.RowOutcome.DUPLICATE_KEY.name:
                transaction.has_passed_guard = False
        else:
            transaction.outcome = Outcome.APPLIED
            transaction.commit_timestamp = result.commit_timestamp
            if transaction.guard_key is not None:
                transaction.has_passed_guard = not result.counts.get(nyala.RowOutcome.SKIPPED)
        return self._record_request(transaction)

    def _execute_native_transaction(
        self, session: NativeSession, transaction: Transaction
    ) -> nyala.CommitResult:
        writes = session.client.create_transaction()
        for key in transaction.keys:
            table = session.open_table(self._get_table(key))
            row = {"id": key, "value": get_amount(transaction.number)}
            writes.upsert(table, [row], increment="value")
        registers = session.open_table(self._tables[2])
        register = [transaction.guard_key, transaction.number, transaction.guard_version]
        rows = [dict(zip(_COLUMNS, register, strict=True))]
        match transaction.method:
            case "native_version_guard":
                writes.upsert(registers, rows, guard="version")
            case "native_request":
                writes.insert(registers, rows)
            case "native_staged":
                padding = bytes(_STAGED_PADDING_BYTES)
                writes.upsert(registers, [{"id": -1, "value": 0, "padding": padding}])
        return writes.commit()

    def _start_read(self, call: Call, number: int) -> LedgerRead:
        lower_key = get_lower_key(number)
        start = time.monotonic_ns()
        return LedgerRead(call.client, call.method, start, lower_key, lower_key + GROUP_KEY_COUNT)

    def _read_sql(self, session: SqlSession, call: Call) -> bool:
        """A read of the past is at a commit timestamp or just before it."""
        is_past = call.method.startswith("past")
        transactions = self._timestamped_transactions if is_past else self._started_transactions
        if not transactions:
            return False
        transaction = choose_recent_item(call.generator, transactions[-200:])
        read = self._start_read(call, transaction.number)
        if is_past and transaction.commit_timestamp:
            read.is_latest = False
            read.timestamp = transaction.commit_timestamp - call.generator.randint(0, 1)
        return self._execute_sql_read(session, read)

    def _execute_sql_read(self, session: SqlSession, read: LedgerRead) -> bool:
        condition = f"id >= {read.lower_key} AND id < {read.upper_key}"
        queries = [f"SELECT id, value, version FROM {t} WHERE {condition}" for t in self._tables]
        is_repeatable = read.method == "repeatable_read"
        connection = session.connection
        try:
            with session.open_transaction("REPEATABLE READ" if is_repeatable else "READ COMMITTED"):
                if read.method.endswith("followers"):
                    connection.execute("SET LOCAL nyala.prefer_followers = on")
                if not read.is_latest:
                    connection.execute(f"SET LOCAL nyala.snapshot_timestamp = {read.timestamp}")
                for query in queries if is_repeatable else [" UNION ALL ".join(queries)]:
                    read.rows += map(list, connection.execute(query))
            if read.is_latest:
                read.timestamp = session.show_timestamp("last_snapshot_timestamp")
        except psycopg.Error as error:
            _, read.error = session.handle_error(error)
        return self._record_request(read)

    def _read_native(self, session: NativeSession, call: Call) -> bool:
        """The snapshot is the latest for only the first table."""
        if not self._started_transactions:
            return False
        read = self._start_read(call, self._started_transactions[-1].number)
        read.is_latest = False
        filters = [("id", ">=", read.lower_key), ("id", "<", read.upper_key)]
        try:
            with session.open_table(self._tables[0]).hold_snapshot() as snapshot:
                read.timestamp = snapshot.timestamp
                for table in map(session.open_table, self._tables):
                    rows = table.scan(_COLUMNS, filters, timestamp=read.timestamp).read_all()
                    read.rows += [list(row.values()) for row in rows.to_pylist()]
        except (nyala.Error, pa.ArrowException, OSError) as error:
            read.error = str(error)
        return self._record_request(read)

    def _read_rows(self, sessions: list[NativeSession], call: Call) -> bool:
        """Reads the counters of the newest transaction one after another, while it commits."""
        if not self._started_transactions or not all(each.connect() for each in sessions):
            return False
        keys = 2 * self._started_transactions[-1].keys
        for session, key in zip(itertools.cycle(sessions), keys):
            read = LedgerRead(call.client, call.method, time.monotonic_ns(), key, key + 1)
            try:
                rows = session.open_table(self._get_table(key)).get_rows({"id": [key]}, _COLUMNS)
                read.rows = [list(row.values()) for row in rows.to_pylist()]
            except nyala.Error as error:
                read.error = str(error)
            if not self._record_request(read):
                return False
        return True
