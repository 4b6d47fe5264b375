"""Operations through a gateway."""

import contextlib
from collections.abc import Iterator
from typing import Any

import psycopg

from history.record import Outcome, Read, Write
from history.schema import COLUMNS, INCREMENTED_COLUMNS, make_write_row
from history.session import Target, append_rows

WRITE_METHODS = ["upsert", "upsert", "compare_and_set", "block", "repeatable_block", "rollback"]
PAST_READ_METHODS = ["select", "aggregate", "top_rows", "union"]
LATEST_READ_METHODS = [*PAST_READ_METHODS, "select_keys", "repeatable_read"]
STREAM_METHODS = ["cursor"]

# The states for which docs/sql-reference.md says that nothing was applied.
_NOT_APPLIED_STATES = {"40001", "57014", "58000"}
# A gateway that disappears without closing its connections must not block a client indefinitely.
_CONNECTION_OPTIONS: dict[str, Any] = {
    "connect_timeout": 5,
    "keepalives_idle": 5,
    "keepalives_interval": 2,
    "tcp_user_timeout": 15_000,
    "load_balance_hosts": "random",
}
_COLUMN_LIST = ", ".join(COLUMNS)


def _describe_error(error: psycopg.Error) -> str:
    return f"{error.sqlstate or 'CONNECTION'}: {error}"


class SqlSession:
    def __init__(self, target: Target, settings: str = "") -> None:
        """`settings` holds command-line options of PostgreSQL, such as "-c work_mem=1MB"."""
        self._target = target
        self._settings = settings
        self._connection: psycopg.Connection[Any]
        self._is_connected = False
        self._previous_commit_timestamp: int | None = None

    def connect(self) -> bool:
        if self._is_connected and not self._connection.closed:
            return True
        self._is_connected = False
        self._previous_commit_timestamp = 0
        try:
            self._connection = psycopg.connect(
                self._target.dsn or "",
                autocommit=True,
                options=self._settings,
                **_CONNECTION_OPTIONS,
            )
        except psycopg.OperationalError:
            return False
        self._is_connected = True
        return True

    def execute_write(self, write: Write) -> None:
        previous_timestamp, self._previous_commit_timestamp = self._previous_commit_timestamp, None
        try:
            outcome = self._write_rows(write)
        except psycopg.Error as error:
            write.error = _describe_error(error)
            outcome = (
                Outcome.NOT_APPLIED if error.sqlstate in _NOT_APPLIED_STATES else Outcome.UNKNOWN
            )
            self._end_failed_transaction()
        write.outcomes = [outcome] * len(write.keys)
        if outcome != Outcome.APPLIED:
            return
        with contextlib.suppress(psycopg.Error):
            timestamp = self._show_timestamp("last_commit_timestamp")
            write.commit_timestamp = self._previous_commit_timestamp = timestamp
            # The setting is a maximum over the session, so it may belong to an earlier write.
            has_increased = previous_timestamp is not None and timestamp > previous_timestamp
            write.is_timestamp_exact = has_increased and len(write.keys) == 1

    def execute_read(self, read: Read) -> None:
        try:
            if read.is_latest:
                self._read_rows(read)
            else:
                with self._open_transaction():
                    self._connection.execute(
                        f"SET LOCAL nyala.snapshot_timestamp = {read.timestamp}"
                    )
                    self._read_rows(read)
        except psycopg.Error as error:
            read.error = _describe_error(error)
            self._end_failed_transaction()

    def execute_statement(self, statement: str) -> str | None:
        """Connects if necessary, and returns the error, if any."""
        if not self.connect():
            return "CONNECTION: no gateway accepts connections"
        try:
            self._connection.execute(statement)
        except psycopg.Error as error:
            return _describe_error(error)
        return None

    def _write_rows(self, write: Write) -> Outcome:
        rows = [tuple(make_write_row(key, write.writer_index, write.amount)) for key in write.keys]
        increments = ", ".join(
            f"{name} = t.{name} + excluded.{name}" for name in INCREMENTED_COLUMNS
        )
        statement = (
            f"INSERT INTO {self._target.table} AS t ({_COLUMN_LIST}) "
            f"VALUES {', '.join(map(str, rows))} "
            f"ON CONFLICT (id) DO UPDATE SET {increments}, last_amount = excluded.last_amount"
        )
        match write.method:
            case "upsert":
                self._connection.execute(statement)
            case "compare_and_set":
                self._connection.execute(f"{statement} RETURNING total")
            case "block":
                with self._open_transaction():
                    self._connection.execute(statement)
            case "repeatable_block":
                with self._open_transaction("REPEATABLE READ"):
                    self._connection.execute(statement)
            case "delete":
                statement = f"DELETE FROM {self._target.table} WHERE id = {write.keys[0]}"
                if self._connection.execute(statement).rowcount == 0:
                    return Outcome.NOT_APPLIED
            case "rollback":
                self._connection.execute(f"BEGIN; {statement}; ROLLBACK")
                return Outcome.NOT_APPLIED
        return Outcome.APPLIED

    def _read_rows(self, read: Read) -> None:
        def make_query(lower_key: int, upper_key: int, columns: str = _COLUMN_LIST) -> str:
            condition = f"id >= {lower_key} AND id < {upper_key}"
            return f"SELECT {columns} FROM {self._target.table} WHERE {condition}"

        def run_query(query: str) -> None:
            append_rows(read, self._connection.execute(query).fetchall())

        lower_key, upper_key = read.lower_key, read.upper_key
        middle_key = (lower_key + upper_key) // 2
        halves = [make_query(lower_key, middle_key), make_query(middle_key, upper_key)]
        match read.method:
            case "select":
                run_query(make_query(lower_key, upper_key))
            case "select_keys":
                keys = ", ".join(map(str, range(lower_key, upper_key)))
                run_query(f"SELECT {_COLUMN_LIST} FROM {self._target.table} WHERE id IN ({keys})")
            case "aggregate":
                sums = ", ".join(f"sum({name})" for name in COLUMNS[1:])
                run_query(make_query(lower_key, upper_key, f"id + 0, {sums}") + " GROUP BY 1")
            case "top_rows":
                limit = upper_key - lower_key + 1
                run_query(make_query(lower_key, upper_key) + f" ORDER BY total LIMIT {limit}")
            case "union":
                run_query(" UNION ALL ".join(halves))
            case "repeatable_read":
                with self._open_transaction("REPEATABLE READ"):
                    for query in halves:
                        run_query(query)
            case "cursor":
                with (
                    self._open_transaction(),
                    self._connection.cursor("stream", binary=True) as cursor,
                ):
                    cursor.execute(make_query(lower_key, upper_key, f"{_COLUMN_LIST}, padding"))
                    while rows := cursor.fetchmany(64):
                        append_rows(read, rows)
        if read.is_latest:
            read.timestamp = self._show_timestamp("last_snapshot_timestamp")

    @contextlib.contextmanager
    def _open_transaction(self, isolation_level: str = "READ COMMITTED") -> Iterator[None]:
        self._connection.execute(f"BEGIN ISOLATION LEVEL {isolation_level}")
        yield
        self._connection.execute("COMMIT")

    def _end_failed_transaction(self) -> None:
        try:
            self._connection.rollback()
        except psycopg.Error:
            self._connection.close()

    def _show_timestamp(self, name: str) -> int:
        return int(self._connection.execute(f"SHOW nyala.{name}").fetchall()[0][0])
