"""A migration that copies a table at a snapshot of its choice loses no later write."""

import pytest
from cluster_control import wait_until
from sql.statements import execute_statements, try_statement

LOCK = "ALTER TABLE t ADD IF NOT EXISTS id int"
OPEN_BATCH = "SELECT until FROM nyala.open_change_batch('t', 'migration')"
CHANGES = """SELECT (data).* FROM nyala.open_change_batch('t', 'migration'),
    nyala.read_changes(NULL::t, since, until)"""
CHOOSE_SNAPSHOT = """SELECT set_config(
    'nyala.snapshot_timestamp', current_setting('nyala.last_snapshot_timestamp'), true)"""
RESET_SNAPSHOT = "RESET nyala.snapshot_timestamp"
SWAP = ["DROP TABLE t", "ALTER TABLE next RENAME TO t"]


@pytest.fixture
def owner(gateway_pair):
    execute_statements(
        gateway_pair.owner,
        "CREATE TABLE t (id int PRIMARY KEY) WITH (tablets = 1)",
        "CREATE TABLE next (id int PRIMARY KEY) WITH (tablets = 1)",
        "INSERT INTO t VALUES (1)",
        "SELECT nyala.create_consumer('t', 'migration')",
    )
    return gateway_pair.owner


def insert_row(gateway_pair):
    gateway_pair.open_session(1).execute("INSERT INTO t VALUES (2)")


@pytest.mark.parametrize("has_write", [False, True])
@pytest.mark.parametrize(
    ("copy", "switch"),
    [
        ([f"INSERT INTO next {CHANGES}"], SWAP),
        ([f"CREATE TABLE copy AS {CHANGES}"], ["TRUNCATE t"]),
        ([LOCK, f"INSERT INTO next {CHANGES}"], []),
        ([LOCK, "TABLE next", CHOOSE_SNAPSHOT, "INSERT INTO next TABLE t", RESET_SNAPSHOT], []),
        (["TABLE t", CHOOSE_SNAPSHOT, "INSERT INTO next TABLE t", RESET_SNAPSHOT], SWAP),
        (["TABLE next", CHOOSE_SNAPSHOT, "CREATE TABLE copy AS TABLE t", RESET_SNAPSHOT], SWAP),
    ],
)
def test_cutover_fails_only_after_a_later_write(gateway_pair, owner, copy, switch, has_write):
    execute_statements(owner, "BEGIN", *copy)
    if has_write:
        insert_row(gateway_pair)
    execute_statements(owner, *switch)
    assert try_statement(owner, "COMMIT") == ("40001" if has_write else "COMMIT")


def test_cutover_needs_a_batch_that_ends_after_the_last_write(gateway_pair, owner):
    def run_cutover():
        execute_statements(owner, "BEGIN", f"INSERT INTO next {CHANGES}", *SWAP)
        return try_statement(owner, "COMMIT")

    (until,) = owner.execute(OPEN_BATCH).fetchone()
    insert_row(gateway_pair)
    assert run_cutover() == "40001"
    owner.execute(f"INSERT INTO next {CHANGES}")
    owner.execute(f"SELECT nyala.acknowledge_change_batch('t', 'migration', {until})")
    assert run_cutover() == "COMMIT"
    assert try_statement(owner, "TABLE t ORDER BY id") == [(1,), (2,)]


def test_batch_can_be_repeated_into_a_truncated_table(owner):
    for _ in range(2):
        execute_statements(owner, "BEGIN", "TRUNCATE next", f"INSERT INTO next {CHANGES}", "COMMIT")
    assert try_statement(owner, "TABLE next") == [(1,)]


def test_table_can_be_replaced_by_its_earlier_state(gateway_pair, owner):
    owner.execute("TABLE t")
    insert_row(gateway_pair)
    (snapshot,) = owner.execute("SHOW nyala.last_snapshot_timestamp").fetchone()
    choice = f"SET LOCAL nyala.snapshot_timestamp = {snapshot}"
    statements = ["BEGIN", choice, "INSERT INTO next TABLE t", RESET_SNAPSHOT, *SWAP]

    def run_replacement():
        execute_statements(owner, *statements)
        return try_statement(owner, "COMMIT") == "COMMIT"

    # The estimate of a transaction's start can be early.
    wait_until(run_replacement)
    assert try_statement(owner, "TABLE t") == [(1,)]
