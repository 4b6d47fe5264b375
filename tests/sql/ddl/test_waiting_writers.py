"""A migration that locks a table commits beside its writers, which wait as in PostgreSQL."""

import threading
from concurrent.futures import wait
from contextlib import contextmanager
from itertools import count

import pytest
from cluster_control import wait_until
from sql.paused_statement import PAUSE as LOCK_WAIT
from sql.statements import execute_statements, try_statement

PAUSE = "SELECT pg_sleep(0.2)"
# A reservation lapses if its gateway gets no CPU time for 0.7 s, and the commit then gives 40001.
MAX_ATTEMPT_COUNT = 3
RENAME_AND_OTHER_DDL = (
    f"ALTER TABLE t RENAME value TO old; ALTER TABLE other ADD note text; {PAUSE}"
)


@pytest.fixture
def owner(gateway_pair):
    gateway_pair.owner.execute("""
        CREATE TABLE t (id int PRIMARY KEY, value int) WITH (tablets = 2);
        CREATE TABLE other (LIKE t INCLUDING ALL) WITH (tablets = 1);
        CREATE VIEW v AS TABLE t;
        CREATE TABLE p (id int PRIMARY KEY, value int) PARTITION BY RANGE (id) WITH (tablets = 1);
        CREATE TABLE low PARTITION OF p FOR VALUES FROM (MINVALUE) TO (0);
        CREATE TABLE high PARTITION OF p FOR VALUES FROM (0) TO (MAXVALUE)
    """)
    return gateway_pair.owner


@contextmanager
def run_writer(gateway_pair, write_row):
    """Yields the outcomes of write_row, which gets ascending IDs from 1."""
    outcomes = []
    is_done = threading.Event()

    def write_rows():
        for row_id in count(1):
            outcomes.append(write_row(row_id))
            if is_done.is_set():
                return

    writes = gateway_pair.start_call(write_rows)
    try:
        wait_until(lambda: outcomes or writes.done())
        yield outcomes
    finally:
        is_done.set()
        writes.result()


def commit_migration(session, statements):
    """Returns the outcome of the last attempt's COMMIT."""
    for _ in range(MAX_ATTEMPT_COUNT):
        session.execute(f"BEGIN; {statements}")
        outcome = try_statement(session, "COMMIT")
        if outcome != "40001":
            break
    return outcome


@pytest.mark.parametrize(
    ("written_name", "statements"),
    [
        ("t", "TRUNCATE t"),
        ("p", "TRUNCATE high"),
        ("p", f"TRUNCATE low; {PAUSE}; TRUNCATE high"),
        ("t", f"DROP TABLE t CASCADE; {PAUSE}; CREATE TABLE t (LIKE other INCLUDING ALL)"),
        ("t", f"ALTER TABLE t RENAME TO old; {PAUSE}; ALTER TABLE other RENAME TO t"),
        ("t", "ALTER TABLE t RENAME TO old; CREATE VIEW t AS TABLE old"),
        ("t", f"ALTER TABLE t RENAME value TO old; {PAUSE}; ALTER TABLE t ADD value int"),
        ("t", "ALTER TABLE t DROP value CASCADE, ADD value int"),
        ("t", f"{RENAME_AND_OTHER_DDL}; ALTER TABLE t ADD value int"),
        ("t", f"{RENAME_AND_OTHER_DDL}; TRUNCATE t"),
        ("v", "CREATE OR REPLACE VIEW v AS TABLE other"),
        ("v", f"DROP VIEW v; {PAUSE}; CREATE VIEW v AS TABLE other"),
        ("t", "ALTER TABLE t ADD IF NOT EXISTS value int; INSERT INTO other TABLE t"),
        ("t", "ALTER TABLE t ALTER value SET DEFAULT 1; UPDATE t SET value = id; TABLE t"),
        (
            "t",
            "ALTER TABLE t ADD IF NOT EXISTS value int;"
            f"CREATE TEMPORARY TABLE saved ON COMMIT DROP AS TABLE t; {PAUSE};"
            "TRUNCATE t; INSERT INTO t TABLE saved",
        ),
    ],
)
def test_migration_commits_beside_writer(gateway_pair, owner, written_name, statements):
    writer = gateway_pair.open_session(1)

    def insert_row(row_id):
        return try_statement(writer, f"INSERT INTO {written_name} VALUES ({row_id}, 0)")

    with run_writer(gateway_pair, insert_row) as outcomes:
        assert commit_migration(owner, f"{statements}; {PAUSE}") == "COMMIT"
    assert set(outcomes) <= {"INSERT 0 1", "40001"}


@pytest.mark.parametrize("statement", ["TRUNCATE p", "TRUNCATE high"])
def test_native_writes_succeed_beside_truncations(gateway_pair, owner, statement):
    table = gateway_pair.open_table("p")
    with run_writer(gateway_pair, lambda row_id: table.insert({"id": [row_id]})):
        # The commits fall on both sides of the timeout of a write's first attempt.
        for duration_ms in range(200, 300, 10):
            statements = f"{statement}; SELECT pg_sleep({duration_ms / 1000})"
            assert commit_migration(owner, statements) == "COMMIT"


@contextmanager
def hold_truncation(gateway_pair, is_empty):
    """Keeps a transaction that has truncated t from being idle, and commits it at the end.

    Yields the list of the earlier rows, which a successful commit clears.
    """
    old_rows = [] if is_empty else [(0, 0)]
    if old_rows:
        gateway_pair.owner.execute("INSERT INTO t VALUES (0, 0)")
    gateway_pair.owner.execute("BEGIN; TRUNCATE t")
    with run_writer(gateway_pair, lambda _: gateway_pair.owner.execute(PAUSE)):
        yield old_rows
    outcome = try_statement(gateway_pair.owner, "COMMIT")
    assert outcome in ["COMMIT", "40001"]
    if outcome == "COMMIT":
        old_rows.clear()


WRITES = [
    "INSERT INTO t VALUES (1, 1)",
    "INSERT INTO t VALUES (1, 1); INSERT INTO other VALUES (1, 1)",
]


@pytest.mark.parametrize("is_empty", [False, True])
@pytest.mark.parametrize("statement", WRITES)
def test_write_waits_longer_than_the_commit_timeout(gateway_pair, owner, statement, is_empty):
    writer = gateway_pair.open_session(1)
    execute_statements(writer, "TABLE t", "SET nyala.commit_timeout = '3s'")
    with hold_truncation(gateway_pair, is_empty) as old_rows:
        write = gateway_pair.start_statement(writer, statement)
        gateway_pair.open_session(0).execute("SELECT pg_sleep(5)")
    assert write.result() == "INSERT 0 1"
    assert try_statement(owner, "TABLE t ORDER BY id") == [*old_rows, (1, 1)]


def test_wait_for_a_rewrite_leaves_time_for_retries(gateway_pair, owner):
    writer = gateway_pair.open_session(1)
    execute_statements(owner, "DROP VIEW v", "INSERT INTO t VALUES (1, 0)")
    execute_statements(writer, "TABLE t", "SET nyala.commit_timeout = '4s'")
    owner.execute("BEGIN; ALTER TABLE t ALTER value TYPE bigint")
    write = gateway_pair.start_statement(writer, "UPDATE t SET value = value + 1 WHERE id = 1")
    owner.execute("SELECT pg_sleep(5)")
    # The writer's retries fail until its gateway has applied the rewrite.
    with gateway_pair.pause_replay():
        commit = gateway_pair.start_statement(owner, "COMMIT")
        wait([write], timeout=0.7)
    assert commit.result() in ["COMMIT", "40001"]
    assert write.result() == "UPDATE 1"
    assert try_statement(owner, "TABLE t") == [(1, 1)]


@pytest.mark.parametrize("is_empty", [False, True])
@pytest.mark.parametrize("statement", WRITES)
@pytest.mark.parametrize(
    ("setting", "sqlstate"), [("lock_timeout", "55P03"), ("statement_timeout", "57014")]
)
def test_write_that_stops_waiting_has_no_effect(
    gateway_pair, owner, statement, setting, sqlstate, is_empty
):
    writer = gateway_pair.open_session(1)
    execute_statements(writer, "TABLE t", f"SET {setting} = '1s'")
    with hold_truncation(gateway_pair, is_empty) as old_rows:
        outcome = try_statement(writer, statement)
    # The write passes a reservation that has lapsed.
    expected_rows = {sqlstate: [], "INSERT 0 1": [(1, 1)]}[outcome]
    assert try_statement(owner, "TABLE t ORDER BY id") == old_rows + expected_rows


@pytest.mark.parametrize(
    "statements",
    [
        "ALTER TABLE t ADD note text DEFAULT 'none'",
        "CREATE OR REPLACE VIEW v AS SELECT * FROM t WHERE id > 0",
        "DROP VIEW v; CREATE VIEW v AS TABLE t",
        "DROP VIEW v; CREATE TABLE unrelated (id int)",
        "TRUNCATE low",
        "DROP TABLE low",
    ],
)
def test_writers_do_not_wait_for_unrelated_locks(gateway_pair, owner, statements):
    writer = gateway_pair.open_session(1)
    writer.execute("SET lock_timeout = '2s'")
    owner.execute(f"BEGIN; {statements}")
    with run_writer(gateway_pair, lambda _: owner.execute(PAUSE)):
        outcomes = [try_statement(writer, f"INSERT INTO {name} VALUES (1, 1)") for name in "tp"]
    assert outcomes == ["INSERT 0 1"] * 2
    assert try_statement(owner, "COMMIT") == "COMMIT"


def test_switched_view_does_not_deadlock_with_a_local_writer(gateway_pair, owner):
    owner.execute("BEGIN; CREATE OR REPLACE VIEW v AS TABLE other; TABLE t")
    write = gateway_pair.start_statement(
        gateway_pair.open_session(0), "INSERT INTO t VALUES (1, 1)"
    )
    owner.execute("TRUNCATE t")
    outcome = try_statement(owner, "COMMIT")
    assert write.result() == "INSERT 0 1"
    assert outcome in ["COMMIT", "40001"]
    assert try_statement(owner, "TABLE t") == [(1, 1)]


@pytest.mark.parametrize("gateway_index", [0, 1])
@pytest.mark.parametrize(
    "view_change", ["DROP VIEW v; DROP TABLE other", "CREATE OR REPLACE VIEW v AS TABLE t"]
)
def test_drop_commits_after_a_write_that_follows_its_view(
    gateway_pair, owner, view_change, gateway_index
):
    writer = gateway_pair.open_session(gateway_index)
    owner.execute(f"BEGIN; {view_change}")
    assert try_statement(writer, "INSERT INTO t VALUES (1, 1)") == "INSERT 0 1"
    owner.execute("DROP TABLE t CASCADE")
    assert try_statement(owner, "COMMIT") == "COMMIT"


@pytest.mark.parametrize("kind", ["TABLE", "MATERIALIZED VIEW"])
def test_view_is_replaced_by_a_query_result_beside_a_local_writer(gateway_pair, owner, kind):
    writer = gateway_pair.open_session(0)
    for row_id in range(MAX_ATTEMPT_COUNT):
        owner.execute("BEGIN; DROP VIEW v")
        write = gateway_pair.start_statement(writer, f"INSERT INTO t VALUES ({row_id}, 0)")
        owner.execute(f"CREATE {kind} v AS SELECT 1 AS id FROM pg_sleep(0.3)")
        outcome = try_statement(owner, "COMMIT")
        assert write.result() == "INSERT 0 1"
        if outcome != "40001":
            break
    assert outcome == "COMMIT"


def test_rolled_back_truncation_releases_its_table(gateway_pair, owner):
    owner.execute("INSERT INTO t VALUES (0, 0); INSERT INTO other VALUES (0, 0)")
    execute_statements(owner, "BEGIN; TRUNCATE other; SAVEPOINT s; TRUNCATE t", "ROLLBACK TO s")
    writer = gateway_pair.open_session(0)
    writer.execute("SET lock_timeout = '10s'")
    with run_writer(gateway_pair, lambda _: owner.execute(PAUSE)):
        outcome = try_statement(writer, "INSERT INTO t VALUES (1, 1)")
    assert (outcome, try_statement(owner, "COMMIT")) == ("INSERT 0 1", "COMMIT")


@pytest.mark.parametrize(
    "statement",
    [
        f"DO $$BEGIN TRUNCATE t; PERFORM {LOCK_WAIT}; INSERT INTO t VALUES (0, 0); END$$",
        f"ALTER TABLE t ALTER value TYPE bigint USING ({LOCK_WAIT})::int",
    ],
)
def test_retry_does_not_deadlock_with_a_local_writer(gateway_pair, owner, statement):
    execute_statements(
        owner, "DROP VIEW v", "INSERT INTO t VALUES (0, 0)", "SET test.lock_id = '1'"
    )
    observer, writer = gateway_pair.open_session(0), gateway_pair.open_session(0)

    def wait_until_blocked(session):
        query = f"SELECT FROM unnest(pg_blocking_pids({session.info.backend_pid}))"
        wait_until(lambda: observer.execute(query).fetchall())

    observer.execute("SELECT pg_advisory_lock(1)")
    migration = gateway_pair.start_statement(owner, statement)
    wait_until_blocked(owner)
    write = gateway_pair.start_statement(writer, "INSERT INTO t VALUES (1, 1)")
    wait_until_blocked(writer)
    # This fails the first attempt, which is idle.
    creation = gateway_pair.start_statement(gateway_pair.open_session(1), "CREATE VIEW w AS SELECT")
    is_replay_blocked = "SELECT FROM pg_locks WHERE locktype = 'object' AND NOT granted"
    wait_until(lambda: creation.done() or observer.execute(is_replay_blocked).fetchall())
    observer.execute("SELECT pg_advisory_unlock(1)")
    assert (creation.result(), write.result()) == ("CREATE VIEW", "INSERT 0 1")
    assert migration.result() in ["DO", "ALTER TABLE", "40001"]


def test_reloads_that_write_each_other_do_not_deadlock(gateway_pair, owner):
    owner.execute("INSERT INTO t VALUES (0, 0); INSERT INTO other VALUES (0, 0)")
    sessions = [owner, gateway_pair.open_session(1)]
    for session, name in zip(sessions, ["t", "other"], strict=True):
        session.execute(f"BEGIN; TRUNCATE {name}")
    # The younger one commits first.
    outcomes = [
        gateway_pair.start_statement(session, f"INSERT INTO {name} VALUES (1, 1); COMMIT")
        for session, name in zip(reversed(sessions), ["t", "other"], strict=True)
    ]
    assert sorted(outcome.result() for outcome in outcomes) == ["40001", "INSERT 0 1"]


@pytest.mark.parametrize(
    ("name", "statements"),
    [
        ("t", "ALTER TABLE t DROP value CASCADE, ADD value bigint"),
        ("t", "ALTER TABLE t RENAME value TO old; ALTER TABLE t ADD value bigint"),
        ("t", "ALTER TABLE t RENAME TO old; ALTER TABLE other RENAME TO t"),
        ("t", "DROP TABLE t CASCADE; CREATE TABLE t (id int, value int)"),
        ("v", "CREATE OR REPLACE VIEW v AS TABLE other"),
        ("high", "DROP TABLE high; CREATE TABLE high (id int, value int)"),
    ],
)
def test_waiting_write_reaches_the_replacement(gateway_pair, owner, name, statements):
    writer = gateway_pair.open_session(1)
    owner.execute(f"BEGIN; {statements}")
    write = gateway_pair.start_statement(writer, f"INSERT INTO {name} (id, value) VALUES (1, 42)")
    assert try_statement(owner, "COMMIT") in ["COMMIT", "40001"]
    assert write.result() == "INSERT 0 1"
    assert try_statement(owner, f"SELECT value FROM {name}") == [(42,)]


@pytest.mark.parametrize(
    "change",
    [
        "ALTER TABLE t ALTER value TYPE bigint",
        "CREATE POLICY everyone ON t USING (true)",
        "CREATE TABLE child (id int REFERENCES t NOT ENFORCED)",
    ],
)
def test_dropped_view_does_not_stall_the_change_of_its_table(gateway_pair, owner, change):
    owner.execute("BEGIN; SET LOCAL lock_timeout = '2500ms'; DROP VIEW v")
    write = gateway_pair.start_statement(
        gateway_pair.open_session(0), "INSERT INTO t VALUES (1, 1)"
    )
    execute_statements(owner, change, "CREATE VIEW v AS TABLE t")
    assert (try_statement(owner, "COMMIT"), write.result()) == ("COMMIT", "INSERT 0 1")
