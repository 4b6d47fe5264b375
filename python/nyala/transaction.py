"""Atomic writes over any rows and tables."""

from dataclasses import dataclass
from typing import Self

from nyala import _native
from nyala._arrow import Names, RowData, make_arrow_table, make_name_list
from nyala.errors import Error, raise_interrupted_write
from nyala.table import Table
from nyala.writer import OperationKind, RowOutcome


@dataclass(frozen=True)
class CommitResult:
    """A scan at `commit_timestamp` sees every write. It is 0 for a transaction without rows."""

    counts: dict[RowOutcome, int]
    commit_timestamp: int


class RejectedRowError(Error):
    """One row kept a transaction from committing. `code` is the name of its RowOutcome."""


class Transaction:
    """Buffers writes, which take effect at one timestamp or not at all.

    The writes are those of Writer. Those to one row apply in the order of the calls, and no read
    sees them before the commit. A `with` block commits at its end unless it raises an exception.
    After a commit, a rollback or a failed write, every call raises Error. Not thread-safe.

    With `require_applied`, a row of that write that is NOT_FOUND or SKIPPED at the commit timestamp
    rejects the whole commit, with a RejectedRowError whose code is that outcome.
    """

    def __init__(self, transaction: _native.Transaction) -> None:
        self._transaction: _native.Transaction | None = transaction
        self._has_failed = False
        self.result: CommitResult | None = None

    def __enter__(self) -> Self:
        return self

    def __exit__(self, exception_type: type[BaseException] | None, *details: object) -> None:
        if exception_type is not None:
            self.rollback()
        elif self._transaction is not None or self._has_failed:
            self.commit()

    def insert(self, table: Table, rows: RowData, *, require_applied: bool = False) -> None:
        self._add_writes(table, OperationKind.INSERT, rows, None, (), require_applied)

    def upsert(
        self,
        table: Table,
        rows: RowData,
        *,
        guard: str | None = None,
        increment: Names = (),
        require_applied: bool = False,
    ) -> None:
        self._add_writes(table, OperationKind.UPSERT, rows, guard, increment, require_applied)

    def update(
        self,
        table: Table,
        rows: RowData,
        *,
        guard: str | None = None,
        increment: Names = (),
        require_applied: bool = False,
    ) -> None:
        self._add_writes(table, OperationKind.UPDATE, rows, guard, increment, require_applied)

    def delete(self, table: Table, keys: RowData, *, require_applied: bool = False) -> None:
        self._add_writes(table, OperationKind.DELETE, keys, None, (), require_applied)

    def commit(self) -> CommitResult:
        """Raises RejectedRowError or Error. Only code OUTCOME_UNKNOWN may have had an effect."""
        transaction = self._take_transaction()
        try:
            return self._commit_writes(transaction)
        except Error:
            raise
        except BaseException as exception:
            raise_interrupted_write(exception)

    def _commit_writes(self, transaction: _native.Transaction) -> CommitResult:
        counts, timestamp, rejection = transaction.commit_writes()
        if rejection is not None:
            outcome, table_name, key = rejection
            raise RejectedRowError(
                RowOutcome(outcome).name,
                f'table "{table_name}" rejected a row, so nothing was committed: key {key}',
            )
        self.result = CommitResult({RowOutcome(code): count for code, count in counts}, timestamp)
        return self.result

    def rollback(self) -> None:
        self._transaction = None
        self._has_failed = False

    def _take_transaction(self) -> _native.Transaction:
        transaction, self._transaction = self._transaction, None
        if transaction is None:
            state = "had a failed write, and was rolled back" if self._has_failed else "has ended"
            raise Error("INVALID_ARGUMENT", f"the transaction {state}")
        return transaction

    def _add_writes(
        self,
        table: Table,
        kind: OperationKind,
        rows: RowData,
        guard: str | None,
        increment: Names,
        require_applied: bool,
    ) -> None:
        transaction = self._take_transaction()
        self._has_failed = True
        arrow_table = make_arrow_table(rows, table._column_types)
        if arrow_table.num_rows > 0:
            transaction.add_writes(
                table._table, arrow_table, kind, guard, make_name_list(increment), require_applied
            )
        self._transaction, self._has_failed = transaction, False
