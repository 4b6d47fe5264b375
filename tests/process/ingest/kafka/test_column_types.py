"""Each column type in JSON and in Debezium's encodings, against the result of a SQL INSERT."""

import json
from base64 import b64encode

import pytest

UUID = "123e4567-e89b-12d3-a456-426614174000"
WIDE_DECIMAL = "-1234567890123456789012345678.0123456789"


def encode_decimal(unscaled):
    return b64encode(unscaled.to_bytes(unscaled.bit_length() // 8 + 1, signed=True)).decode()


def make_decimal_schema(scale):
    return {"name": "org.apache.kafka.connect.data.Decimal", "parameters": {"scale": str(scale)}}


def make_time_schema(name):
    return {"name": f"io.debezium.time.{name}"}


# The SQL type, the SQL text, the JSON value or its bytes, and optionally the Connect schema.
COMMON_CASES = [
    ("boolean", "t", True),
    ("smallint", "-32768", -32768),
    ("integer", "2147483647", 2**31 - 1),
    ("bigint", "-9223372036854775808", -(2**63)),
    ("real", "1.1", 1.1),
    ("double precision", "1e-300", 1e-300),
    ("double precision", "NaN", "NaN"),
    ("double precision", "-Infinity", b"-Infinity"),
    ("numeric(12,2)", "-12.5", -12.5),
    ("numeric(12,2)", "12.34", "12.34"),
    ("numeric(38,10)", WIDE_DECIMAL, WIDE_DECIMAL.encode()),
    ("numeric", "1" * 50 + ".50", b"1" * 50 + b".50"),
    ("text", 'é"\\\n😀', 'é"\\\n😀'),
    ("text", "", ""),
    ("varchar(3)", "äöü", "äöü"),
    ("char(4)", "ab", "ab"),
    ("uuid", UUID, UUID),
    ("timestamptz", "2024-02-29 10:00:00.123456+00", "2024-02-29T11:00:00.123456+01:00"),
    ("timestamptz", "-infinity", "-infinity"),
    ("timetz", "10:00:00.5+00", "10:00:00.5Z"),
    ("interval", "1 year 2 mons 3 days 04:05:06.78", "P1Y2M3DT4H5M6.78S"),
    ("interval", "-1 mons -3 days -00:00:06.5", "P0Y-1M-3DT0H0M-6.5S"),
    ("inet", "2001:db8::1", "2001:DB8:0::1"),
    ("cidr", "192.0.2.0/24", "192.0.2.0/24"),
    ("macaddr", "08:00:2b:01:02:03", "08-00-2B-01-02-03"),
    ("$table_color", "renamed", "renamed"),
    ("$table_count", "5", 5),
    ("integer[]", "{1,NULL,3}", [1, None, 3]),
    ("integer[]", "{}", []),
    ("text[]", '{"a,b","NULL","\\"\\\\",""}', ["a,b", "NULL", '"\\', ""]),
]
JSON_CASES = [
    ("bigint", "12", "12"),
    ("text", '{"a":[1.50,"b c"]}', b'{"a": [1.50, "b c"]}'),
    ("bytea", "\\x00ff", "\\x00ff"),
    ("date", "2024-02-29", "2024-02-29"),
    ("timestamp", "1969-12-31 23:59:59.123457", "1969-12-31T23:59:59.123456789"),
    ("timestamp(0)", "2024-01-01 00:00:01", "2024-01-01 00:00:00.6"),
    ("time", "23:59:59.5", "23:59:59.500"),
    ("json", '{"b":1,"a":null}', {"b": 1, "a": None}),
    ("jsonb", '{"b":1e400,"a":[true]}', b'{"b": 1e400, "a": [true]}'),
    ("jsonb", '"{}"', "{}"),
    ("integer[]", "{{1,2},{3,4}}", [[1, 2], [3, 4]]),
]
DEBEZIUM_CASES = [
    ("bytea", "\\x00fbff", "APv/"),
    ("bytea", "\\x", ""),
    ("numeric(12,2)", "-1.29", encode_decimal(-129), make_decimal_schema(2)),
    ("numeric(12,2)", "1.28", encode_decimal(128), make_decimal_schema(2)),
    (
        "numeric(38,10)",
        WIDE_DECIMAL,
        encode_decimal(int(WIDE_DECIMAL.replace(".", ""))),
        make_decimal_schema(10),
    ),
    ("numeric(60,1)", "1e58", encode_decimal(10**59), make_decimal_schema(1)),
    ("numeric", "-0.0500", {"scale": 4, "value": encode_decimal(-500)}),
    ("numeric", "NaN", "NAN"),
    ("numeric", "-Infinity", "NEGATIVE_INFINITY"),
    ("date", "1969-12-31", -1, make_time_schema("Date")),
    ("date", "0001-12-31 BC", -719163, make_time_schema("Date")),
    (
        "timestamp",
        "2023-11-14 22:13:20.000001",
        1700000000000001,
        make_time_schema("MicroTimestamp"),
    ),
    ("timestamp(3)", "1969-12-31 23:59:59.999", -1, make_time_schema("Timestamp")),
    ("timestamp(3)", "infinity", 9223372036825200, make_time_schema("Timestamp")),
    ("timestamp(3)", "-infinity", -9223372036832400, make_time_schema("Timestamp")),
    ("timestamp", "infinity", 9223372036825200000, make_time_schema("MicroTimestamp")),
    ("timestamp", "infinity", 2**63 - 1, make_time_schema("MicroTimestamp")),
    ("timestamp", "-infinity", -(2**63), make_time_schema("MicroTimestamp")),
    ("date", "2024-01-02", "2024-01-02Z", make_time_schema("IsoDate")),
    ("time", "04:05:06.7", "04:05:06.7Z", make_time_schema("IsoTime")),
    ("time", "24:00:00", 86_400_000_000, make_time_schema("MicroTime")),
    ("time", "00:00:00", 0, make_time_schema("MicroTime")),
    ("time(3)", "00:00:01.5", 1500, make_time_schema("Time")),
    ("interval", "1 day 00:00:01", 86_401_000_000, make_time_schema("MicroDuration")),
    ("json", '{"b": 1}', '{"b": 1}'),
    ("jsonb", '{"a": 2, "b": 1}', '{"b":1,"a":2}'),
    ("jsonb[]", '{"{\\"a\\": 1}"}', ['{"a":1}']),
    ("date[]", "{1970-01-02,NULL}", [1, None], {"items": make_time_schema("Date")}),
    (
        "timestamp[]",
        '{"1970-01-01 00:00:01"}',
        [10**6],
        {"items": make_time_schema("MicroTimestamp")},
    ),
    ("numeric(5,1)[]", "{1.5}", [encode_decimal(15)], {"items": make_decimal_schema(1)}),
    ("bytea[]", '{"\\\\x00"}', ["AA=="]),
]
SCHEMA_CASES = [
    ("numeric(12,4)", "1.5", encode_decimal(15), make_decimal_schema(1)),
    ("numeric(12,0)", "1234", "1234"),
    ("bigint", "300", encode_decimal(300), make_decimal_schema(0)),
    ("timestamp", "1970-01-01 00:00:01", 1000, {"name": "org.apache.kafka.connect.data.Timestamp"}),
    ("timestamptz", "1970-01-01 00:00:00.000002+00", 1900, make_time_schema("NanoTimestamp")),
    ("time", "00:00:01", 10**9, make_time_schema("NanoTime")),
]


def format_object(members):
    texts = (
        f'"{name}":{value.decode() if isinstance(value, bytes) else json.dumps(value)}'
        for name, value in members.items()
    )
    return f"{{{','.join(texts)}}}".encode()


@pytest.mark.parametrize(
    ("flags", "has_schema", "cases"),
    [
        ([], False, COMMON_CASES + JSON_CASES),
        (["--format=debezium"], False, COMMON_CASES + DEBEZIUM_CASES),
        (["--format=debezium"], True, COMMON_CASES + DEBEZIUM_CASES + SCHEMA_CASES),
        (
            ["--format=debezium", "--time-unit=ms", "--decimal-encoding=string"],
            False,
            [
                ("timestamp", "1970-01-01 00:00:01", 1000),
                ("date", "1970-01-02", 1),
                ("numeric(9,0)", "1234", "1234"),
            ],
        ),
    ],
    ids=["json", "debezium", "debezium_with_schema", "debezium_with_options"],
)
def test_message_stores_what_sql_stores(cluster, create_stream, flags, has_schema, cases):
    stream = create_stream(cluster, "(id int PRIMARY KEY)")
    columns = {f"column_{index}": case for index, case in enumerate(cases)}
    stream.run_sql("CREATE TYPE $table_color AS ENUM ('red'); CREATE DOMAIN $table_count AS int")
    additions = (f"ADD {name} {case[0]}" for name, case in columns.items())
    stream.run_sql(f"ALTER TABLE $table {', '.join(additions)}")
    stream.run_sql("ALTER TYPE $table_color RENAME VALUE 'red' TO 'renamed'")
    stream.run_sql(
        f"INSERT INTO $table VALUES (0{', %s' * len(cases)})", [case[1] for case in cases]
    )
    messages = [
        format_object({"id": 1} | {name: case[2] for name, case in columns.items()}),
        format_object({"id": 2} | dict.fromkeys(columns)),
    ]
    if flags:
        messages = [format_object({"op": "c", "before": None, "after": row}) for row in messages]
    if has_schema:
        fields = [dict(*case[3:], field=name) for name, case in columns.items()]
        schema = {"fields": [{"field": "op"}, {"field": "after", "fields": fields}]}
        messages = [format_object({"schema": schema, "payload": text}) for text in messages]
    stream.ingest_messages(messages, *flags)
    assert stream.list_dead_letters() == []
    texts = ", ".join(f"{name}::text" for name in columns)
    expected, actual, nulls = stream.run_sql(f"SELECT {texts} FROM $table ORDER BY id")
    assert actual == expected
    assert set(nulls) == {None}


def test_finite_time_never_becomes_infinity(cluster, create_stream):
    stream = create_stream(cluster, "(a timestamp, b timestamptz, c date)")
    time = "294247-01-10 04:00:54.775807"
    stream.ingest_messages([{"a": time}, {"b": f"{time}+00"}, {"c": "5881580-07-11"}])
    assert stream.list_dead_letters("message_offset") == [(0,), (1,), (2,)]
