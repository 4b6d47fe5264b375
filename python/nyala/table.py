"""Tables and snapshots."""

from collections.abc import Mapping, Sequence
from datetime import timedelta
from typing import Any, Literal, Self

import pyarrow as pa

from nyala import _native
from nyala._arrow import ColumnTypes, Names, RowData, make_arrow_table, make_name_list
from nyala._columns import make_array, make_exact_type
from nyala.changes import ChangeBatch, Consumer
from nyala.scan import ScanReader
from nyala.writer import Writer

type Filter = tuple[str, Literal["==", "!=", "<", "<=", ">", ">=", "in"], Any]


def _convert_filters(
    filters: Sequence[Filter], column_types: ColumnTypes
) -> list[tuple[str, str, pa.Table]]:
    converted = []
    for column, operator, operand in filters:
        if operator == "in" and isinstance(operand, str | bytes):
            raise TypeError(f'the "in" filter on {column} needs a collection, not one string')
        values = operand if operator == "in" else [operand]
        if isinstance(values, Mapping | set | frozenset):
            values = list(values)
        operands = make_array(column, values, make_exact_type(column_types.get(column)))
        converted.append((column, str(operator), pa.table({"operand": operands})))
    return converted


def _convert_staleness(max_staleness: timedelta) -> int:
    if max_staleness < timedelta():
        raise ValueError(f"max_staleness must not be negative, but is {max_staleness}")
    return min(max_staleness // timedelta(milliseconds=1), 2**32 - 1)


class Snapshot:
    """A timestamp of one table that stays readable until the `with` block ends."""

    def __init__(self, table: _native.Table, column_types: ColumnTypes) -> None:
        self._table = table
        self._column_types = column_types
        self.timestamp, lease = table.lease_latest_snapshot()
        self._lease: _native.Lease | None = lease

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self._lease = None

    def split_scan(
        self, part_count: int, columns: Names = (), filters: Sequence[Filter] = ()
    ) -> list[bytes]:
        """Returns at most `part_count` parts, which any process can pass to Client.scan_part."""
        if part_count < 1:
            raise ValueError(f"part_count must be at least 1, not {part_count}")
        return self._table.split_rows(
            make_name_list(columns),
            _convert_filters(filters, self._column_types),
            self.timestamp,
            part_count,
        )


class Table(Writer):
    """A table, and a Writer without a client ID. Open it again to see added or renamed columns."""

    def __init__(self, client: _native.Client, table: _native.Table) -> None:
        super().__init__(client, table, 0)
        self._client = client
        self.schema: pa.Schema = self._schema
        self.primary_key = table.get_primary_key()

    def create_writer(self, client_id: int) -> Writer:
        """Returns a writer whose sequence numbers apply once, even if the caller restarts."""
        if not 0 < client_id < 2**64:
            raise ValueError(f"client_id must be between 1 and 2**64 - 1, not {client_id}")
        return Writer(self._client, self._table, client_id)

    def get_rows(
        self, keys: RowData, columns: Names = (), *, max_staleness: timedelta = timedelta()
    ) -> pa.Table:
        """Returns the latest rows with these keys, in any order and without the absent ones."""
        names = make_name_list(columns)
        key_table = make_arrow_table(keys, self._column_types)
        if key_table.num_rows == 0:
            key_table = self.schema.empty_table()
        return pa.table(
            self._table.get_rows(
                key_table, names or self.schema.names, _convert_staleness(max_staleness)
            )
        )

    def scan(
        self,
        columns: Names = (),
        filters: Sequence[Filter] = (),
        *,
        timestamp: int | None = None,
        max_staleness: timedelta = timedelta(),
    ) -> ScanReader:
        """Streams the rows that match every filter, in any order, at `timestamp` or the latest."""
        conditions = _convert_filters(filters, self._column_types)
        return ScanReader(
            self._table.scan_rows(
                make_name_list(columns),
                conditions,
                timestamp,
                None,
                _convert_staleness(max_staleness),
            )
        )

    def hold_snapshot(self) -> Snapshot:
        return Snapshot(self._table, self._column_types)

    def read_changes(
        self,
        since: int,
        until: int,
        columns: Names = (),
        filters: Sequence[Filter] = (),
        *,
        include_replaced: bool = False,
    ) -> ScanReader:
        """Streams the rows that were written or deleted after `since`, up to `until`.

        The last column, _change, is "upsert" for a row at `until`, and "delete" for a row at
        `since`. `include_replaced` adds the rows at `since` that were updated, as "replaced".
        """
        conditions = _convert_filters(filters, self._column_types)
        changes = (since, include_replaced)
        return ScanReader(
            self._table.scan_rows(make_name_list(columns), conditions, until, changes, 0)
        )

    def create_consumer(self, name: str, retention: timedelta = timedelta(days=1)) -> None:
        """The consumer's first batch has all rows. It can fall behind by at most `retention`."""
        self._table.create_consumer(name, retention // timedelta(milliseconds=1))

    def drop_consumer(self, name: str) -> None:
        self._table.drop_consumer(name)

    def list_consumers(self) -> list[Consumer]:
        return [
            Consumer(name, position, timedelta(milliseconds=retention_ms))
            for name, position, retention_ms in self._table.list_consumers()
        ]

    def open_change_batch(self, consumer_name: str) -> ChangeBatch:
        """Returns the unacknowledged batch, or else a new one that ends at the latest snapshot."""
        return ChangeBatch(*self._table.open_change_batch(consumer_name))

    def acknowledge_change_batch(self, consumer_name: str, until: int) -> None:
        """Moves the consumer to the end of its open batch. A repeated call does nothing."""
        self._table.acknowledge_change_batch(consumer_name, until)
