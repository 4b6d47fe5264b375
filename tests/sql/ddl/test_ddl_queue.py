"""DDL waits for a transaction with DDL that works on another gateway, instead of failing it."""

import threading

import pytest
from cluster_control import wait_until
from sql.statements import try_statement

HAS_DDL_LOCK = "SELECT 1 FROM pg_locks WHERE locktype = 'object' AND mode = 'ExclusiveLock'"


def make_busy_loop(duration_seconds):
    return f"""
        DO $$ DECLARE end_time timestamptz := clock_timestamp() + '{duration_seconds} s';
        BEGIN WHILE clock_timestamp() < end_time LOOP END LOOP; END $$
    """


def start_transaction(gateway_pair, session, statements):
    """Returns the future of the outcome, once the transaction has begun its DDL on gateway-0."""
    observer = gateway_pair.open_session(0)
    outcome = gateway_pair.start_statement(session, f"BEGIN; {statements}; COMMIT")
    query = f"{HAS_DDL_LOCK} AND pid = {session.info.backend_pid}"
    wait_until(lambda: outcome.done() or observer.execute(query).fetchall())
    return outcome


@pytest.fixture
def owner(gateway_pair):
    gateway_pair.owner.execute("""
        CREATE TABLE a (id int PRIMARY KEY, value int) WITH (tablets = 1);
        CREATE TABLE b (LIKE a INCLUDING ALL) WITH (tablets = 1);
        INSERT INTO a VALUES (1, 1)
    """)
    return gateway_pair.owner


@pytest.mark.parametrize(
    "migration",
    ["ALTER TABLE a ALTER value TYPE bigint", "TRUNCATE a; INSERT INTO a VALUES (1, 1)"],
)
def test_long_migration_commits_beside_other_ddl(gateway_pair, owner, migration):
    other = gateway_pair.open_session(1)
    outcome = start_transaction(gateway_pair, owner, f"{migration}; {make_busy_loop(5)}")
    assert try_statement(other, "ALTER TABLE b ADD note text") == "ALTER TABLE"
    assert outcome.result() == "BEGIN"


@pytest.mark.parametrize(
    "transaction",
    [
        "TRUNCATE {0}",
        "TRUNCATE {0}; INSERT INTO {0} VALUES (1, 1)",
        "ALTER TABLE {0} ADD note text; ALTER TABLE {0} DROP note",
    ],
)
def test_blocks_on_different_tables_commit(gateway_pair, owner, transaction):
    barrier = threading.Barrier(2)

    def run_blocks(gateway_index, name):
        session = gateway_pair.open_session(gateway_index)
        outcomes = []
        for _ in range(10):
            barrier.wait()
            outcomes.append(try_statement(session, f"BEGIN; {transaction.format(name)}; COMMIT"))
            session.execute("ROLLBACK")
        return outcomes

    futures = [gateway_pair.start_call(run_blocks, *target) for target in enumerate("ab")]
    assert [future.result() for future in futures] == [["BEGIN"] * 10] * 2


def test_wait_obeys_the_lock_timeout(gateway_pair, owner):
    other = gateway_pair.open_session(1)
    other.execute("SET lock_timeout = '500ms'")
    outcome = start_transaction(gateway_pair, owner, f"DROP TABLE a; {make_busy_loop(600)}")
    try:
        assert try_statement(other, "DROP TABLE b") == "55P03"
    finally:
        owner.cancel()
    assert outcome.result() == "57014"


def test_abandoned_wait_delays_no_other_ddl(gateway_pair, owner):
    other = gateway_pair.open_session(1)
    other.execute("SET lock_timeout = '100ms'")
    outcome = start_transaction(gateway_pair, owner, f"DROP TABLE a; {make_busy_loop(600)}")
    try:
        assert try_statement(other, "DROP TABLE b") == "55P03"
    finally:
        owner.cancel()
    outcome.result()
    owner.execute("ROLLBACK; SET lock_timeout = '2s'")
    assert try_statement(owner, "DROP TABLE b") == "DROP TABLE"


def test_truncation_does_not_wait_for_another(gateway_pair, owner):
    outcome = start_transaction(gateway_pair, owner, f"TRUNCATE a; {make_busy_loop(600)}")
    try:
        assert try_statement(gateway_pair.open_session(1), "TRUNCATE b") == "TRUNCATE TABLE"
    finally:
        owner.cancel()
    assert outcome.result() == "57014"


def test_sleeping_transaction_does_not_hold_up_ddl(gateway_pair, owner):
    outcome = start_transaction(gateway_pair, owner, "DROP TABLE a; SELECT pg_sleep(600)")
    assert try_statement(gateway_pair.open_session(1), "DROP TABLE b") == "DROP TABLE"
    assert outcome.result() == "40001"


def test_unprivileged_role_does_not_hold_up_ddl(gateway_pair, owner):
    statements = f"ALTER ROLE CURRENT_USER PASSWORD 'other'; {make_busy_loop(600)}"
    outcome = start_transaction(gateway_pair, gateway_pair.open_role_session(0), statements)
    assert try_statement(gateway_pair.open_session(1), "DROP TABLE b") == "DROP TABLE"
    assert outcome.result() == "40001"


def test_owner_does_not_hold_up_a_revocation(gateway_pair, owner):
    owner.execute(f"GRANT CREATE ON SCHEMA {gateway_pair.name} TO {gateway_pair.name}")
    statements = f"CREATE TABLE own (id int); {make_busy_loop(600)}"
    outcome = start_transaction(gateway_pair, gateway_pair.open_role_session(0), statements)
    revocation = f"REVOKE CREATE ON SCHEMA {gateway_pair.name} FROM {gateway_pair.name}"
    assert try_statement(gateway_pair.open_session(1), revocation) == "REVOKE"
    assert outcome.result() == "40001"
