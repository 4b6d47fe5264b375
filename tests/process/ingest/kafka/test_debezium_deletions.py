"""A deletion applies, or becomes a dead letter, whatever Debezium sends as its version and key."""

import random
from base64 import b64encode
from decimal import Decimal

import pytest

FORMAT = "--format=debezium"
PLACEHOLDER = "__debezium_unavailable_value"


def make_definition(columns=""):
    return f"(id int PRIMARY KEY, version int NOT NULL {columns}) WITH (version_column = version)"


def make_write(key, version, **columns):
    return {"id": key}, {"op": "c", "after": {"id": key, "version": version, **columns}}


def make_deletion(key, version, **columns):
    """Returns the event and its tombstone."""
    event = {"op": "d", "before": {"id": key, "version": version, **columns}}
    return [({"id": key}, event), ({"id": key}, None)]


def test_deletion_is_compared_with_the_present_default(cluster, create_stream):
    stream = create_stream(cluster, make_definition("DEFAULT 2"))
    process = stream.start_ingest(FORMAT)
    for key, (action, version) in enumerate([("SET DEFAULT 1", 1), ("DROP DEFAULT", 2)]):
        stream.run_sql(f"ALTER TABLE $table ALTER version {action}")
        stream.send_messages([make_write(key, 5), *make_deletion(key, version)])
        stream.wait_for_commit(process)
    assert stream.list_rows() == [(1, 5)]
    assert stream.list_dead_letters("message_offset") == [(4,)]


def test_deletion_with_only_a_key_applies_without_the_default(cluster, create_stream):
    stream = create_stream(cluster, make_definition(", note text, count int, is_done bool"))
    stream.ingest_messages(
        [
            *(make_write(key, 5, note="a") for key in (1, 2)),
            *make_deletion(1, 1, note=None, count=0, is_done=False),
            *make_deletion(2, 1, note="b", count=0, is_done=False),
        ],
        FORMAT,
    )
    assert stream.run_sql("SELECT id FROM $table") == [(2,)]
    assert stream.list_dead_letters("message_offset") == [(4,)]


@pytest.mark.parametrize("is_stored", [False, True])
def test_deletion_below_the_version_of_its_row_is_a_dead_letter(cluster, create_stream, is_stored):
    stream = create_stream(cluster, make_definition())
    stream.send_messages([make_write(key, 3) for key in (1, 2)])
    if is_stored:
        stream.ingest_messages([], FORMAT)
    stream.ingest_messages(
        [
            *make_deletion(1, 1),
            *make_deletion(2, 3),
            # No row remains for these, and a tombstone still outranks a write of its version.
            make_write(2, 3),
            *make_deletion(2, 1),
            *make_deletion(3, 1),
        ],
        FORMAT,
    )
    assert stream.list_rows() == [(1, 3)]
    assert stream.list_dead_letters("message_offset, reason ~ 'higher version'") == [(2, True)]


def test_replayed_deletion_and_creation_keep_the_row_across_restarts(cluster, create_stream):
    stream = create_stream(cluster, make_definition())
    events = [make_write(1, 2), *make_deletion(1, 0), make_write(1, 3)]
    stream.ingest_messages([*events, *make_deletion(1, 0)], FORMAT)
    stream.ingest_messages([make_write(1, 2), make_write(1, 3)], FORMAT)
    assert stream.list_rows() == [(1, 3)]
    assert stream.list_dead_letters() == []


@pytest.mark.parametrize("filler", [0, 1, None], ids=["zero", "default", "identity_full"])
def test_table_equals_its_source_after_random_replays(cluster, create_stream, filler):
    generator = random.Random(1)
    stream = create_stream(cluster, make_definition("DEFAULT 1"))
    process = stream.start_ingest(FORMAT)
    rows, last_versions = {}, {}
    for _ in range(3):
        events = []
        for _ in range(3000):
            key = generator.randrange(300)
            if key in rows and generator.random() < 0.4:
                version = rows.pop(key)
                events += make_deletion(key, version if filler is None else filler)
            else:
                rows[key] = last_versions[key] = last_versions.get(key, 0) + 1
                events.append(make_write(key, rows[key]))
        first_index = generator.choice([index for index, event in enumerate(events) if event[1]])
        stream.send_messages(events + events[first_index:])
        stream.wait_for_commit(process)
        assert stream.list_rows() == sorted(rows.items())
    assert filler is None or stream.list_dead_letters() == []


@pytest.mark.parametrize("first_uncommitted_index", range(5))
def test_replay_restores_unavailable_values(cluster, create_stream, first_uncommitted_index):
    stream = create_stream(cluster, make_definition(", notes text, body text"))
    events = [
        make_deletion(1, 0)[0],
        make_write(1, 2, notes="created", body="created"),
        make_write(1, 3, notes=PLACEHOLDER, body="updated"),
        make_write(1, 4, notes=PLACEHOLDER, body=PLACEHOLDER),
        make_write(1, 5, notes=PLACEHOLDER, body=PLACEHOLDER),
    ]
    # The search for the creation takes several reads.
    others = [make_write(2, version, notes="other") for version in range(4500)]
    first_write = make_write(1, 1, notes="deleted", body="deleted")
    stream.ingest_messages(
        [first_write, *events, *events[:first_uncommitted_index], *others], FORMAT
    )
    stream.ingest_messages(events[first_uncommitted_index:], FORMAT)
    assert stream.list_rows() == [(1, 5, "created", "updated"), (2, 4499, "other", None)]
    assert stream.list_dead_letters() == []


def test_unavailable_value_is_not_taken_from_a_deleted_row(cluster, create_stream):
    stream = create_stream(cluster, make_definition(", notes text"))
    stream.ingest_messages([make_write(1, 3, notes="deleted"), *make_deletion(1, 0)], FORMAT)
    stream.ingest_messages([make_write(key, 3, notes=PLACEHOLDER) for key in (1, 2)], FORMAT)
    assert stream.list_rows() == []
    assert stream.list_dead_letters("message_offset") == [(3,), (4,)]


def test_unavailable_values_equal_the_source_after_random_replays(cluster, create_stream):
    generator = random.Random(2)
    stream = create_stream(cluster, make_definition(", notes text"))
    process = stream.start_ingest(FORMAT)
    rows, versions = {}, iter(range(1, 10_000))
    for _ in range(3):
        events = []
        for _ in range(300):
            key, version = generator.randrange(40), next(versions)
            if key in rows and generator.random() < 0.25:
                del rows[key]
                events += make_deletion(key, 0)
            elif key in rows and generator.random() < 0.7:
                rows[key] = (key, version, rows[key][2])
                events.append(make_write(key, version, notes=PLACEHOLDER))
            else:
                rows[key] = (key, version, f"notes {version}")
                events.append(make_write(key, version, notes=rows[key][2]))
        events += events[generator.randrange(100) :]
        for index in range(0, len(events), 170):
            stream.send_messages(events[index : index + 170])
            stream.wait_for_commit(process)
        assert stream.list_rows() == sorted(rows.values())


def delete_key_without_a_schema(cluster, create_stream):
    """Returns a stream whose second process should have left only the price 0.10."""
    stream = create_stream(cluster, "(price numeric(9,2), at timestamp, PRIMARY KEY (price, at))")
    fields = [
        {"field": "price", "name": "connect.data.Decimal", "parameters": {"scale": "1"}},
        {"field": "at", "name": "io.debezium.time.Timestamp"},
    ]

    def make_key(unscaled_price, milliseconds):
        return {"price": b64encode(bytes([unscaled_price])).decode(), "at": milliseconds}

    def make_event(key, payload):
        return key, {
            "schema": {"fields": [{"field": "after", "fields": fields}]},
            "payload": payload,
        }

    # With the table's scale and unit, the second key denotes the first row.
    keys = [make_key(1, 1), make_key(10, 1000), make_key(20, 2000)]
    events = [make_event(key, {"op": "c", "after": key}) for key in keys]
    stream.ingest_messages([*events, make_event(keys[2], {"op": "d"})], FORMAT)
    stream.ingest_messages([(keys[1], None)], FORMAT)
    return stream


def test_key_without_a_schema_has_the_encoding_of_the_values(cluster, create_stream):
    stream = delete_key_without_a_schema(cluster, create_stream)
    assert stream.run_sql("SELECT price FROM $table") == [(Decimal("0.10"),)]
    assert stream.list_dead_letters() == []
