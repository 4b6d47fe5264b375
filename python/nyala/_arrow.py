"""Conversion of arguments to Arrow, without the silent changes of pyarrow's type inference."""

import datetime
import sys
from collections.abc import Mapping, Sequence
from typing import Any

import pyarrow as pa

# A pyarrow table, batch or reader, a pandas or Polars frame, a dict of columns or a list of dicts.
type RowData = Any
type Names = str | Sequence[str]


def make_name_list(names: Names) -> list[str]:
    return [names] if isinstance(names, str) else list(names)


def _convert_datetime(value: Any) -> Any:
    if value is None or isinstance(value, datetime.datetime):
        return value
    if isinstance(value, datetime.date):
        return datetime.datetime.combine(value, datetime.time())
    raise TypeError(f"a column of dates or datetimes has the value {value!r}")


def _convert_objects(values: Sequence[Any]) -> Sequence[Any]:
    """pyarrow gives all dates and times the type of the first, and drops the offset of a time."""
    types = set(map(type, values)) - {type(None)}
    if any(issubclass(value_type, datetime.time) for value_type in types):
        return [item.isoformat() if isinstance(item, datetime.time) else item for item in values]
    if len(types) > 1 and any(issubclass(value_type, datetime.date) for value_type in types):
        return [_convert_datetime(value) for value in values]
    return values


def make_array(values: Any) -> pa.Array | pa.ChunkedArray:
    if isinstance(values, pa.Array | pa.ChunkedArray):
        return values
    if not hasattr(values, "dtype"):
        is_arrow = hasattr(values, "__arrow_c_array__") or hasattr(values, "__arrow_array__")
        return pa.array(values if is_arrow else _convert_objects(list(values)))
    if str(values.dtype) != "object":
        return pa.array(values)
    if hasattr(values, "notna"):
        values = values.where(values.notna(), None)
    return pa.array(_convert_objects(list(values)))


def _convert_data_frame(frame: Any) -> pa.Table:
    """Every named level of the index is a column. An unnamed one holds row positions."""
    columns = {str(name): make_array(values) for name, values in frame.items()}
    if len(columns) < len(frame.columns):
        raise ValueError(f"the frame has a column name twice: {list(frame.columns)}")
    for level, name in enumerate(frame.index.names):
        if name is not None and str(name) not in columns:
            columns[str(name)] = make_array(frame.index.get_level_values(level))
    return pa.table(columns)


def make_arrow_table(rows: RowData) -> pa.Table:
    if isinstance(rows, list):
        # A missing name would be written as NULL, and an extra one would be dropped.
        if any(row.keys() != rows[0].keys() for row in rows):
            raise ValueError("every dict in rows must have the same keys")
        rows = {name: [row[name] for row in rows] for name in (rows[0] if rows else ())}
    if isinstance(rows, Mapping):
        return pa.table({name: make_array(values) for name, values in rows.items()})
    pandas = sys.modules.get("pandas")
    if pandas is not None and isinstance(rows, pandas.DataFrame):
        return _convert_data_frame(rows)
    # pa.table would export and import every column of a table.
    table = rows if isinstance(rows, pa.Table) else pa.table(rows)
    # An unnamed pandas index holds row positions, not data.
    index_names = [name for name in table.column_names if name.startswith("__index_level_")]
    return table.drop_columns(index_names) if index_names else table
