"""Conversion of one column to Arrow, without the silent changes of pyarrow's type inference."""

import datetime
import decimal
import itertools
import numbers
import sys
import uuid
from collections import defaultdict
from collections.abc import Mapping
from typing import Any

import pyarrow as pa

from nyala import _native
from nyala.errors import Error

type ArrowColumn = pa.Array | pa.ChunkedArray

_BinaryValue = bytes | bytearray | memoryview
_PLAIN_TYPES = {bool, int, float, str, decimal.Decimal, datetime.date}
_NANOSECOND_YEARS = range(1678, 2262)


def is_instance_of(value: Any, module_name: str, class_name: str) -> bool:
    """Does not import the module, which is optional."""
    return isinstance(value, getattr(sys.modules.get(module_name), class_name, ()))


def _remove_unit_multiple(values: Any) -> Any:
    """pyarrow reads NumPy's datetime64[10s] as datetime64[s]."""
    unit, multiple = sys.modules["numpy"].datetime_data(values.dtype)
    return values if multiple == 1 else values.astype(f"{values.dtype.kind}8[{unit}]")


def _convert_numpy_times(values: Any) -> pa.Array:
    values = _remove_unit_multiple(values)
    if is_instance_of(values, "numpy.ma", "MaskedArray"):  # With a mask, pyarrow ignores NaT.
        values = values.filled(sys.modules["numpy"].array("NaT", values.dtype))
    if values.dtype == "M8[D]":  # pyarrow keeps only 32 bits of the day.
        days = pa.array(values.view("int64"), mask=sys.modules["numpy"].isnat(values))
        return days.cast(pa.int32()).cast(pa.date32())
    return pa.array(values)


def _convert_object(value: Any, column_type: pa.DataType | None) -> Any:
    if is_instance_of(value, "numpy", "generic"):
        return _remove_unit_multiple(value) if value.dtype.kind in "mM" else value.item()
    if isinstance(value, datetime.time):
        return value.isoformat()  # pyarrow drops the offset.
    if isinstance(value, uuid.UUID) and column_type != pa.binary():
        return str(value)
    if isinstance(value, bytes) and len(value) == 16 and column_type == pa.uuid():
        return value.hex()  # pyarrow would make bytes of the strings in other rows.
    if isinstance(value, datetime.datetime) and column_type == pa.date32():
        return value.replace(tzinfo=None)  # pyarrow gives every value the zone of the first.
    return value


def _convert_datetime(value: Any) -> Any:
    if value is None or isinstance(value, datetime.datetime):
        return value
    if isinstance(value, datetime.date):
        return datetime.datetime.combine(value, datetime.time())
    raise TypeError(f"a column of dates or datetimes has the value {value!r}")


def _round_nanoseconds(value: Any) -> Any:
    """Returns microseconds since the epoch for a pandas Timestamp that has nanoseconds."""
    return round(value.value, -3) // 1000 if getattr(value, "nanosecond", 0) else value


def make_exact_type(column_type: pa.DataType | None) -> pa.DataType | None:
    """Returns the `column_type` with which make_array rounds no value, for a key or an operand."""
    if isinstance(column_type, pa.TimestampType):
        return pa.timestamp("ns", column_type.tz)
    return column_type


def _format_separately(values: list[Any]) -> pa.Array:
    """Returns the text of each value without the scale, zone or unit that the others need."""
    rows_by_format = defaultdict(list)
    for row, value in enumerate(values):
        if value is not None:
            exponent = value.as_tuple().exponent if isinstance(value, decimal.Decimal) else 0
            zone_id = id(getattr(value, "tzinfo", None))
            has_nanoseconds = getattr(value, "nanosecond", 0) != 0
            unit = getattr(value, "dtype", None), getattr(value, "type", None)
            rows_by_format[type(value), unit, exponent, zone_id, has_nanoseconds].append(row)
    texts: dict[int, str | None] = {}
    for rows in rows_by_format.values():
        table = pa.table({"value": _infer_array([values[row] for row in rows], pa.string())})
        texts.update(zip(rows, _native.format_values(table), strict=True))
    return pa.array(map(texts.get, range(len(values))), pa.string())


def _is_list(value: Any) -> bool:
    return type(value) in (list, tuple) or is_instance_of(value, "numpy", "ndarray")


def _mixes_text_and_bytes(values: list[Any]) -> bool:
    """pyarrow would make bytes of such strings."""
    types = set(map(type, values))
    return any(issubclass(value_type, str) for value_type in types) and any(
        issubclass(value_type, _BinaryValue) for value_type in types
    )


def _convert_durations(values: list[Any]) -> pa.Array:
    """pyarrow truncates the nanoseconds of a pandas Timedelta, unless it is given their unit."""
    has_nanoseconds = any(
        isinstance(value, datetime.timedelta) and getattr(value, "nanoseconds", 0)
        for value in values
    )
    return pa.array(values, pa.duration("ns") if has_nanoseconds else None)


def _convert_lists(values: list[Any]) -> pa.Array:
    """Converts the elements separately, so that each decimal keeps its scale."""
    lists = [() if value is None else value for value in values]
    offsets = pa.array(itertools.accumulate(map(len, lists), initial=0), pa.int32())
    items = list(itertools.chain.from_iterable(lists))
    if _mixes_text_and_bytes(items):
        raise TypeError("the elements of the lists mix str and bytes")
    elements = _convert_objects(items, pa.string())
    is_null = pa.array([value is None for value in values])
    return pa.ListArray.from_arrays(offsets, elements, mask=is_null)


def _convert_objects(values: list[Any], column_type: pa.DataType | None) -> pa.Array:
    if (pandas := sys.modules.get("pandas")) is not None:
        values = [None if value is pandas.NaT or value is pandas.NA else value for value in values]
    types = set(map(type, values)) - {type(None)}
    if column_type == pa.binary() and _mixes_text_and_bytes(values):
        values = [
            f"\\x{value.hex()}" if isinstance(value, _BinaryValue) else value for value in values
        ]
        return _convert_objects(values, column_type)
    if column_type != pa.string() or types <= {str}:
        return _infer_array(values, column_type)
    # Array and interval columns appear as text. Any other text column rejects these values.
    if all(value is None or _is_list(value) for value in values):
        return _convert_lists(values)
    if all(issubclass(value_type, datetime.timedelta | pa.MonthDayNano) for value_type in types):
        return _convert_durations(values)
    for row, value in enumerate(values):
        if isinstance(value, numbers.Real) and value != value:
            raise ValueError(f"row {row} has the float NaN; pass None for missing text")
    if any(issubclass(value_type, str | bytes) for value_type in types):
        return _infer_array(values, column_type)
    return _format_separately(values)


def _infer_array(values: list[Any], column_type: pa.DataType | None) -> pa.Array:
    types = set(map(type, values)) - {type(None)}
    first_value = next((value for value in values if value is not None), None)
    is_uniform_numpy = len(types) == 1 and any(
        is_instance_of(first_value, "numpy", name) for name in ("floating", "unsignedinteger")
    )
    if not (types <= _PLAIN_TYPES or types == {bytes} or is_uniform_numpy):
        values = [_convert_object(value, column_type) for value in values]
        types = set(map(type, values)) - {type(None)}
    if not any(issubclass(value_type, datetime.date) for value_type in types):
        return pa.array(values)
    # pyarrow gives all values the type of the first, and truncates a pandas Timestamp.
    if len(types) > 1:
        values = [_convert_datetime(value) for value in values]
    array = pa.array(values)
    if any(getattr(value, "nanosecond", 0) for value in values):
        is_in_range = all(value is None or value.year in _NANOSECOND_YEARS for value in values)
        if is_in_range or getattr(column_type, "unit", None) != "us":
            return pa.array(values, pa.timestamp("ns", array.type.tz))
        return pa.array([_round_nanoseconds(value) for value in values], array.type)
    return array


def _convert_column(values: Any, column_type: pa.DataType | None) -> ArrowColumn:
    if isinstance(values, pa.Array | pa.ChunkedArray):
        return values
    if (
        isinstance(values, str | bytes | bytearray | Mapping | set | frozenset)
        or getattr(values, "ndim", 1) != 1
    ):
        raise TypeError(f"expected a sequence with one value per row, not {type(values).__name__}")
    if is_instance_of(values, "polars", "Series"):
        if str(values.dtype) in ("Int128", "UInt128"):  # Arrow has no such type.
            return pa.array(values.to_list(), pa.decimal128(38))
        # Polars exports the addresses of objects.
        is_object = values.dtype == sys.modules["polars"].Object
        return _convert_objects(values.to_list(), column_type) if is_object else values.to_arrow()
    if is_instance_of(values, "numpy", "ndarray"):
        # pyarrow ends a string of fixed width at its first zero.
        if values.dtype.kind in "OSU":
            return _convert_objects(values.tolist(), column_type)
        return _convert_numpy_times(values) if values.dtype.kind in "mM" else pa.array(values)
    if not hasattr(values, "dtype"):
        is_arrow = hasattr(values, "__arrow_c_array__") or hasattr(values, "__arrow_array__")
        return pa.array(values) if is_arrow else _convert_objects(list(values), column_type)
    value_dtype = getattr(values.dtype, "categories", values).dtype
    if getattr(value_dtype, "tz", None) is not None:
        values = values.astype(value_dtype)  # pyarrow drops the zone of categories.
    if not str(value_dtype).startswith(("object", "period", "|S")):
        return pa.array(values)
    if hasattr(values, "isna"):
        pairs = zip(values, values.isna(), strict=True)
        values = [None if is_missing else value for value, is_missing in pairs]
    return _convert_objects(list(values), column_type)


def make_array(name: str, values: Any, column_type: pa.DataType | None) -> ArrowColumn:
    """`column_type` is the type of the table's column `name`, or None if it has no such column."""
    try:
        array = _convert_column(values, column_type)
        value_type = getattr(array.type, "value_type", array.type)
        if column_type == pa.date32() and getattr(value_type, "tz", None) not in (None, "UTC"):
            # Arrow's cast has other zone data than Python, and no daylight saving time after 2037.
            return _convert_objects(array.to_pylist(), column_type)
        return array
    except (TypeError, ValueError, OverflowError, NotImplementedError) as error:
        raise Error("INVALID_ARGUMENT", f'column "{name}": {error}') from error
