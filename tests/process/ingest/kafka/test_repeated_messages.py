"""A write with the version of a deleted row restores it only if the deletion may be repeated."""

import pytest
from compatibility.test_stored_cluster import create_stopped_cluster

DEFINITION = "(id int PRIMARY KEY, version int NOT NULL) WITH (version_column = version)"
TOMBSTONE = None
FLAG = {"__deleted": True}

# A number is a write of that version. Each history has the version that the key ends with.
HISTORIES = [
    ([6, TOMBSTONE, 6], None),
    ([6, FLAG, 6, 6], None),
    ([5, 6, 5, TOMBSTONE, TOMBSTONE, 5, 6], None),
    ([6, TOMBSTONE, 7], 7),
    ([5, TOMBSTONE, 6, TOMBSTONE, 6], 6),
    ([5, FLAG, 6, FLAG, 6], 6),
    ([TOMBSTONE, 5, 6, TOMBSTONE, 5, 6], 6),
    ([5, TOMBSTONE, 6, {**FLAG, "version": 6}, TOMBSTONE, 6], None),
    ([5, TOMBSTONE, 6, TOMBSTONE, {**FLAG, "version": 6}, 6], None),
]


def make_messages(key, history):
    return [(key, {"version": event} if isinstance(event, int) else event) for event in history]


@pytest.mark.parametrize("make_key", [str, lambda key: {"id": key}], ids=["text", "object"])
@pytest.mark.parametrize("stored_count", [0, 1, 2], ids=["one_batch", "row", "tombstone"])
@pytest.mark.parametrize("mode", ["restore", "skip"])
def test_only_an_ambiguous_write_depends_on_the_setting(
    cluster, create_stream, make_key, stored_count, mode
):
    stream = create_stream(cluster, DEFINITION)
    batches = [[], []]
    for key, (history, _) in enumerate(HISTORIES):
        split_index = [0, len(history) - 2, len(history) - 1][stored_count]
        batches[0] += make_messages(make_key(key), history[:split_index])
        batches[1] += make_messages(make_key(key), history[split_index:])
    for messages in filter(None, batches):
        stream.ingest_messages(messages, f"--ambiguous-writes={mode}")
    assert stream.list_rows() == [
        (key, version)
        for key, (_, version) in enumerate(HISTORIES)
        if version == 7 or (version and mode == "restore")
    ]
    assert stream.list_dead_letters() == []


@pytest.mark.parametrize("is_debezium", [False, True])
def test_deletion_by_sql_or_with_a_version_is_final(cluster, create_stream, is_debezium):
    def make_write(key):
        return {"id": key}, {"op": "c", "after": {"version": 6}} if is_debezium else {"version": 6}

    def make_deletion(key, version=None):
        row = {"version": version}
        return {"id": key}, {"op": "d", "before": row} if is_debezium else {**FLAG, **row}

    stream = create_stream(cluster, DEFINITION)
    flag = "--format=debezium" if is_debezium else "--format=json"
    events = [event for key in range(4) for event in (make_deletion(key), make_write(key))]
    stream.ingest_messages([*events, make_deletion(2, 6)], flag)
    stream.run_sql("DELETE FROM $table WHERE id = 1")
    stream.ingest_messages(events, flag)
    assert stream.list_rows() == [(0, 6), (3, 6)]
    assert stream.list_dead_letters() == []


def test_creation_restores_a_row_that_was_loaded_ahead_of_the_stream(cluster, create_stream):
    stream = create_stream(cluster, DEFINITION)
    stream.run_sql("INSERT INTO $table VALUES (1, 6)")
    stream.ingest_messages(make_messages("1", [5, TOMBSTONE, 6]))
    assert stream.list_rows() == [(1, 6)]


def test_search_follows_keys_through_several_reads(cluster, create_stream):
    stream = create_stream(cluster, DEFINITION)
    others = make_messages("3", range(5000))
    writes = [*make_messages("1", [6]), *make_messages("2", [6])]
    deletions = [("1", TOMBSTONE), ("2", TOMBSTONE)]
    stream.ingest_messages([deletions[0], *others, *writes, *others, *deletions, *others])
    stream.ingest_messages(writes)
    assert stream.list_rows() == [(1, 6), (3, 4999)]


@pytest.mark.slow
def test_replay_keeps_its_row_before_finalization(create_cluster, create_stream):
    cluster = create_stopped_cluster(create_cluster, "0.6.0")
    cluster.start_cluster()
    stream = create_stream(cluster, DEFINITION)
    stream.ingest_messages(make_messages({"id": 1}, [5, TOMBSTONE, 6, TOMBSTONE, 6]))
    assert stream.list_rows() == [(1, 6)]
