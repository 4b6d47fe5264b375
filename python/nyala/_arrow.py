"""Conversion of arguments to Arrow, and of scanners to Arrow readers."""

from collections.abc import Iterator, Sequence
from typing import Any

import pyarrow as pa

from nyala import _native

# A pyarrow table, batch or reader, a pandas or Polars frame, a dict of columns or a list of dicts.
type RowData = Any
type Names = str | Sequence[str]


def make_name_list(names: Names) -> list[str]:
    return [names] if isinstance(names, str) else list(names)


def make_arrow_table(rows: RowData) -> pa.Table:
    if isinstance(rows, list):
        # A missing name would be written as NULL, and an extra one would be dropped.
        if any(row.keys() != rows[0].keys() for row in rows):
            raise ValueError("every dict in rows must have the same keys")
        return pa.Table.from_pylist(rows)
    # pa.table would export and import every column of a table.
    table = rows if isinstance(rows, pa.Table) else pa.table(rows)
    # An unnamed pandas index holds row positions, not data.
    index_names = [name for name in table.column_names if name.startswith("__index_level_")]
    return table.drop_columns(index_names) if index_names else table


def make_reader(scanner: _native.Scanner) -> pa.RecordBatchReader:
    """Reads the first batch at once, so that the snapshot is fixed before the caller continues."""
    first_rows = pa.table(scanner.read_rows())

    def generate_batches(rows: pa.Table) -> Iterator[pa.RecordBatch]:
        while rows.num_rows > 0:
            yield from rows.to_batches()
            rows = pa.table(scanner.read_rows())

    return pa.RecordBatchReader.from_batches(first_rows.schema, generate_batches(first_rows))
