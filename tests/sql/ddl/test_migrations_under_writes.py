"""No write of another gateway or a native client is lost in a migration, or evades it."""

import itertools
import threading
from contextlib import contextmanager

import nyala
import pytest
from cluster_control import wait_until
from sql.statements import execute_statements, try_statement
from sql.write_comparison import fetch_value

BACKFILL = ["ALTER TABLE orders ADD total int", "UPDATE orders SET total = id"]


class ContinuousWriters:
    """Insert into `orders` through gateway-1 and natively."""

    def __init__(self, gateway_pair):
        self.acknowledged_ids = []
        self.unknown_ids = []
        self.sql_attempt_count = 0
        self._gateway_pair = gateway_pair
        self._session = gateway_pair.open_session(1)
        self._next_ids = itertools.count()

    @contextmanager
    def write_rows(self):
        is_finished = threading.Event()

        def repeat_insert(insert_row):
            while not is_finished.is_set():
                if insert_row(row_id := next(self._next_ids)):
                    self.acknowledged_ids.append(row_id)

        calls = [
            self._gateway_pair.start_call(repeat_insert, insert_row)
            for insert_row in (self._insert_with_sql, self._insert_natively)
        ]
        try:
            wait_until(lambda: len(self.acknowledged_ids) > 20)
            yield
            attempt_count = self.sql_attempt_count
            wait_until(lambda: self.sql_attempt_count > attempt_count + 20 or calls[0].done())
        finally:
            is_finished.set()
        for call in calls:
            call.result()

    def _insert_with_sql(self, row_id):
        outcome = try_statement(self._session, f"INSERT INTO orders VALUES ({row_id}, 1)")
        self.sql_attempt_count += 1
        assert outcome in ("INSERT 0 1", "40001")
        return outcome != "40001"

    def _insert_natively(self, row_id):
        try:
            self._gateway_pair.open_table("orders").insert({"id": [row_id], "amount": [1]})
        except nyala.WriteError as error:
            if nyala.RowOutcome.UNKNOWN in error.result.counts:
                self.unknown_ids.append(row_id)
            return False
        except nyala.Error:
            return False
        return True


@pytest.mark.parametrize(
    "statements",
    [
        ["ALTER TABLE orders ALTER amount TYPE bigint"],
        ["ALTER TABLE orders ADD CHECK (amount > 0)"],
        ["BEGIN", "ALTER TABLE orders ADD CHECK (amount > 0)", "COMMIT"],
        ["BEGIN", *BACKFILL, "ALTER TABLE orders ALTER id TYPE bigint", "COMMIT"],
        ["BEGIN", *BACKFILL, "UPDATE notes SET id = 2", "TABLE notes", "COMMIT"],
        ["BEGIN", *BACKFILL, "ALTER TABLE notes ALTER id TYPE bigint", "COMMIT"],
        [
            "BEGIN",
            "UPDATE orders SET amount = 1 WHERE amount IS NULL",
            "ALTER TABLE orders ALTER amount SET NOT NULL",
            "COMMIT",
        ],
    ],
)
def test_migration_commits_under_continuous_writes(gateway_pair, statements):
    gateway_pair.owner.execute("""
        CREATE TABLE orders (id int PRIMARY KEY, amount int);
        INSERT INTO orders SELECT generate_series(-5000, -1);
        CREATE TABLE notes AS SELECT 1 AS id
    """)
    writers = ContinuousWriters(gateway_pair)
    with writers.write_rows():
        execute_statements(gateway_pair.owner, *statements)
    stored_ids = gateway_pair.read_column("orders", 0)
    known_ids = [row_id for row_id in stored_ids if row_id not in writers.unknown_ids]
    assert known_ids == [*range(-5000, 0), *sorted(writers.acknowledged_ids)]


@pytest.mark.parametrize("initial_ids", [[], [1]])
@pytest.mark.parametrize(
    "statement",
    [
        "ALTER TABLE orders ADD CHECK (amount IS NOT NULL)",
        "ALTER TABLE orders ALTER amount SET NOT NULL",
        "; ".join(BACKFILL),
    ],
)
def test_write_during_an_idle_migration_fails_its_commit(gateway_pair, statement, initial_ids):
    session = gateway_pair.owner
    session.execute("CREATE TABLE orders (id int PRIMARY KEY, amount int)")
    session.execute("INSERT INTO orders SELECT unnest(%s::int[]), 1", [initial_ids])
    session.execute(f"BEGIN; {statement}")
    gateway_pair.open_table("orders").insert({"id": [2]})
    assert try_statement(session, "COMMIT") == "40001"
    assert gateway_pair.read_column("orders", 0) == [*initial_ids, 2]


@pytest.mark.parametrize(
    "commands", ["ADD CHECK (amount IS NOT NULL)", "ALTER amount SET NOT NULL"]
)
def test_writers_with_the_old_definition_are_rejected(gateway_pair, commands):
    session, other_session = gateway_pair.owner, gateway_pair.open_session(1)
    session.execute("CREATE TABLE orders (id int PRIMARY KEY, amount int)")
    old_table = gateway_pair.open_table("orders")
    other_session.execute("BEGIN; INSERT INTO orders VALUES (1)")
    migration = gateway_pair.start_statement(session, f"ALTER TABLE orders {commands}")
    if try_statement(other_session, "COMMIT") == "COMMIT":
        assert migration.result() in ("23502", "23514")
        session.execute(f"DELETE FROM orders; ALTER TABLE orders {commands}")
    else:
        assert migration.result() == "ALTER TABLE"
    for table in (old_table, gateway_pair.open_table("orders")):
        with pytest.raises(nyala.Error):
            table.insert({"id": [2]})
    assert gateway_pair.read_column("orders", 0) == []


def test_validation_does_not_block_writers(gateway_pair):
    session = gateway_pair.owner
    session.execute("CREATE TABLE orders (id int); INSERT INTO orders VALUES (1)")
    session.execute("ALTER TABLE orders ADD CONSTRAINT positive CHECK (id > 0) NOT VALID")
    session.execute("BEGIN; ALTER TABLE orders VALIDATE CONSTRAINT positive")
    for gateway_index in (0, 1):
        gateway_pair.open_session(gateway_index).execute("INSERT INTO orders VALUES (2)")
    session.execute("COMMIT")


def test_validation_does_not_trust_an_old_snapshot(session, open_session):
    other_session = open_session()
    session.execute("CREATE TABLE orders (id int)")
    execute_statements(session, "BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT 1")
    other_session.execute("INSERT INTO orders VALUES (0)")
    other_session.execute("ALTER TABLE orders ADD CONSTRAINT positive CHECK (id > 0) NOT VALID")
    outcome = try_statement(session, "ALTER TABLE orders VALIDATE CONSTRAINT positive; COMMIT")
    assert outcome in ("23514", "40001")
    query = "SELECT convalidated FROM pg_constraint WHERE conrelid = 'orders'::regclass"
    assert not fetch_value(other_session, query)


@pytest.mark.parametrize("removal", ["DROP TABLE orders", "TRUNCATE orders"])
def test_rewrite_does_not_hide_a_write_after_an_earlier_copy(gateway_pair, removal):
    session = gateway_pair.owner
    session.execute("CREATE TABLE orders (id int); CREATE TABLE archive (id int)")
    session.execute("BEGIN; INSERT INTO archive TABLE orders")
    gateway_pair.open_table("orders").insert({"id": [1]})
    session.execute(f"ALTER TABLE orders ALTER id TYPE bigint; {removal}")
    assert try_statement(session, "COMMIT") == "40001"
    assert gateway_pair.read_column("orders", 0) == [1]


def test_temporary_view_on_another_gateway_does_not_stop_the_replay(gateway_pair):
    gateway_pair.owner.execute("CREATE TABLE orders (id int); INSERT INTO orders VALUES (1)")
    gateway_pair.open_session(1).execute("CREATE TEMPORARY VIEW recent AS TABLE orders")
    gateway_pair.owner.execute("ALTER TABLE orders ALTER id TYPE text")
    assert fetch_value(gateway_pair.open_session(1), "TABLE orders") == "1"
