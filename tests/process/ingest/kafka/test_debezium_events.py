"""The operations of Debezium's envelope."""

from base64 import b64encode
from datetime import date

import pytest

FORMAT = "--format=debezium"
PLACEHOLDER = "__debezium_unavailable_value"


def make_event(operation, after=None, before=None):
    return {"before": before, "after": after, "source": {"lsn": 1}, "op": operation, "ts_ms": 1}


def test_operations_and_tombstones(cluster, create_stream):
    stream = create_stream(cluster, "(id int, day date, note text NOT NULL, PRIMARY KEY (day, id))")
    keys = [{"id": index, "day": 1} for index in range(5)]
    stream.ingest_messages(
        [
            *(make_event("r", key | {"note": "copied"}) for key in keys),
            {"schema": None, "payload": make_event("u", keys[1] | {"note": "updated"})},
            make_event("d", before=keys[2] | {"note": None}),
            (keys[2], None),
            (keys[3], make_event("d")),
            ({"schema": {"fields": []}, "payload": keys[4]}, None),
        ],
        FORMAT,
    )
    assert [(row[0], row[2]) for row in stream.list_rows()] == [(0, "copied"), (1, "updated")]
    assert stream.list_dead_letters() == []


def test_unavailable_value_keeps_the_stored_one(cluster, create_stream):
    stream = create_stream(
        cluster, "(id int PRIMARY KEY, a text, b bytea, c jsonb, d text[], e int[], count int)"
    )
    row = {"id": 1, "a": "a", "b": "Yg==", "c": "3", "d": ["d"], "e": [5], "count": 1}
    encoded = PLACEHOLDER.encode()
    update = {"id": 1, "a": PLACEHOLDER, "b": b64encode(encoded).decode(), "c": PLACEHOLDER}
    update |= {"d": [PLACEHOLDER], "e": list(encoded), "count": 2}
    stream.ingest_messages([make_event("c", row), make_event("u", update)], FORMAT)
    assert stream.list_rows() == [(1, "a", b"b", 3, ["d"], [5], 2)]


def test_unavailable_hstore_and_numeric_arrays_keep_the_stored_ones(cluster, create_stream):
    stream = create_stream(
        cluster,
        "(id int PRIMARY KEY, a jsonb, b jsonb, c float8[], d numeric(9,2)[], e numeric[], "
        "changed float8[])",
    )
    codes = PLACEHOLDER.encode()
    row = {"id": 1, "a": "1", "b": "2", "c": [3], "d": [4], "e": [5]}
    update = {
        "id": 1,
        "a": f'{{"{PLACEHOLDER}":"{PLACEHOLDER}"}}',
        "b": {PLACEHOLDER: PLACEHOLDER},
        "c": [float(code) for code in codes],
        "d": [b64encode((100 * code).to_bytes(2)).decode() for code in codes],
        "e": [{"scale": 0, "value": b64encode(code.to_bytes()).decode()} for code in codes],
        "changed": [*codes[:-1], 101.5],
    }
    stream.ingest_messages([make_event("c", row), make_event("u", update)], FORMAT)
    assert stream.list_rows() == [(1, 1, 2, [3], [4], [5], update["changed"])]


def test_unavailable_value_of_an_absent_row_is_a_dead_letter(cluster, create_stream):
    stream = create_stream(cluster, "(id int PRIMARY KEY, body text, count int)")
    stream.ingest_messages(
        [
            *(make_event("c", {"id": key, "body": "long"}) for key in (1, 2)),
            make_event("d", before={"id": 1}),
            make_event("c", {"id": 3, "body": PLACEHOLDER}),
            *(make_event("u", {"id": key, "body": PLACEHOLDER, "count": 7}) for key in (1, 2, 3)),
        ],
        FORMAT,
    )
    assert stream.list_rows() == [(2, "long", 7)]
    letters = stream.list_dead_letters("message_offset, reason ~ 'unavailable'")
    assert letters == [(3, True), (4, True), (6, True)]


@pytest.mark.parametrize(
    ("definition", "expected"),
    [("(id int)", "no primary key"), ("(id int PRIMARY KEY)", "changes key column")],
)
def test_update_never_adds_a_second_row(cluster, create_stream, definition, expected):
    stream = create_stream(cluster, definition)
    stream.ingest_messages(
        [make_event("c", {"id": 1}), make_event("u", {"id": 2}, {"id": 1})], FORMAT
    )
    assert stream.list_rows() == [(1,)]
    assert expected in stream.list_dead_letters()[0][1]


def test_flattened_events_in_the_json_format(cluster, create_stream):
    stream = create_stream(
        cluster,
        "(id int PRIMARY KEY, version int NOT NULL, day date, body text) "
        "WITH (version_column = version)",
    )
    schema = {"fields": [{"field": "day", "name": "io.debezium.time.Date"}]}
    wrapped = {"schema": schema, "payload": {"version": 1, "day": 1, "body": "long"}}
    stream.ingest_messages(
        [
            *((key, wrapped) for key in "123"),
            {"id": 1, "version": 2, "body": PLACEHOLDER, "__deleted": "false"},
            {"id": 2, "version": None, "__deleted": True},
            {"id": 3, "version": 0, "__deleted": "true"},
            ("1", {"data": {"version": 3}}),
            {"id": 1, "day": "01/02/2024"},
        ],
        "--ignore-unknown-columns",
    )
    assert stream.list_rows() == [(1, 2, date(1970, 1, 2), "long")]
    assert stream.list_dead_letters() == [
        (6, 'the table has no column "data", and none for any other member'),
        (7, 'column "day", value "01/02/2024": the day or the month may be first'),
    ]


def test_replayed_deletion_keeps_a_newer_version(cluster, create_stream):
    stream = create_stream(
        cluster, "(id int PRIMARY KEY, version int NOT NULL) WITH (version_column = version)"
    )
    stream.ingest_messages(
        [
            *(make_event("c", {"id": key, "version": 2}) for key in range(1, 5)),
            make_event("d", before={"id": 1, "version": 1}),
            ({"id": 1}, None),
            make_event("d", before={"id": 2, "version": 2}),
            make_event("d", before={"id": 3, "version": 0}),
            make_event("d", before={"id": 4, "version": None}),
        ],
        FORMAT,
    )
    assert stream.list_rows() == [(1, 2)]


def test_deletion_whose_version_is_the_default_has_no_version(cluster, create_stream):
    stream = create_stream(
        cluster,
        "(id int PRIMARY KEY, version numeric(9,1) NOT NULL DEFAULT 1) "
        "WITH (version_column = version)",
    )
    schema = {"fields": [{"field": "after", "fields": [{"field": "version", "default": 2}]}]}
    stream.ingest_messages(
        [
            *(make_event("c", {"id": key, "version": 5}) for key in range(1, 6)),
            make_event("d", before={"id": 1, "version": 1}),
            make_event("d", before={"id": 2, "version": 2}),
            make_event("d", before={"id": 3, "version": "0.0"}),
            {"schema": schema, "payload": make_event("d", before={"id": 4, "version": 1})},
            {"schema": schema, "payload": make_event("d", before={"id": 5, "version": 2})},
        ],
        FORMAT,
    )
    assert stream.list_rows() == [(2, 5), (4, 5)]


def test_unsupported_and_ambiguous_events_become_dead_letters(cluster, create_stream):
    stream = create_stream(
        cluster,
        "(id int PRIMARY KEY, price numeric(9,0), amount numeric, at timestamp, data bytea)",
    )
    cases = [
        (make_event("t"), "a truncation is not applied"),
        ({"id": 1}, 'expected "op"'),
        (make_event("u"), "after: expected a JSON object"),
        ({"schema": {"fields": [1]}, "payload": make_event("c", {"id": 1})}, "Connect schema"),
        (make_event("c", {"id": 1, "price": "1234"}), "--decimal-encoding"),
        (make_event("c", {"id": 1, "amount": "AQ=="}), "scale"),
        (make_event("c", {"id": 1, "amount": {"scale": -(2**31), "value": "AQ=="}}), "amount"),
        (make_event("c", {"id": 1, "at": 10**30}), "out of range"),
        (make_event("c", {"id": 1, "at": 1.5}), "decimal places"),
        (make_event("c", {"id": 1, "data": "\\x00"}), "expected base64"),
    ]
    stream.ingest_messages([message for message, _ in cases], FORMAT)
    assert stream.list_rows() == []
    for (_, reason), (_, expected) in zip(stream.list_dead_letters(), cases, strict=True):
        assert expected in reason


def test_optional_field_with_a_default_is_reported(cluster, create_stream):
    stream = create_stream(cluster, "(id int PRIMARY KEY, note text, city text, state text)")
    fields = [
        {"field": "id", "optional": False},
        {"field": "note", "optional": True, "default": "none"},
        {"field": "city", "optional": True},
        {"field": "state", "optional": False, "default": "new"},
    ]
    process = stream.start_ingest("--format=debezium")
    for key in (1, 2):
        payload = {"op": "c", "after": {"id": key, "note": None, "city": None, "state": "new"}}
        schema = {"fields": [{"field": "after", "fields": fields}]}
        stream.send_messages([{"schema": schema, "payload": payload}])
        stream.wait_for_commit(process)
    assert process.read_output().count("the fields note are optional and have a default") == 1
    assert stream.list_rows() == [(1, None, None, "new"), (2, None, None, "new")]
