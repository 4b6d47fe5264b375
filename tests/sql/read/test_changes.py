"""nyala.read_changes and the functions for consumers."""

from datetime import timedelta

import pytest
from cluster_control import wait_until
from sql.historical_reads import take_timestamp
from sql.statements import execute_statements, try_statement

OPEN_BATCH = "SELECT * FROM nyala.open_change_batch('t', 'sink')"


@pytest.fixture(autouse=True)
def table(session):
    execute_statements(
        session,
        "CREATE TABLE t (id int PRIMARY KEY, note text) WITH (tablets = 2)",
        "INSERT INTO t SELECT i, 'old' FROM generate_series(1, 5) i",
    )


def read_changes(session, since, until=None, arguments=""):
    return try_statement(
        session,
        f"SELECT change, (data).* FROM nyala.read_changes(NULL::t, {since},"
        f" {until or take_timestamp(session)} {arguments}) ORDER BY 2, 1",
    )


def acknowledge_batch(session, until):
    return try_statement(session, f"SELECT nyala.acknowledge_change_batch('t', 'sink', {until})")


def test_returns_the_net_change_of_each_key(session):
    since = take_timestamp(session)
    execute_statements(
        session,
        "UPDATE t SET note = 'between' WHERE id IN (1, 2)",
        "UPDATE t SET note = 'new' WHERE id = 1",
        "DELETE FROM t WHERE id IN (2, 3)",
        "INSERT INTO t VALUES (3, 'again'), (6, NULL), (7, 'transient')",
        "DELETE FROM t WHERE id = 7",
        "UPDATE t SET id = 8 WHERE id = 4",
    )
    until = take_timestamp(session)
    session.execute("DELETE FROM t")
    assert read_changes(session, since, until) == [
        ("upsert", 1, "new"),
        ("delete", 2, "old"),
        ("upsert", 3, "again"),
        ("delete", 4, "old"),
        ("upsert", 6, None),
        ("upsert", 8, "old"),
    ]
    assert read_changes(session, until, until) == []
    assert read_changes(session, 0, since) == [("upsert", key, "old") for key in range(1, 6)]


def test_a_table_without_a_primary_key_reports_replaced_rows(session):
    session.execute("ALTER TABLE t DROP CONSTRAINT t_pkey")
    since = take_timestamp(session)
    session.execute("UPDATE t SET note = 'new' WHERE id = 1")
    assert read_changes(session, since) == [("replaced", 1, "old"), ("upsert", 1, "new")]


def test_rows_have_the_current_columns(session):
    since = take_timestamp(session)
    execute_statements(
        session,
        "DELETE FROM t WHERE id = 1",
        "ALTER TABLE t DROP note",
        "ALTER TABLE t ADD tags jsonb DEFAULT '[1]'",
        "UPDATE t SET tags = '[2]' WHERE id = 2",
    )
    assert read_changes(session, since) == [("delete", 1, [1]), ("upsert", 2, [2])]
    assert read_changes(session, since, arguments=", '{id}'") == [
        ("delete", 1, None),
        ("upsert", 2, None),
    ]
    assert len(read_changes(session, since, arguments=", '{}'")) == 2


@pytest.mark.parametrize("statement", ["TRUNCATE t", "ALTER TABLE t ALTER id TYPE bigint"])
def test_replaced_tablets_fail_the_scan(session, statement):
    since = take_timestamp(session)
    session.execute(statement)
    assert read_changes(session, since) == "72000"


@pytest.mark.parametrize(
    "statements",
    [
        ["ALTER TABLE t DROP note", "ALTER TABLE t ADD note text"],
        ["ALTER TYPE mood RENAME VALUE 'calm' TO 'idle'"],
        ["ALTER TABLE t RENAME TO former", "ALTER TABLE u RENAME TO t"],
    ],
)
def test_ddl_that_changes_values_without_a_write_fails_the_scan(session, statements):
    execute_statements(
        session,
        "CREATE TYPE mood AS ENUM ('calm')",
        "ALTER TABLE t ADD mood mood DEFAULT 'calm'",
        "CREATE TABLE u (id int PRIMARY KEY)",
    )
    since = take_timestamp(session)
    assert read_changes(session, since) == []
    execute_statements(session, *statements)
    assert read_changes(session, since) == "72000"
    assert read_changes(session, take_timestamp(session)) == []


def test_uncommitted_changes_are_excluded(session):
    since = take_timestamp(session)
    session.execute("BEGIN; DELETE FROM t")
    assert read_changes(session, since) == []
    session.execute("ROLLBACK; BEGIN; ALTER TABLE t ADD extra int")
    assert read_changes(session, 0, since) == "0A000"


def test_an_added_range_is_included_and_a_dropped_one_fails_the_scan(session):
    execute_statements(
        session,
        "DROP TABLE t",
        "CREATE TABLE t (id int PRIMARY KEY) WITH (range_column = id, ranges = '{{0,10}}')",
        "INSERT INTO t VALUES (1)",
    )
    since = take_timestamp(session)
    session.execute("SELECT nyala.add_range_partition('t', 10, 20)")
    session.execute("INSERT INTO t VALUES (11)")
    assert read_changes(session, since) == [("upsert", 11)]
    session.execute("SELECT nyala.drop_range_partition('t', 0, 10)")
    assert read_changes(session, since) == "72000"
    session.execute("SELECT nyala.drop_range_partition('t', 10, 20)")
    assert read_changes(session, since) == "72000"


def test_invalid_arguments_are_rejected(session):
    session.execute("CREATE VIEW v AS TABLE t; SELECT nyala.create_consumer('t', 'sink')")
    latest = take_timestamp(session)
    expected_errors = {
        "read_changes(1, 0, 1)": "42804",
        "read_changes(NULL::v, 0, 1)": "42809",
        "read_changes(NULL::t, NULL, 1)": "22023",
        "read_changes(NULL::t, -1, 1)": "22023",
        f"read_changes(NULL::t, 1, {latest})": "72000",
        f"read_changes(NULL::t, {latest}, {latest - 1})": "22023",
        f"read_changes(NULL::t, 0, {2**63 - 1})": "22023",
        f"read_changes(NULL::t, 0, {latest}, '{{absent}}')": "42703",
        f"read_changes(NULL::t, 0, {latest}, '{{NULL}}')": "22004",
        "create_consumer('v', 'other')": "42809",
        "create_consumer('t', '')": "22023",
        "create_consumer('t', 'other', '31 days')": "22023",
        "create_consumer('t', 'other', '-1 hour')": "22023",
        "create_consumer('t', 'other', 'infinity')": "22023",
        "create_consumer('t', 'sink')": "42710",
        "open_change_batch('t', 'other')": "42704",
        "drop_consumer('t', 'other')": "42704",
        f"acknowledge_change_batch('t', 'sink', {latest})": "22023",
    }
    assert expected_errors == {
        call: try_statement(session, f"SELECT nyala.{call}") for call in expected_errors
    }


def test_a_batch_is_repeated_until_it_is_acknowledged(session):
    session.execute("SELECT nyala.create_consumer('t', 'sink')")
    [(since, until)] = try_statement(session, OPEN_BATCH)
    session.execute("DELETE FROM t WHERE id = 1")
    assert try_statement(session, OPEN_BATCH) == [(0, until)]
    assert len(read_changes(session, since, until)) == 5
    assert acknowledge_batch(session, until) == acknowledge_batch(session, until) == [("",)]
    list_consumers = "SELECT * FROM nyala.list_consumers('t')"
    assert try_statement(session, list_consumers) == [("sink", until, timedelta(days=1))]
    assert read_changes(session, *try_statement(session, OPEN_BATCH)[0]) == [("delete", 1, "old")]
    session.execute("SELECT nyala.drop_consumer('t', 'sink')")
    assert try_statement(session, list_consumers) == []


def test_a_transaction_that_writes_cannot_acknowledge(session):
    session.execute("SELECT nyala.create_consumer('t', 'sink')")
    [(_, until)] = try_statement(session, OPEN_BATCH)
    session.execute("BEGIN; INSERT INTO t VALUES (9)")
    assert acknowledge_batch(session, until) == "25001"
    session.execute("ROLLBACK")
    assert try_statement(session, OPEN_BATCH) == [(0, until)]


@pytest.mark.parametrize(
    "statement",
    [
        "CREATE TABLE copy AS {query}",
        "CREATE TEMPORARY TABLE copy AS {query}",
        "CREATE MATERIALIZED VIEW copy AS {query}",
        "CREATE MATERIALIZED VIEW copy AS {query} WITH NO DATA; COMMIT;"
        " REFRESH MATERIALIZED VIEW copy",
        "DO $$ BEGIN CREATE TABLE copy AS {query}; END $$",
        "INSERT INTO t {query}",
    ],
)
def test_a_statement_that_writes_cannot_acknowledge(session, statement):
    session.execute("SELECT nyala.create_consumer('t', 'sink')")
    [(_, until)] = try_statement(session, OPEN_BATCH)
    query = f"SELECT 9 AS id FROM nyala.acknowledge_change_batch('t', 'sink', {until})"
    assert try_statement(session, statement.format(query=query)) == "25001"
    assert try_statement(session, OPEN_BATCH) == [(0, until)]


def test_a_consumer_retains_its_position_until_it_advances(session):
    session.execute("SELECT nyala.create_consumer('t', 'sink')")
    [(_, position)] = try_statement(session, OPEN_BATCH)
    acknowledge_batch(session, position)
    session.execute("UPDATE t SET note = 'new' WHERE id = 1")
    [(_, until)] = try_statement(session, OPEN_BATCH)
    session.execute("UPDATE t SET note = 'later'")
    unleased = take_timestamp(session)
    session.execute("ALTER TABLE t SET (history_window = '1s')")

    def is_discarded(timestamp):
        session.execute("UPDATE t SET note = 'later' WHERE id IN (1, 2, 3, 4, 5)")
        return read_changes(session, timestamp, timestamp) == "72000"

    wait_until(lambda: is_discarded(unleased))
    assert read_changes(session, position, until) == [("upsert", 1, "new")]
    acknowledge_batch(session, until)
    wait_until(lambda: is_discarded(position))


def test_a_consumer_that_falls_behind_gets_an_error(session):
    session.execute("SELECT nyala.create_consumer('t', 'sink', '1 second')")
    [(_, position)] = try_statement(session, OPEN_BATCH)
    acknowledge_batch(session, position)
    [batch] = try_statement(session, OPEN_BATCH)
    session.execute("ALTER TABLE t SET (history_window = '1s')")
    wait_until(lambda: read_changes(session, *batch) == "72000")
    assert try_statement(session, OPEN_BATCH) == [batch]
