"""ALTER TABLE changes the primary key of a table that has rows."""

import itertools
import threading

import nyala
import psycopg
import pytest
from cluster_control import wait_until
from sql.statements import execute_statements, try_statement
from sql.write_comparison import fetch_rows, fetch_value

MIGRATION = [
    "INSERT INTO orders VALUES (1, 'a', '[1]'), (1, 'b', NULL), (NULL, 'c', NULL)",
    "ALTER TABLE orders ADD PRIMARY KEY (id)",
    "ALTER TABLE orders ADD PRIMARY KEY (missing)",
    "UPDATE orders SET id = 2 WHERE item = 'b'",
    "ALTER TABLE orders ADD PRIMARY KEY (id)",
    "DELETE FROM orders WHERE id IS NULL",
    "ALTER TABLE orders ADD CHECK (item <> 'a') NOT VALID",
    "ALTER TABLE orders ADD CONSTRAINT orders_key PRIMARY KEY (id)",
    "ALTER TABLE orders ADD PRIMARY KEY (item)",
    "INSERT INTO orders VALUES (1, 'd')",
    "INSERT INTO orders VALUES (9, 'a')",
    "INSERT INTO orders VALUES (2, 'e'), (3, 'f') ON CONFLICT (id) DO UPDATE SET item = 'g'",
    "ALTER TABLE orders DROP CONSTRAINT orders_key, ADD PRIMARY KEY (item, id), DROP details",
    "INSERT INTO orders VALUES (1, 'h')",
    "ALTER TABLE orders DROP CONSTRAINT orders_pkey",
    "INSERT INTO orders VALUES (1, 'h')",
    "DELETE FROM orders WHERE item = 'h'",
    "ALTER TABLE orders ADD total int DEFAULT 5",
    "ALTER TABLE orders ADD PRIMARY KEY (item)",
    "ALTER TABLE orders DROP item",
    "TRUNCATE orders",
    "INSERT INTO orders VALUES (1), (1)",
    "ALTER TABLE orders ADD number int PRIMARY KEY",
    "ALTER TABLE orders ADD number bigserial PRIMARY KEY",
    "ALTER TABLE orders ADD token uuid DEFAULT gen_random_uuid() PRIMARY KEY, DROP number",
    "ALTER TABLE orders DROP token, ADD number int GENERATED ALWAYS AS IDENTITY (START 7)",
]


@pytest.mark.parametrize("transaction_size", [1, 3, 4, len(MIGRATION)])
def test_migration_matches_postgresql(comparison, transaction_size):
    comparison.create_table("orders", "id int, item text, details jsonb")
    row_query = "SELECT to_jsonb(orders) - 'token' FROM orders"
    for statements in itertools.batched(MIGRATION, transaction_size):
        comparison.compare_statement("BEGIN")
        for statement in statements:
            comparison.compare_statement("SAVEPOINT attempt")
            outcome = comparison.compare_statement(statement)
            comparison.compare_statement("ROLLBACK TO attempt")
            if not isinstance(outcome, str):
                comparison.compare_statement(statement)
            comparison.compare_statement(row_query)
        comparison.compare_statement("COMMIT")
        comparison.compare_statement(row_query)


@pytest.mark.parametrize("values", ["(1), (2), (1)", "(1), (NULL)", "(NULL), (1), (1)"])
def test_errors_match_postgresql(comparison, values):
    comparison.create_table("orders", "id int")
    comparison.compare_statement(f"INSERT INTO orders VALUES {values}")

    def describe_error(connection):
        with pytest.raises(psycopg.IntegrityError) as error:
            connection.execute("ALTER TABLE orders ADD PRIMARY KEY (id)")
        fields = error.value.diag
        return fields.sqlstate, fields.message_primary, fields.message_detail

    assert describe_error(comparison.connection) == describe_error(comparison.reference_connection)
    comparison.compare_tables()


def test_rows_that_the_session_cannot_read_are_kept(gateway_pair):
    gateway_pair.owner.execute(f"""
        CREATE TABLE orders (id int); INSERT INTO orders VALUES (1);
        ALTER TABLE orders OWNER TO {gateway_pair.name},
            ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
        GRANT CREATE ON SCHEMA {gateway_pair.name} TO {gateway_pair.name};
        REVOKE ALL ON orders FROM {gateway_pair.name}
    """)
    timestamp = fetch_value(gateway_pair.owner, "SHOW nyala.last_commit_timestamp")
    gateway_pair.owner.execute("INSERT INTO orders VALUES (2)")
    gateway_pair.open_role_session(0).execute("ALTER TABLE orders ADD PRIMARY KEY (id)")
    gateway_pair.owner.execute(f"SET nyala.snapshot_timestamp = {timestamp}")
    gateway_pair.owner.execute("ALTER TABLE orders DROP CONSTRAINT orders_pkey")
    assert gateway_pair.read_column("orders", 0) == [1, 2]


@pytest.mark.parametrize("initial_ids", [[], [1]])
@pytest.mark.parametrize("isolation", ["READ COMMITTED", "REPEATABLE READ"])
def test_write_after_the_copy_fails_the_commit(gateway_pair, initial_ids, isolation):
    session = gateway_pair.owner
    session.execute("CREATE TABLE orders (id int)")
    session.execute("INSERT INTO orders SELECT unnest(%s::int[])", [initial_ids])
    session.execute(f"BEGIN ISOLATION LEVEL {isolation}; ALTER TABLE orders ADD PRIMARY KEY (id)")
    gateway_pair.open_table("orders").insert({"id": [2]})
    assert try_statement(session, "COMMIT") == "40001"
    assert gateway_pair.read_column("orders", 0) == [*initial_ids, 2]


def test_write_after_the_snapshot_is_not_lost(session, open_session):
    session.execute("CREATE TABLE orders (id int)")
    execute_statements(session, "BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT 1")
    open_session().execute("INSERT INTO orders VALUES (1)")
    assert try_statement(session, "ALTER TABLE orders ADD PRIMARY KEY (id); COMMIT") == "40001"
    assert fetch_rows(open_session(), "TABLE orders") == [(1,)]


def test_key_is_added_under_continuous_writes(gateway_pair):
    session = gateway_pair.owner
    session.execute("CREATE TABLE orders (id int)")
    session.execute("INSERT INTO orders SELECT generate_series(-20000, -1)")
    acknowledged_ids = list(range(-20000, 0))
    unknown_ids = []
    next_ids = itertools.count()
    is_finished = threading.Event()
    other_session = gateway_pair.open_session(1)

    def insert_with_sql(row_id):
        outcome = try_statement(other_session, f"INSERT INTO orders VALUES ({row_id})")
        assert outcome in ("INSERT 0 1", "40001")
        return outcome != "40001"

    def insert_natively(row_id):
        try:
            gateway_pair.open_table("orders").insert({"id": [row_id]})
        except nyala.WriteError as error:
            if nyala.RowOutcome.UNKNOWN in error.result.counts:
                unknown_ids.append(row_id)
            return False
        except nyala.Error:
            return False
        return True

    def write_rows(insert_row):
        while not is_finished.is_set():
            if insert_row(row_id := next(next_ids)):
                acknowledged_ids.append(row_id)

    writers = [
        gateway_pair.start_call(write_rows, call) for call in (insert_with_sql, insert_natively)
    ]
    try:
        wait_until(lambda: len(acknowledged_ids) > 20020)
        session.execute("ALTER TABLE orders ADD PRIMARY KEY (id)")
        row_count = len(acknowledged_ids)
        wait_until(lambda: len(acknowledged_ids) > row_count + 20)
    finally:
        is_finished.set()
    for writer in writers:
        writer.result()
    stored_ids = gateway_pair.read_column("orders", 0)
    known_ids = [row_id for row_id in stored_ids if row_id not in unknown_ids]
    assert known_ids == sorted(acknowledged_ids)
    assert try_statement(other_session, "INSERT INTO orders VALUES (-1)") == "23505"


def test_hidden_key_does_not_count_as_columns(session):
    columns = ", ".join(f"c{index} int DEFAULT {index}" for index in range(1000))
    session.execute(f"CREATE TABLE orders ({columns}); INSERT INTO orders DEFAULT VALUES")
    assert try_statement(session, "ALTER TABLE orders ADD extra int") == "54000"
    session.execute("UPDATE orders SET c0 = -1 RETURNING *")
    session.execute("ALTER TABLE orders ADD PRIMARY KEY (c0)")
    assert fetch_rows(session, "TABLE orders") == [(-1, *range(1, 1000))]


def test_copy_ends_at_the_transaction_limit(session):
    session.execute("CREATE TABLE orders (id int)")
    session.execute("INSERT INTO orders SELECT generate_series(1, 100000)")
    session.execute("""
        SET nyala.max_transaction_rows = 1000;
        SET maintenance_work_mem = '64kB'; SET temp_file_limit = '256kB'
    """)
    assert try_statement(session, "ALTER TABLE orders ADD PRIMARY KEY (id)") == "54000"
    assert fetch_value(session, "SELECT count(*) FROM orders") == 100000


def test_key_must_include_the_range_column(session):
    session.execute("""
        CREATE TABLE events (id int, day int) PARTITION BY RANGE (day) WITH (ranges = '{{1,2}}');
        SELECT nyala.add_range_partition('events', 2, NULL);
        INSERT INTO events VALUES (1, 1), (1, 9)
    """)
    assert try_statement(session, "ALTER TABLE events ADD PRIMARY KEY (id)") == "0A000"
    session.execute("ALTER TABLE events ADD PRIMARY KEY (id, day)")
    assert fetch_rows(session, "SELECT * FROM nyala.list_range_partitions('events')") == [
        ("1", "2"),
        ("2", None),
    ]
    session.execute("SELECT nyala.drop_range_partition('events', 1, 2)")
    assert fetch_rows(session, "TABLE events") == [(1, 9)]


def test_replay_and_restore_do_not_repeat_the_rewrite(create_cluster):
    cluster = create_cluster(masters=1, tservers=1)
    execute_statements(
        cluster.open_connection(),
        "CREATE TABLE orders (item text); INSERT INTO orders VALUES ('a'), ('a')",
        "ALTER TABLE orders ADD id serial PRIMARY KEY",
        "CREATE TABLE notes (id int PRIMARY KEY); INSERT INTO notes VALUES (1);"
        "ALTER TABLE notes DROP CONSTRAINT notes_pkey; INSERT INTO notes VALUES (1)",
        "DELETE FROM orders WHERE id = 1",
    )
    cluster.restart_nodes("gateway-0")
    cluster.run_command("backup", cluster.scratch_directory / "backup")
    restored_cluster = create_cluster(masters=1, tservers=1)
    restored_cluster.run_command("restore", cluster.scratch_directory / "backup")
    for session in (cluster.open_connection(), restored_cluster.open_connection()):
        assert fetch_rows(session, "TABLE orders") == [("a", 2)]
        assert try_statement(session, "INSERT INTO orders VALUES ('b', 2)") == "23505"
        assert fetch_value(session, "INSERT INTO orders VALUES ('b') RETURNING id") > 2
        session.execute("INSERT INTO notes VALUES (1)")
        assert fetch_rows(session, "TABLE notes") == [(1,)] * 3
