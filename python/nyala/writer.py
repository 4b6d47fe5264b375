"""Writes and their results."""

from dataclasses import dataclass, field
from enum import IntEnum

import pyarrow as pa

from nyala import _native
from nyala._arrow import Names, RowData, make_arrow_table, make_name_list
from nyala._columns import make_exact_type
from nyala.errors import Error, raise_interrupted_write


class RowOutcome(IntEnum):
    """What a write did to one row. Only the first three change it."""

    INSERTED = 1
    UPDATED = 2
    DELETED = 3
    SKIPPED = 4
    DUPLICATE_KEY = 5
    NOT_FOUND = 6
    CONFLICT = 7
    NULL_VIOLATION = 8
    OVERFLOW = 9
    NOT_APPLIED = 10
    UNKNOWN = 11
    ROW_TOO_LARGE = 12


class OperationKind(IntEnum):
    INSERT = 1
    UPSERT = 2
    UPDATE = 3
    DELETE = 4


_REJECTED_OUTCOMES = (
    RowOutcome.DUPLICATE_KEY,
    RowOutcome.NULL_VIOLATION,
    RowOutcome.OVERFLOW,
    RowOutcome.ROW_TOO_LARGE,
)


@dataclass(frozen=True)
class WriteResult:
    """`outcomes` holds one RowOutcome per input row. A scan at `commit_timestamp` sees them all."""

    outcomes: bytes = field(repr=False)
    counts: dict[RowOutcome, int]
    commit_timestamp: int
    was_already_delivered: bool


class WriteError(Error):
    """Some rows were rejected, or have an unknown outcome. The other rows in `result` applied."""

    def __init__(self, code: str, message: str, result: WriteResult) -> None:
        counts = ", ".join(f"{outcome.name}={count}" for outcome, count in result.counts.items())
        super().__init__(code, f"{message} ({counts})")
        self.args = (code, message, result)
        self.result = result


class Writer:
    """Writes rows in order and at most once. Columns match by name; omitted ones keep their values.

    Invalid input raises Error before any row is sent. `sequence` needs a writer with a client ID:
    a call that repeats an earlier one's client ID, sequence and rows has no further effect.
    """

    def __init__(self, client: _native.Client, table: _native.Table, client_id: int) -> None:
        self._table = table
        self._schema = pa.table(table.get_empty_rows()).schema
        self._column_types = {column.name: column.type for column in self._schema}
        for key_name in table.get_primary_key():
            self._column_types[key_name] = make_exact_type(self._column_types[key_name])
        self._session = client.create_session(client_id)
        self._has_client_id = client_id != 0

    def insert(self, rows: RowData, *, sequence: int | None = None) -> WriteResult:
        """Raises WriteError if a key exists."""
        return self._write_rows(OperationKind.INSERT, rows, None, (), sequence)

    def upsert(
        self,
        rows: RowData,
        *,
        guard: str | None = None,
        increment: Names = (),
        sequence: int | None = None,
    ) -> WriteResult:
        """An existing row changes only if `guard` increases, and `increment` columns are added."""
        return self._write_rows(OperationKind.UPSERT, rows, guard, increment, sequence)

    def update(
        self,
        rows: RowData,
        *,
        guard: str | None = None,
        increment: Names = (),
        sequence: int | None = None,
    ) -> WriteResult:
        """Like upsert, except that an absent row is NOT_FOUND."""
        return self._write_rows(OperationKind.UPDATE, rows, guard, increment, sequence)

    def delete(self, keys: RowData, *, sequence: int | None = None) -> WriteResult:
        """Ignores the other columns of `keys`, except the table's version column."""
        return self._write_rows(OperationKind.DELETE, keys, None, (), sequence)

    def _write_rows(
        self,
        kind: OperationKind,
        rows: RowData,
        guard: str | None,
        increment: Names,
        sequence: int | None,
    ) -> WriteResult:
        if self._has_client_id != (sequence is not None):
            raise ValueError("pass sequence if and only if the writer has a client_id")
        table = make_arrow_table(rows, self._column_types)
        if table.num_rows == 0:
            return WriteResult(b"", {}, 0, False)
        increment_names = make_name_list(increment)
        try:
            outcomes, timestamp, was_delivered, error = self._table.write_rows(
                self._session, table, kind, guard, increment_names, sequence
            )
            counts = {
                outcome: outcomes.count(outcome) for outcome in RowOutcome if outcome in outcomes
            }
            result = WriteResult(outcomes, counts, timestamp, was_delivered)
        except (Error, TypeError):  # The latter rejects an argument of write_rows.
            raise
        except BaseException as exception:
            raise_interrupted_write(exception)
        if error is not None:
            raise WriteError(*error, result)
        for outcome in _REJECTED_OUTCOMES:
            if outcome in counts:
                raise WriteError(
                    outcome.name, f"row {outcomes.index(outcome)} was rejected", result
                )
        return result
