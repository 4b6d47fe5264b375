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
LATEST_READ_METHODS = [*PAST_READ_METHODS, "select_keys", "repeatable_read", "followers"]
STREAM_METHODS = ["cursor"]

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
        self.connection: psycopg.Connection[Any]
        self._is_connected = False
        self._previous_commit_timestamp: int | None = None

    def connect(self) -> bool:
        if self._is_connected and not self.connection.closed:
            return True
        self._is_connected = False
        self._previous_commit_timestamp = 0
        try:
            self.connection = psycopg.connect(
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
            outcome, write.error = self.handle_error(error)
        write.outcomes = [outcome] * len(write.keys)
        if outcome != Outcome.APPLIED:
            return
        with contextlib.suppress(psycopg.Error):
            timestamp = self.show_timestamp("last_commit_timestamp")
            write.commit_timestamp = self._previous_commit_timestamp = timestamp
            # The setting is a maximum over the session, so it may belong to an earlier write.
            has_increased = previous_timestamp is not None and timestamp > previous_timestamp
            write.is_timestamp_exact = has_increased

    def execute_read(self, read: Read) -> None:
        try:
            if read.is_latest:
                self._read_rows(read)
            else:
                with self.open_transaction():
                    self.connection.execute(
                        f"SET LOCAL nyala.snapshot_timestamp = {read.timestamp}"
                    )
                    self._read_rows(read)
        except psycopg.Error as error:
            _, read.error = self.handle_error(error)

    def execute_statement(self, statement: str) -> str | None:
        """Connects if necessary, and returns the error, if any."""
        if not self.connect():
            return "CONNECTION: no gateway accepts connections"
        try:
            self.connection.execute(statement)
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
                self.connection.execute(statement)
            case "compare_and_set":
                self.connection.execute(f"{statement} RETURNING total")
            case "block":
                with self.open_transaction():
                    self.connection.execute(statement)
            case "repeatable_block":
                with self.open_transaction("REPEATABLE READ"):
                    self.connection.execute(statement)
            case "delete":
                statement = f"DELETE FROM {self._target.table} WHERE id = {write.keys[0]}"
                if self.connection.execute(statement).rowcount == 0:
                    return Outcome.NOT_APPLIED
            case "rollback":
                self.connection.execute(f"BEGIN; {statement}; ROLLBACK")
                return Outcome.NOT_APPLIED
        return Outcome.APPLIED

    def _read_rows(self, read: Read) -> None:
        def make_query(lower_key: int, upper_key: int, columns: str = _COLUMN_LIST) -> str:
            condition = f"id >= {lower_key} AND id < {upper_key}"
            return f"SELECT {columns} FROM {self._target.table} WHERE {condition}"

        def run_query(query: str) -> None:
            append_rows(read, self.connection.execute(query).fetchall())

        lower_key, upper_key = read.lower_key, read.upper_key
        middle_key = (lower_key + upper_key) // 2
        halves = [make_query(lower_key, middle_key), make_query(middle_key, upper_key)]
        match read.method:
            case "select":
                run_query(make_query(lower_key, upper_key))
            case "followers":
                with self.open_transaction():
                    self.connection.execute("SET LOCAL nyala.prefer_followers = on")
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
                with self.open_transaction("REPEATABLE READ"):
                    for query in halves:
                        run_query(query)
            case "cursor":
                with (
                    self.open_transaction(),
                    self.connection.cursor("stream", binary=True) as cursor,
                ):
                    cursor.execute(make_query(lower_key, upper_key, f"{_COLUMN_LIST}, padding"))
                    while rows := cursor.fetchmany(64):
                        append_rows(read, rows)
        if read.is_latest:
            read.timestamp = self.show_timestamp("last_snapshot_timestamp")

    @contextlib.contextmanager
    def open_transaction(self, isolation_level: str = "READ COMMITTED") -> Iterator[None]:
        self.connection.execute(f"BEGIN ISOLATION LEVEL {isolation_level}")
        yield
        self.connection.execute("COMMIT")

    def handle_error(self, error: psycopg.Error) -> tuple[Outcome, str]:
        """Ends the transaction. Only 40003 or a lost connection leaves its outcome unknown."""
        is_unknown = error.sqlstate in (None, "40003") or self.connection.closed
        try:
            self.connection.rollback()
        except psycopg.Error:
            self.connection.close()
        return Outcome.UNKNOWN if is_unknown else Outcome.NOT_APPLIED, _describe_error(error)

    def show_timestamp(self, name: str) -> int:
        return int(self.connection.execute(f"SHOW nyala.{name}").fetchall()[0][0])
