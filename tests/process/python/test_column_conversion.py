"""A column of any Python container is stored as it was given, or refused."""

import datetime
import decimal
import random
import uuid
from zoneinfo import ZoneInfo

import numpy as np
import nyala
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest
from process.interchange.table_helpers import create_table, read_rows

TOKEN = uuid.UUID("d6223818-2474-49e8-9157-0085b55c108f")
TIMES = pd.to_datetime(["2024-01-01 00:00:00.000000100", "2024-01-01 00:00:00.000000900"])
ROUNDED_TIMES = ["2024-01-01 00:00:00", "2024-01-01 00:00:00.000001"]
NANOSECOND_COLUMNS = [
    TIMES,
    list(TIMES),
    pl.Series(TIMES),
    pd.Series(TIMES, dtype=object),
    pd.Series(TIMES, dtype="category"),
    list(TIMES.tz_localize("UTC").tz_convert("Asia/Tokyo")),
]
MIXED_DATES = [
    datetime.datetime(2024, 3, 5, 12, tzinfo=ZoneInfo("America/New_York")),
    datetime.date(2024, 3, 5),
    datetime.datetime(2024, 3, 5, 2, tzinfo=datetime.UTC),
]
LATE_MIDNIGHT = datetime.datetime(2045, 7, 1, tzinfo=ZoneInfo("Europe/Riga"))
COARSE_TIMES = np.array(["2024-01-01T12:00:17"], "datetime64[s]").astype("datetime64[10s]")


@pytest.fixture
def open_new_table(cluster, connection):
    def create_and_open(columns):
        name = create_table(connection, columns)
        return nyala.connect(cluster.directory).open_table(name), name

    return create_and_open


def read_values(connection, name):
    return [row[0] for row in connection.execute(f"SELECT value::text FROM {name} ORDER BY id")]


def test_a_column_must_be_a_sequence(connection, open_new_table):
    table, name = open_new_table("id int PRIMARY KEY, value int")
    table.insert({"id": range(3), "value": {5: 0, 6: 0, 7: 0}.keys()})
    for values in ("12", b"\x01", {1: 100}, np.str_("12"), pd.DataFrame({1: [9]}), 12):
        for use_rows in (table.upsert, table.delete, table.get_rows):
            with pytest.raises(nyala.Error, match='column "id"'):
                use_rows({"id": values})
    with pytest.raises(nyala.Error, match="not set"):
        table.upsert({"id": {2, 1}, "value": [8, 9]})
    table.delete({"id": {0}})
    assert read_rows(connection, name) == ["(1,6)", "(2,7)"]


def test_keys_and_operands_keep_their_nanoseconds(open_new_table):
    table, _ = open_new_table("id timestamp PRIMARY KEY")
    for values in NANOSECOND_COLUMNS:
        for use_rows in (table.upsert, table.delete, table.get_rows):
            with pytest.raises(nyala.Error, match="fraction of a microsecond"):
                use_rows({"id": values})
        for condition in (("id", "in", values), ("id", ">=", TIMES[1])):
            with pytest.raises(nyala.Error, match="fraction of a microsecond"):
                table.scan(filters=[condition])
    distant_times = [TIMES[1], datetime.datetime(9999, 12, 31)]
    with pytest.raises(nyala.Error, match='column "id"'):
        table.upsert({"id": distant_times})
    with pytest.raises(nyala.Error, match='column "id"'):
        table.scan(filters=[("id", "in", distant_times)])


@pytest.mark.parametrize(
    ("column_type", "values"),
    [
        *(
            (column_type, values)
            for column_type in ("text", "jsonb")
            for values in (
                [decimal.Decimal(text) for text in ("42", "42.5", "0.000000010")] + [None, 7],
                [10**15, 0.5],
            )
        ),
        ("text", MIXED_DATES),
        ("text", [np.float32(0.1), 5]),
        ("text", [datetime.datetime(2024, 3, 5), TIMES[0]]),
    ],
)
def test_text_of_a_value_is_independent_of_other_rows(
    connection, open_new_table, column_type, values
):
    table, name = open_new_table(f"id int PRIMARY KEY, value {column_type}")
    for row, value in enumerate(values):
        table.upsert({"id": [row], "value": [value]})
    expected = read_values(connection, name)
    table.upsert({"id": range(len(values)), "value": values})
    assert read_values(connection, name) == expected


STORED_COLUMNS = {
    "timestamp": [
        *((values, ROUNDED_TIMES) for values in NANOSECOND_COLUMNS),
        ([pd.NaT, TIMES[1]], [None, ROUNDED_TIMES[1]]),
        (
            [TIMES[1], None, datetime.datetime(9999, 12, 31)],
            [ROUNDED_TIMES[1], None, "9999-12-31 00:00:00"],
        ),
        (COARSE_TIMES, ["2024-01-01 12:00:10"]),
        (list(COARSE_TIMES), ["2024-01-01 12:00:10"]),
    ],
    "date": [
        (MIXED_DATES, ["2024-03-05"] * 3),
        (pd.Series(MIXED_DATES), ["2024-03-05"] * 3),
        *(
            (make([LATE_MIDNIGHT]), ["2045-07-01"])
            for make in (list, pa.array, pd.Series, pl.Series)
        ),
        (pa.array(["2024-03-05"], pa.string_view()), ["2024-03-05"]),
    ],
    "uuid": [
        ([TOKEN, TOKEN.bytes, str(TOKEN)], [str(TOKEN)] * 3),
        (pl.Series([TOKEN]), [str(TOKEN)]),
    ],
    "numeric(20)": [
        ([None, np.uint64(2**63 + 1)], [None, str(2**63 + 1)]),
        (pl.Series([2**65, None], dtype=pl.Int128), [str(2**65), None]),
    ],
    "numeric(6, 2)": [([missing, np.float32(2.675)], [None, "2.68"]) for missing in (None, pd.NA)],
    "bytea": [(np.array([b"\x01\x00\x02", b"\x01\x00\x03"]), ["\\x010002", "\\x010003"])],
    "float8": [
        ([np.float16(0.5), 2049, pd.NA], ["0.5", "2049", None]),
        ([np.float16(0.5)], ["0.5"]),
    ],
    "text": [
        (list(pa.array(["x", None])), ["x", None]),
        ([np.datetime64("NaT", "s")], [None]),
        (pl.Series(["idle", None], dtype=pl.Categorical), ["idle", None]),
        (pa.chunked_array(pl.Series(["idle"], dtype=pl.Enum(["moving", "idle"]))), ["idle"]),
        (pa.array([bytes(range(65, 81))], pa.uuid()), [str(uuid.UUID(bytes=bytes(range(65, 81))))]),
        ([decimal.Decimal("-0.00000010"), decimal.Decimal(0)], ["-0.00000010", "0"]),
    ],
}


@pytest.mark.parametrize("type_name", STORED_COLUMNS)
def test_values_are_stored_as_given(connection, open_new_table, type_name):
    table, name = open_new_table(f"id int PRIMARY KEY, value {type_name}")
    for values, expected_values in STORED_COLUMNS[type_name]:
        table.insert({"id": range(len(values)), "value": values})
        assert read_values(connection, name) == expected_values, values
        table.delete({"id": range(len(values))})


REFUSED_COLUMNS = {
    "uuid": [["SHIPMENT-0000042"], ["0123456789abcdef"], [TOKEN.bytes, "SHIPMENT-0000042"], [""]],
    "bigint": [
        pd.Series(pd.to_timedelta([5], unit="min"), dtype="category"),
        pd.Series(pd.period_range("2024-01", periods=1, freq="M"), dtype="category"),
    ],
    "text": [[float("nan")], ["Ada", float("nan")], ["Ada", 1]],
    "date": [np.array([20240101], np.int32), pa.array([2**63 - 1], pa.timestamp("us"))],
    "numeric(8, 2)": [["(12)"], ["1 234"]],
}


@pytest.mark.parametrize("type_name", REFUSED_COLUMNS)
def test_values_that_would_change_are_rejected(open_new_table, type_name):
    table, _ = open_new_table(f"id int PRIMARY KEY, value {type_name}")
    for values in REFUSED_COLUMNS[type_name]:
        with pytest.raises(nyala.Error, match='column "value"'):
            table.upsert({"id": range(len(values)), "value": values})


def test_frames_are_converted_as_their_columns(connection, open_new_table):
    table, name = open_new_table("id int PRIMARY KEY, value date, token bytea")
    with pytest.raises(nyala.Error, match='column "token"'):
        table.upsert(pl.DataFrame({"id": [1], "token": [TOKEN]}))
    for key, make_frame in enumerate((pa.table, pd.DataFrame, pl.DataFrame)):
        table.insert(make_frame({"id": [key], "value": [LATE_MIDNIGHT]}))
    assert read_values(connection, name) == ["2045-07-01"] * 3


@pytest.mark.parametrize(("type_name", "dtype"), [("float8", np.float64), ("float4", np.float32)])
def test_a_float_becomes_the_text_of_sql(connection, open_new_table, type_name, dtype):
    table, name = open_new_table("id int PRIMARY KEY, value text")
    generator = random.Random(1)
    numbers = [
        factor * 10.0**exponent for exponent in range(-7, 8) for factor in (1, -generator.random())
    ]
    values = np.array([*numbers, 4915112345678, 1e14, 1e15, -0.0, np.inf, np.nan], dtype)
    table.insert({"id": range(len(values)), "value": values})
    query = f"SELECT %s::float8[]::{type_name}[]::text[]"
    assert (
        read_values(connection, name) == connection.execute(query, [values.tolist()]).fetchone()[0]
    )


def test_a_row_without_a_range_has_its_index_in_the_call(cluster, connection):
    name = create_table(connection, "id int PRIMARY KEY", "PARTITION BY RANGE (id)")
    connection.execute(f"SELECT nyala.add_range_partition('{name}', 0, 20000)")
    client = nyala.connect(cluster.directory)
    table, rows = client.open_table(name), {"id": range(20_001)}
    with pytest.raises(nyala.Error, match="covers row 20000"):
        client.create_transaction().upsert(table, rows)
    with pytest.raises(nyala.Error, match="covers row 20000"):
        table.upsert(rows)
