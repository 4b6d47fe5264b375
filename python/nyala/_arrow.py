"""Conversion of rows to Arrow tables."""

from collections.abc import Mapping, Sequence
from typing import Any

import pyarrow as pa

from nyala._columns import is_instance_of, make_array

# A pyarrow table, batch or reader, a pandas or Polars frame, a dict of columns or a list of dicts.
type RowData = Any
type Names = str | Sequence[str]
type ColumnTypes = Mapping[str, pa.DataType]


def make_name_list(names: Names) -> list[str]:
    return [names] if isinstance(names, str) else list(names)


def _get_frame_columns(frame: Any) -> dict[str, Any]:
    """Every named level of the index is a column. An unnamed one holds row positions."""
    columns = {str(name): values for name, values in frame.items()}
    if len(columns) < len(frame.columns):
        raise ValueError(f"the frame has a column name twice: {list(frame.columns)}")
    for level, name in enumerate(frame.index.names):
        if name is not None and str(name) not in columns:
            columns[str(name)] = frame.index.get_level_values(level)
    return columns


def _convert_columns(columns: Mapping[str, Any], column_types: ColumnTypes) -> pa.Table:
    arrays = {}
    for name, values in columns.items():
        # The order of a set is harmless only if no other column depends on it.
        is_sole_set = len(columns) == 1 and isinstance(values, set | frozenset)
        arrays[name] = make_array(
            name, list(values) if is_sole_set else values, column_types.get(name)
        )
    return pa.table(arrays)


def _make_empty_rows(row_count: int) -> pa.Table:
    return pa.table({"": pa.nulls(row_count)}).select([])


def make_arrow_table(rows: RowData, column_types: ColumnTypes) -> pa.Table:
    if isinstance(rows, list):
        # A missing name would be written as NULL, and an extra one would be dropped.
        if any(row.keys() != rows[0].keys() for row in rows):
            raise ValueError("every dict in rows must have the same keys")
        if rows and not rows[0]:
            return _make_empty_rows(len(rows))
        rows = {name: [row[name] for row in rows] for name in (rows[0] if rows else ())}
    elif is_instance_of(rows, "pandas", "DataFrame"):
        if not (columns := _get_frame_columns(rows)):
            return _make_empty_rows(len(rows))
        rows = columns
    elif is_instance_of(rows, "polars", "DataFrame"):
        rows = rows.to_dict()
    if isinstance(rows, Mapping):
        return _convert_columns(rows, column_types)
    # pa.table would export and import every column of a table.
    table = rows if isinstance(rows, pa.Table) else pa.table(rows)
    for index, field in enumerate(table.schema):
        if pa.date32() == column_types.get(field.name) != field.type:
            dates = make_array(field.name, table.column(index), pa.date32())
            table = table.set_column(index, field.with_type(dates.type), dates)
    # An unnamed pandas index holds row positions, not data.
    index_names = [name for name in table.column_names if name.startswith("__index_level_")]
    return table.drop_columns(index_names) if index_names else table
