"""A transaction with DDL loses no concurrent write, and brings back no removed row."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from threading import Event

import nyala
import pytest
from cluster_control import wait_until
from sql.statements import execute_statements, try_statement

REBUILDS = {
    "rename first": """
        ALTER TABLE t RENAME TO previous; CREATE TABLE t (id bigint PRIMARY KEY, value bigint);
        INSERT INTO t SELECT * FROM previous; DROP TABLE previous
    """,
    "keep the original": """
        ALTER TABLE t RENAME TO previous; CREATE TABLE t (id bigint PRIMARY KEY, value bigint);
        INSERT INTO t SELECT * FROM previous
    """,
    "copy first": """
        CREATE TABLE next (id bigint PRIMARY KEY, value bigint); INSERT INTO next SELECT * FROM t;
        DROP TABLE t; ALTER TABLE next RENAME TO t
    """,
    "copy and rename": """
        INSERT INTO archive SELECT * FROM t; ALTER TABLE t RENAME TO previous;
        ALTER TABLE archive RENAME TO t
    """,
    "temporary copy": "CREATE TEMP TABLE saved AS TABLE t; TRUNCATE t; INSERT INTO t TABLE saved",
    "client copy": "SELECT * FROM t; TRUNCATE t; INSERT INTO t VALUES (1, 10)",
    "conversion": "UPDATE t SET value = value * 100; ALTER TABLE t RENAME value TO cents",
    "truncate": "INSERT INTO archive SELECT * FROM t; TRUNCATE t",
    "export and truncate": "SELECT * FROM t; TRUNCATE t",
    "reload": "TRUNCATE t; INSERT INTO t VALUES (5, 5)",
    "drop a range": """
        INSERT INTO archive SELECT * FROM t WHERE id < 100;
        SELECT nyala.drop_range_partition('t', 0, 100)
    """,
    "export and drop": """
        ALTER TABLE t RENAME TO previous; SELECT * FROM previous; DROP TABLE previous
    """,
    "check": "ALTER TABLE t ADD CHECK (value < 20) NOT VALID; DELETE FROM t WHERE value >= 20",
}


@pytest.fixture
def owner(gateway_pair):
    execute_statements(
        gateway_pair.owner,
        """
        CREATE TABLE t (id int PRIMARY KEY, value int) PARTITION BY RANGE (id);
        SELECT nyala.add_range_partition('t', 0, 100);
        SELECT nyala.add_range_partition('t', 100, 200);
        CREATE TABLE archive (id int PRIMARY KEY, value int)
        """,
        "INSERT INTO t VALUES (1, 10)",
    )
    return gateway_pair.owner


@pytest.mark.parametrize("rebuild", REBUILDS)
def test_rebuild_fails_after_a_concurrent_write(gateway_pair, owner, rebuild):
    table, writer = gateway_pair.open_table("t"), gateway_pair.open_session(1)
    for write_row in [
        lambda: writer.execute("INSERT INTO t VALUES (2, 20)"),
        lambda: table.upsert({"id": [1], "value": [30]}),
    ]:
        owner.execute(f"BEGIN; {REBUILDS[rebuild]}")
        write_row()
        assert try_statement(owner, "COMMIT") == "40001"
    assert try_statement(owner, "TABLE t ORDER BY id") == [(1, 30), (2, 20)]

    owner.execute(f"BEGIN; {REBUILDS[rebuild]}")
    writer.execute("INSERT INTO t VALUES (1, 0) ON CONFLICT DO NOTHING")
    assert try_statement(owner, "COMMIT") == "COMMIT"


@pytest.mark.parametrize(
    "statements",
    [
        "SELECT * FROM t; ALTER TABLE t ADD note text; INSERT INTO archive VALUES (5, 5)",
        "GRANT SELECT ON t TO PUBLIC; INSERT INTO archive SELECT * FROM t",
        REBUILDS["drop a range"],
    ],
)
def test_ddl_ignores_writes_that_it_has_not_excluded(gateway_pair, owner, statements):
    owner.execute(f"BEGIN; {statements}")
    gateway_pair.open_session(1).execute("INSERT INTO t VALUES (150, 0)")
    assert try_statement(owner, "COMMIT") == "COMMIT"


@pytest.mark.parametrize(
    "removal", ["TRUNCATE t", "SELECT nyala.drop_range_partition('t', 0, 100)"]
)
def test_removal_does_not_follow_a_swapped_table(gateway_pair, owner, removal):
    other = gateway_pair.open_session(1)
    owner.execute(f"BEGIN; {removal}")
    swap = gateway_pair.start_call(
        other.execute,
        """
        ALTER TABLE archive RENAME TO previous; ALTER TABLE t RENAME TO archive;
        ALTER TABLE previous RENAME TO t
    """,
    )
    wait_until(lambda: gateway_pair.read_column("archive", 0))
    assert try_statement(owner, "COMMIT") == "40001"
    swap.result()
    assert try_statement(other, "TABLE archive") == [(1, 10)]


def test_native_write_after_the_commit_meets_the_new_constraint(gateway_pair, owner):
    table = gateway_pair.open_table("t")

    is_committed = Event()

    def insert_repeatedly():
        """Changes nothing until the row is deleted."""
        while not is_committed.is_set():
            with suppress(nyala.Error):
                table.insert({"id": [1], "value": [10]})

    owner.execute(
        "BEGIN; ALTER TABLE t ADD CHECK (value < 10) NOT VALID; DELETE FROM t WHERE value >= 10"
    )
    inserts = gateway_pair.start_call(insert_repeatedly)
    outcome = try_statement(owner, "COMMIT")
    is_committed.set()
    inserts.result()
    assert (outcome, try_statement(owner, "TABLE t")) == ("COMMIT", [])


def test_reload_ignores_a_write_between_a_query_and_its_lock(gateway_pair, owner):
    owner.execute("BEGIN; SELECT * FROM t")
    gateway_pair.open_session(1).execute("INSERT INTO t VALUES (2, 20)")
    owner.execute("TRUNCATE t; INSERT INTO t VALUES (5, 5)")
    assert try_statement(owner, "COMMIT") == "COMMIT"


@pytest.mark.parametrize(
    "removal", ["TRUNCATE t", "SELECT nyala.drop_range_partition('t', 0, 100)"]
)
def test_swap_does_not_bring_back_removed_rows(gateway_pair, owner, removal):
    owner.execute("BEGIN; INSERT INTO archive SELECT * FROM t")
    gateway_pair.open_session(1).execute(removal)
    owner.execute("DROP TABLE t; ALTER TABLE archive RENAME TO t")
    assert try_statement(owner, "COMMIT") == "40001"
    assert try_statement(owner, "TABLE t") == []


def test_single_statement_with_two_phases_is_retried(gateway_pair):
    owner, other = gateway_pair.owner, gateway_pair.open_session(1)
    owner.execute("CREATE TABLE t (id serial PRIMARY KEY) WITH (tablets = 1)")
    with ThreadPoolExecutor() as executor:
        for index in range(20):
            statements = [
                "TRUNCATE t RESTART IDENTITY",
                f"COMMENT ON SCHEMA {gateway_pair.name} IS '{index}'",
            ]
            assert list(executor.map(try_statement, [owner, other], statements)) == [
                "TRUNCATE TABLE",
                "COMMENT",
            ]


def test_truncations_of_different_tables_do_not_conflict(gateway_pair, owner):
    owner.execute("BEGIN; TRUNCATE t")
    gateway_pair.open_session(1).execute("TRUNCATE archive")
    assert try_statement(owner, "COMMIT") == "COMMIT"


@pytest.mark.parametrize("target", ["t", "archive"])
@pytest.mark.parametrize("isolation", ["READ COMMITTED", "REPEATABLE READ"])
@pytest.mark.parametrize("atomic_commit", ["on", "off"])
def test_copy_of_truncated_rows_does_not_commit(
    gateway_pair, owner, isolation, target, atomic_commit
):
    session = gateway_pair.open_session(1)
    session.execute(f"SET nyala.atomic_commit = {atomic_commit}")
    session.execute(f"BEGIN ISOLATION LEVEL {isolation}")
    session.execute(f"INSERT INTO {target} SELECT id + 100, value FROM t")
    owner.execute("TRUNCATE t" if target == "t" else "TRUNCATE t, archive")
    assert try_statement(session, "COMMIT") == "40001"
    assert try_statement(owner, f"TABLE {target}") == []


@pytest.mark.parametrize(
    "copy",
    [
        "CREATE TEMP TABLE saved AS TABLE t; INSERT INTO t SELECT id + 1 FROM saved",
        """
        DO 'DECLARE item record;
            BEGIN FOR item IN TABLE t LOOP INSERT INTO t VALUES (item.id + 1); END LOOP; END'
        """,
    ],
)
@pytest.mark.parametrize("atomic_commit", ["on", "off"])
def test_indirect_copy_of_truncated_rows_does_not_commit(gateway_pair, owner, copy, atomic_commit):
    session = gateway_pair.open_session(1)
    execute_statements(session, f"SET nyala.atomic_commit = {atomic_commit}", "BEGIN", copy)
    owner.execute("TRUNCATE t")
    assert try_statement(session, "COMMIT") == "40001"
    assert try_statement(owner, "TABLE t") == []


@pytest.mark.parametrize(
    "restart", ["TRUNCATE t RESTART IDENTITY", "TRUNCATE t; SELECT setval('t_id_seq', 1, false)"]
)
def test_restarted_identity_meets_no_earlier_value(gateway_pair, restart):
    owner, session = gateway_pair.owner, gateway_pair.open_session(1)
    execute_statements(owner, "CREATE TABLE t (id serial PRIMARY KEY)", "INSERT INTO t VALUES (0)")
    session.execute("BEGIN; INSERT INTO t DEFAULT VALUES")
    truncation = gateway_pair.start_call(owner.execute, restart)
    wait_until(lambda: not gateway_pair.read_column("t", 0))
    assert try_statement(session, "COMMIT") == "40001"
    truncation.result()
    assert try_statement(owner, "INSERT INTO t DEFAULT VALUES RETURNING id") == [(1,)]


def test_query_that_a_truncation_overtakes_can_be_retried(gateway_pair, owner):
    session = gateway_pair.open_session(1)
    session.execute(
        "BEGIN; DECLARE rows CURSOR FOR SELECT id FROM archive UNION ALL SELECT id FROM t"
    )
    owner.execute("TRUNCATE t; INSERT INTO t VALUES (2, 20)")
    assert try_statement(session, "FETCH ALL rows") == "40001"
