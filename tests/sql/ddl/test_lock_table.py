"""LOCK TABLE excludes the writers and the other holders of every gateway."""

import pytest
from sql.ddl.test_remote_locks import keep_active
from sql.ddl.test_waiting_writers import MAX_ATTEMPT_COUNT
from sql.statements import try_statement


@pytest.fixture
def owner(gateway_pair):
    gateway_pair.owner.execute("""
        CREATE TABLE t (id int PRIMARY KEY) WITH (tablets = 1); CREATE VIEW v AS TABLE t;
        CREATE TEMPORARY TABLE scratch (id int);
        CREATE TEMPORARY VIEW nested AS SELECT FROM scratch WHERE id IN (TABLE v)
    """)
    return gateway_pair.owner


@pytest.mark.parametrize("lock", ["t", "t IN SHARE MODE", "v IN EXCLUSIVE MODE", "nested"])
def test_writer_waits_for_an_active_holder(gateway_pair, owner, lock):
    writer = gateway_pair.open_session(1)
    writer.execute("SET lock_timeout = '300ms'")

    def run_attempt(row_id):
        owner.execute(f"BEGIN; LOCK {lock}")
        with keep_active(gateway_pair, owner):
            assert try_statement(writer, "TABLE t LIMIT 0") == []
            outcome = try_statement(writer, f"INSERT INTO t VALUES ({row_id})")
        assert (outcome, try_statement(owner, "COMMIT")) in [
            ("55P03", "COMMIT"),
            ("INSERT 0 1", "40001"),
        ]
        return outcome

    assert "55P03" in map(run_attempt, range(MAX_ATTEMPT_COUNT))
    assert try_statement(writer, "SET lock_timeout = 0; INSERT INTO t VALUES (-1)") == "SET"


def test_idle_holder_fails_after_a_native_write(gateway_pair, owner):
    owner.execute("BEGIN READ ONLY; LOCK t IN SHARE MODE")
    gateway_pair.open_table("t").insert({"id": [1]})
    assert try_statement(owner, "COMMIT") == "40001"


def test_lock_of_a_view_covers_a_table_that_ddl_has_locked(gateway_pair, owner):
    owner.execute("BEGIN; ALTER TABLE t ALTER id SET DEFAULT 0; LOCK v")
    gateway_pair.open_session(1).execute("INSERT INTO t VALUES (1)")
    assert try_statement(owner, "TRUNCATE t; COMMIT") == "40001"
    assert gateway_pair.read_column("t", 0) == [1]


@pytest.mark.parametrize(
    "definition",
    [
        "CREATE TABLE added AS TABLE other",
        "DROP TABLE other",
        "TRUNCATE other; INSERT INTO other VALUES (2)",
        "ALTER TABLE other ALTER id TYPE bigint",
        "ALTER TABLE other ADD size int",
    ],
)
def test_lock_of_a_view_can_follow_unrelated_ddl(owner, definition):
    owner.execute("CREATE TABLE other (id int PRIMARY KEY) WITH (tablets = 1)")
    owner.execute(f"BEGIN; {definition}; LOCK v")
    assert try_statement(owner, "COMMIT") == "COMMIT"


def test_holders_on_two_gateways_run_in_turn(gateway_pair, owner):
    increment = "BEGIN; LOCK t; INSERT INTO t SELECT count(*) FROM t; COMMIT"

    def add_rows(session):
        added_count = 0
        while added_count < 5:
            outcome = try_statement(session, increment)
            assert outcome in ["BEGIN", "40001"]
            added_count += outcome == "BEGIN"
            session.execute("ROLLBACK")

    sessions = [gateway_pair.open_session(index) for index in (0, 0, 1, 1)]
    for future in [gateway_pair.start_call(add_rows, session) for session in sessions]:
        future.result()
    assert gateway_pair.read_column("t", 0) == list(range(20))


@pytest.mark.parametrize(
    ("statements", "rows"),
    [
        ("TRUNCATE t; INSERT INTO t VALUES (2)", [(2,)]),
        ("ALTER TABLE t ADD size int DEFAULT 5; CREATE INDEX ON t (size)", [(1, 5)]),
        ("DROP VIEW v; ALTER TABLE t ALTER id TYPE bigint", [(1,)]),
        (
            "CREATE TABLE next AS TABLE t; DROP TABLE t CASCADE; ALTER TABLE next RENAME TO t",
            [(1,)],
        ),
    ],
)
def test_migration_can_begin_with_a_lock(gateway_pair, owner, statements, rows):
    owner.execute("INSERT INTO t VALUES (1); DROP VIEW nested")
    owner.execute(f"BEGIN; LOCK t; {statements}; COMMIT")
    assert try_statement(gateway_pair.open_session(1), "TABLE t") == rows


def test_invalid_locks_are_rejected(gateway_pair, owner):
    assert try_statement(owner, "LOCK t") == "25P01"
    assert try_statement(owner, "SELECT; LOCK pg_class") == "0A000"
    assert try_statement(owner, "SELECT; LOCK missing") == "42P01"
    owner.execute("BEGIN; LOCK t IN SHARE UPDATE EXCLUSIVE MODE")
    assert try_statement(gateway_pair.open_session(0), "SELECT; LOCK t NOWAIT") == "55P03"
    assert try_statement(gateway_pair.open_role_session(0), "SELECT; LOCK t NOWAIT") == "42501"
    gateway_pair.open_session(1).execute("INSERT INTO t VALUES (1)")
    assert try_statement(owner, "COMMIT") == "COMMIT"
