"""The JSON format, bad messages, and changes of the table."""

import random

import pytest

TRUCKS = "(id bigint PRIMARY KEY, status text, speed integer DEFAULT 7)"


def test_upserts_partial_updates_and_deletions_apply_in_order(cluster, create_stream):
    stream = create_stream(cluster, TRUCKS)
    messages = [
        *({"id": key, "status": "new"} for key in range(1, 8)),
        {"id": 1, "speed": 50},
        {"ID": 2, "Status": None},
        {"id": 3, "__deleted": True, "speed": "ignored"},
        ("4", None),
        ({"id": 5}, None),
        {"id": 5, "speed": 1, "__deleted": "false"},
        ('"6"', {"status": "by key"}),
        ("not a key", {"id": 7}),
        ("99", None),
    ]
    report = stream.ingest_messages(messages)
    assert stream.list_rows() == [
        (1, "new", 50),
        (2, None, 7),
        (5, None, 1),
        (6, "by key", 7),
        (7, "new", 7),
    ]
    assert report.items() >= {"events": len(messages), "dead_letters": 0, "lag_messages": 0}.items()


def test_highest_version_wins_and_late_upsert_does_not_restore_a_row(cluster, create_stream):
    stream = create_stream(
        cluster, "(id int PRIMARY KEY, version int NOT NULL) WITH (version_column = version)"
    )
    events = [(1, 5, False), (1, 4, False), (1, 3, True), (2, 9, True), (2, 8, False)]
    stream.ingest_messages(
        [dict(zip(("id", "version", "__deleted"), event, strict=True)) for event in events]
    )
    assert stream.list_rows() == [(1, 5)]
    assert stream.list_dead_letters() == []


def test_replayed_tombstone_and_upsert_keep_the_row(cluster, create_stream):
    stream = create_stream(
        cluster, "(id int PRIMARY KEY, version int NOT NULL) WITH (version_column = version)"
    )
    replayed_messages = [({"id": 1}, None), ({"id": 1}, {"version": 6})]
    late_messages = [("2", {"version": 5}), ("2", None), ("2", {"version": 4})]
    stream.ingest_messages([("1", {"version": 5}), *replayed_messages * 2, *late_messages])
    assert stream.list_rows() == [(1, 6)]
    assert stream.list_dead_letters() == []


def test_tombstone_with_a_text_key_lets_no_late_copy_restore_a_row(cluster, create_stream):
    stream = create_stream(
        cluster, "(id int PRIMARY KEY, version int NOT NULL) WITH (version_column = version)"
    )
    stream.run_sql("INSERT INTO $table VALUES (3, 6); DELETE FROM $table")
    writes = [(key, {"version": 6}) for key in "123"]
    deletions = [("1", None), ("2", {"version": 6, "__deleted": True})]
    stream.ingest_messages([*writes[:2], *deletions, *writes])
    assert stream.list_rows() == []
    assert stream.list_dead_letters() == []


def test_number_that_a_numeric_would_round_is_a_dead_letter(cluster, create_stream):
    stream = create_stream(
        cluster, "(id int PRIMARY KEY, price numeric(50, 2), rates numeric(6, 2)[])"
    )
    stream.ingest_messages(
        [
            {"id": 1, "price": 1.005},
            {"id": 2, "rates": [1, 1.005]},
            {"id": 3, "price": "1.500", "rates": [1.25, None]},
        ]
    )
    assert stream.run_sql("SELECT id, price::text, rates::text FROM $table") == [
        (3, "1.50", "{1.25,NULL}")
    ]
    assert stream.list_dead_letters("reason ~ 'decimal places'") == [(True,), (True,)]


def test_bad_messages_become_dead_letters(cluster, create_stream):
    stream = create_stream(cluster, "(id text PRIMARY KEY, count smallint NOT NULL, note text)")
    cases = [
        (None, b"", "expected a JSON object"),
        (None, b"[1]", "expected a JSON object"),
        (b"\xff\0", b"\0\xff", "expected a JSON object"),
        (None, b'{"id": "a", "count": 1', "expected a JSON object"),
        (None, b'{"id": "a", "count": 1}{"id": "b"}', "expected a JSON object"),
        (None, b'{"id": "a", "count": 1,}', "expected a JSON object"),
        (None, b'{"id": "a", "count": 1 2}', "expected a JSON object"),
        (None, b'{"id": 1x, "count": 1}', "expected a JSON object"),
        (None, b'{"id": "\\ud800", "count": 1}', "expected a JSON object"),
        (None, b'{"id": "a", "count": 1, "note": [1,,]}', 'column "note"'),
        (None, b'{"id": "a\\u0000", "count": 1}', 'column "id"'),
        (None, b'{"id": "a", "count": 40000}', "out of range for smallint"),
        (None, b'{"id": "a", "count": 1.5}', "decimal places"),
        (None, b'{"id": "a", "count": null}', "must not be NULL"),
        (None, b'{"id": "a", "count": 1, "count": 2}', "occurs twice"),
        (None, b'{"id": "a", "count": 1, "color": 2}', 'no column "color"'),
        (None, b'{"id": "a", "__deleted": 1}', "true or false"),
        (None, b'{"id": "a"}', 'lacks its NOT NULL column "count"'),
        (None, b'{"count": 1}', 'key column "id" is missing'),
        (None, None, 'key column "id" is missing'),
        (b"\xff", None, "message's key"),
        (b"k" * 20_000, b'{"count": 1}', "the key has 20002 bytes"),
    ]
    messages = []
    for index, (key, value, _) in enumerate(cases):
        messages += [(key, value), {"id": f"{index:02}", "count": index}]
    report = stream.ingest_messages(messages)
    assert stream.list_rows() == [(f"{index:02}", index, None) for index in range(len(cases))]
    letters = stream.list_dead_letters("message_offset, message_key, message_value, reason")
    assert [letter[:3] for letter in letters] == [
        (2 * index, key, value) for index, (key, value, _) in enumerate(cases)
    ]
    for letter, case in zip(letters, cases, strict=True):
        assert case[2] in letter[3]
    assert report["dead_letters"] == len(cases)


def test_partial_update_is_a_dead_letter_exactly_if_its_row_is_absent(cluster, create_stream):
    stream = create_stream(cluster, "(id int PRIMARY KEY, required int NOT NULL, optional int)")
    generator = random.Random(1)
    rows, messages, expected_offsets = {}, [], []
    for offset in range(30_000):
        key = generator.randrange(500)
        column = generator.choice(["required", "optional", "__deleted"])
        messages.append({"id": key, column: column == "__deleted" or offset})
        if column == "__deleted":
            rows.pop(key, None)
        elif column == "required" or key in rows:
            rows.setdefault(key, {"required": None, "optional": None})[column] = offset
        else:
            expected_offsets.append((offset,))
    # The interval gives a full batch, whose parts are decoded in parallel.
    stream.ingest_messages(messages, "--commit-interval=1")
    assert stream.list_rows() == sorted((key, *row.values()) for key, row in rows.items())
    assert stream.list_dead_letters("message_offset") == expected_offsets


@pytest.mark.slow
def test_oversized_value_and_row_become_dead_letters(cluster, create_stream):
    stream = create_stream(cluster, "(id int PRIMARY KEY, a text, b text, c text)")
    size_bytes = 11 << 20
    stream.ingest_messages([{"id": 1, name: "x" * size_bytes} for name in "ab"])
    sizes = [20_000, size_bytes, 17 << 20]
    stream.ingest_messages([{"id": 1, "c": "x" * size} for size in sizes])
    assert stream.run_sql("SELECT length(b), length(c) FROM $table") == [(size_bytes, 20_000)]
    letters = stream.list_dead_letters("message_offset, length(message_value)")
    assert letters == [(3, 8 << 20), (4, 8 << 20)]
    stream.run_sql("DROP TABLE $table")


def test_table_without_primary_key_takes_only_complete_inserts(cluster, create_stream):
    stream = create_stream(cluster, "(id int NOT NULL, note text)")
    stream.ingest_messages([{"id": 1}, ("1", None), {"note": "a"}, {"id": 1}])
    assert stream.list_rows() == [(1, None), (1, None)]
    assert stream.list_dead_letters("message_offset") == [(1,), (2,)]


def test_running_process_follows_changes_of_the_table(cluster, create_stream):
    stream = create_stream(cluster, "(id int PRIMARY KEY, old int)")
    stream.run_sql("CREATE TYPE $table_color AS ENUM ('red')")
    process = stream.start_ingest()
    for statement, message, expected_rows in [
        ("SELECT", {"id": 1, "old": 1}, [(1, 1)]),
        ("ALTER TABLE $table ADD color $table_color", {"id": 1, "color": "red"}, [(1, 1, "red")]),
        ("ALTER TYPE $table_color ADD VALUE 'tan'", {"id": 1, "color": "tan"}, [(1, 1, "tan")]),
        ("TRUNCATE $table", {"id": 2, "old": 2}, [(2, 2, None)]),
        ("ALTER TABLE $table ALTER old TYPE text", {"id": 2, "old": 3}, [(2, "3", None)]),
        (
            "ALTER TABLE $table RENAME old TO kept; ALTER TABLE $table ADD old text",
            {"id": 2, "old": 4},
            [(2, "3", None, "4")],
        ),
        ("ALTER TABLE $table DROP old", {"id": 3, "old": 5}, [(2, "3", None)]),
    ]:
        stream.run_sql(statement)
        stream.send_messages([message])
        stream.wait_for_commit(process)
        assert stream.list_rows() == expected_rows, statement
    assert stream.list_dead_letters("message_offset") == [(6,)]
    stream.run_sql("DROP TABLE $table")
    stream.send_messages([{"id": 4}])
    assert stream.name in process.wait_for_failure()


def test_running_process_follows_range_partitions(cluster, create_stream):
    stream = create_stream(cluster, "(id int PRIMARY KEY) PARTITION BY RANGE (id)")
    process = stream.start_ingest()
    for statement, keys in [
        ("CREATE TABLE $table_0 PARTITION OF $table FOR VALUES FROM (0) TO (10)", [1, 11]),
        ("CREATE TABLE $table_1 PARTITION OF $table FOR VALUES FROM (10) TO (20)", [2, 12]),
        ("DROP TABLE $table_0", [3, 13]),
    ]:
        stream.run_sql(statement)
        stream.send_messages([{"id": key} for key in keys])
        stream.wait_for_commit(process)
    assert stream.list_rows() == [(12,), (13,)]
    assert stream.list_dead_letters("message_offset") == [(1,), (4,)]


def test_flags_ignore_sql_rules_and_unknown_columns(cluster, create_stream):
    stream = create_stream(cluster, "(id int PRIMARY KEY CHECK (id > 0))")
    assert "--ignore-sql-rules" in stream.start_ingest().wait_for_failure()
    process = stream.start_ingest("--ignore-sql-rules", "--ignore-unknown-columns")
    for key, statement in enumerate(["SELECT", "ALTER TABLE $table ADD extra int"]):
        stream.run_sql(statement)
        stream.send_messages([{"id": key, "extra": 5}])
        stream.wait_for_commit(process)
    assert stream.list_rows() == [(0, None), (1, 5)]


def test_table_with_ranges_and_without_a_key_takes_every_object(cluster, create_stream):
    stream = create_stream(cluster, "(day int NOT NULL, kind text) PARTITION BY RANGE (day)")
    stream.run_sql("SELECT nyala.add_range_partition('$table', 0, 9)")
    stream.ingest_messages([{"day": day, "kind": "a"} for day in (1, 1, 9)])
    assert stream.list_rows() == [(1, "a"), (1, "a")]
    assert stream.list_dead_letters("message_offset") == [(2,)]


def test_message_key_is_no_value_of_a_table_without_a_key(cluster, create_stream):
    stream = create_stream(cluster, "(day int NOT NULL, kind text) PARTITION BY RANGE (day)")
    stream.run_sql("SELECT nyala.add_range_partition('$table', 0, 9)")
    stream.ingest_messages([(b"7", {"kind": "a"}), (b"7", {"day": 1, "kind": "b"})])
    assert stream.list_rows() == [(1, "b")]
    assert stream.list_dead_letters("message_offset") == [(0,)]
