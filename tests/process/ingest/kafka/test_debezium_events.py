"""The operations of Debezium's envelope."""

from base64 import b64encode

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
