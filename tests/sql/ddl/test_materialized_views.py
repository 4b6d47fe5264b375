"""Materialized views keep their rows until REFRESH."""

import threading

import nyala
import pytest
from cluster_control import wait_until
from sql.client_programs import run_program
from sql.statements import execute_statements, try_statement
from sql.write_comparison import fetch_rows, fetch_value

STATEMENTS = [
    "CREATE MATERIALIZED VIEW items AS SELECT 1 / (id - 2) FROM orders",
    "CREATE MATERIALIZED VIEW items (name) AS SELECT item, id FROM orders WHERE item <> E'\\n'"
    " OR item IS NULL WITH NO DATA",
    "REFRESH MATERIALIZED VIEW CONCURRENTLY items",
    "REFRESH MATERIALIZED VIEW items",
    "REFRESH MATERIALIZED VIEW CONCURRENTLY items",
    "CREATE MATERIALIZED VIEW IF NOT EXISTS items AS SELECT 1",
    "CREATE UNIQUE INDEX ON items (name)",
    "SET test.item2 = 'b'",
    "REFRESH MATERIALIZED VIEW items",
    "CREATE UNIQUE INDEX ON items (name) NULLS NOT DISTINCT",
    "CREATE UNIQUE INDEX ON items (name)",
    "SET test.item3 = 'b'",
    "REFRESH MATERIALIZED VIEW items",
    "REFRESH MATERIALIZED VIEW CONCURRENTLY items",
    "SET test.item3 = 'c'",
    "REFRESH MATERIALIZED VIEW CONCURRENTLY items",
    "REFRESH MATERIALIZED VIEW CONCURRENTLY items WITH NO DATA",
    "INSERT INTO items VALUES ('d')",
    "UPDATE items SET name = 'd'",
    "DELETE FROM items",
    "TRUNCATE items",
    "COPY items FROM '/dev/null'",
    "ALTER TABLE items ADD PRIMARY KEY (name)",
    "ALTER TABLE items ADD extra int",
    "DROP TABLE items",
    "ALTER MATERIALIZED VIEW items RENAME name TO label",
    "COMMENT ON MATERIALIZED VIEW items IS 'ordered'",
    "ANALYZE items",
    "REFRESH MATERIALIZED VIEW CONCURRENTLY items",
    "REFRESH MATERIALIZED VIEW items WITH NO DATA",
    "DROP MATERIALIZED VIEW items",
    "CREATE MATERIALIZED VIEW items AS SELECT item, count(*) FROM orders GROUP BY item",
    "DO 'BEGIN REFRESH MATERIALIZED VIEW items; END'",
    "DO 'BEGIN DROP MATERIALIZED VIEW items; CREATE MATERIALIZED VIEW items AS TABLE orders; END'",
]
DEFINITIONS = """
    CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1), (2);
    CREATE MATERIALIZED VIEW ids WITH (tablets = 3) AS TABLE orders;
    CREATE UNIQUE INDEX ON ids (id);
    INSERT INTO orders VALUES (3)
"""


@pytest.mark.parametrize("is_in_block", [False, True])
def test_statements_match_postgresql(comparison, schema_name, is_in_block):
    comparison.connection.execute("""
        CREATE TABLE initial_orders (id, item) AS VALUES (1, 'a'), (2, 'a'), (3, NULL), (4, NULL);
        CREATE VIEW orders AS
            SELECT id, coalesce(current_setting('test.item' || id, true), item) AS item
            FROM initial_orders
    """)
    # There, PostgreSQL stores the materialized view itself.
    comparison.reference_connection.execute(f"SET search_path = pg_temp, {schema_name}")

    def compare_step(statement):
        if is_in_block:
            comparison.compare_statement("SAVEPOINT attempt")
        outcome = comparison.compare_statement(statement, prepare=False)
        if is_in_block and isinstance(outcome, str):
            comparison.compare_statement("ROLLBACK TO attempt")

    if is_in_block:
        comparison.compare_statement("BEGIN")
    for statement in STATEMENTS:
        for step in (statement, "TABLE items", "SELECT count(*) FROM items"):
            compare_step(step)
    comparison.compare_statement("COMMIT")
    comparison.compare_statement("TABLE items")


@pytest.mark.parametrize("mode", ["", "CONCURRENTLY"])
@pytest.mark.parametrize("initial_row_count", [0, 1])
def test_older_refresh_does_not_replace_a_newer_one(gateway_pair, mode, initial_row_count):
    gateway_pair.owner.execute(f"""
        {DEFINITIONS}; DELETE FROM orders WHERE id > {initial_row_count};
        REFRESH MATERIALIZED VIEW ids; DELETE FROM orders; INSERT INTO orders VALUES (4)
    """)
    session = gateway_pair.open_session(1)
    session.execute(f"SET nyala.atomic_commit = off; BEGIN; REFRESH MATERIALIZED VIEW {mode} ids")
    gateway_pair.open_table("orders").insert({"id": [5]})
    gateway_pair.owner.execute(f"REFRESH MATERIALIZED VIEW {mode} ids")
    assert try_statement(session, "COMMIT") == "40001"
    assert gateway_pair.read_column("ids", 0) == [4, 5]


def test_refresh_at_an_older_transaction_snapshot_adds_no_duplicates(session, open_session):
    session.execute(f"{DEFINITIONS}; DELETE FROM orders; REFRESH MATERIALIZED VIEW ids")
    session.execute("INSERT INTO orders VALUES (1)")
    execute_statements(session, "BEGIN ISOLATION LEVEL REPEATABLE READ", "TABLE orders")
    open_session().execute("REFRESH MATERIALIZED VIEW CONCURRENTLY ids")
    assert try_statement(session, "REFRESH MATERIALIZED VIEW CONCURRENTLY ids; COMMIT") == "40001"
    assert fetch_rows(open_session(), "TABLE ids") == [(1,)]


@pytest.mark.parametrize("mode", ["", "CONCURRENTLY"])
def test_historical_refresh_replaces_all_rows(session, mode):
    execute_statements(session, DEFINITIONS, "DELETE FROM orders WHERE id = 1")
    timestamp = fetch_value(session, "SHOW nyala.last_commit_timestamp")
    execute_statements(
        session,
        "INSERT INTO orders VALUES (4)",
        "REFRESH MATERIALIZED VIEW CONCURRENTLY ids",
        f"SET nyala.snapshot_timestamp = {timestamp}",
        f"REFRESH MATERIALIZED VIEW {mode} ids",
        "RESET nyala.snapshot_timestamp",
    )
    assert fetch_rows(session, "TABLE ids ORDER BY id") == [(2,), (3,)]


def test_refreshes_succeed_under_writes_and_other_refreshes(gateway_pair):
    gateway_pair.owner.execute(DEFINITIONS)

    def insert_and_refresh(session, row_ids):
        for row_id in row_ids:
            session.execute(f"INSERT INTO orders VALUES ({row_id})")
            session.execute(f"REFRESH MATERIALIZED VIEW {'CONCURRENTLY' if row_id % 3 else ''} ids")

    calls = [
        gateway_pair.start_call(
            insert_and_refresh, gateway_pair.open_session(index), range(4 + index, 40, 2)
        )
        for index in (0, 1)
    ]
    for call in calls:
        call.result()
    assert gateway_pair.read_column("ids", 0) == list(range(1, 40))


@pytest.mark.parametrize("mode", ["", "CONCURRENTLY"])
def test_refresh_cannot_violate_a_new_index(gateway_pair, mode):
    gateway_pair.owner.execute(f"""
        {DEFINITIONS}; CREATE MATERIALIZED VIEW codes AS SELECT id, id % 3 AS code FROM orders;
        CREATE UNIQUE INDEX ON codes (id); INSERT INTO orders VALUES (4)
    """)
    session = gateway_pair.open_session(1)
    session.execute(f"BEGIN; REFRESH MATERIALIZED VIEW {mode} codes")
    creation = gateway_pair.start_statement(
        gateway_pair.owner, "CREATE UNIQUE INDEX ON codes (code)"
    )
    outcomes = try_statement(session, "COMMIT"), creation.result()
    assert outcomes in [("40001", "CREATE INDEX"), ("COMMIT", "23505")]


def test_concurrent_refresh_does_not_disturb_readers(gateway_pair):
    session = gateway_pair.owner
    session.execute(DEFINITIONS)
    old_readers = [gateway_pair.open_session(index) for index in (0, 1)]
    for reader in old_readers:
        execute_statements(reader, "BEGIN ISOLATION LEVEL REPEATABLE READ", "TABLE ids")
    is_finished = threading.Event()

    def read_repeatedly(reader):
        while not is_finished.is_set():
            assert fetch_value(reader, "SELECT count(*) FROM ids") in (2, 3)

    new_reader = gateway_pair.start_call(read_repeatedly, gateway_pair.open_session(1))
    try:
        execute_statements(session, *["REFRESH MATERIALIZED VIEW CONCURRENTLY ids"] * 5)
    finally:
        is_finished.set()
    new_reader.result()
    for reader in old_readers:
        assert fetch_value(reader, "SELECT count(*) FROM ids") == 2
    assert gateway_pair.read_column("ids", 0) == [1, 2, 3]


def test_result_can_exceed_memory(session):
    execute_statements(
        session,
        DEFINITIONS,
        "SET maintenance_work_mem = '64kB'; INSERT INTO orders SELECT generate_series(4, 50000)",
        "REFRESH MATERIALIZED VIEW CONCURRENTLY ids",
    )
    assert fetch_rows(session, "SELECT count(*), count(DISTINCT id) FROM ids") == [(50000, 50000)]


def test_query_runs_as_the_owner(gateway_pair):
    role_name = gateway_pair.name
    gateway_pair.owner.execute(f"""
        {DEFINITIONS}; CREATE MATERIALIZED VIEW users AS SELECT current_user::text;
        ALTER MATERIALIZED VIEW ids OWNER TO {role_name}
    """)
    assert try_statement(gateway_pair.owner, "REFRESH MATERIALIZED VIEW ids") == "42501"
    session = gateway_pair.open_role_session(1)
    assert try_statement(session, "REFRESH MATERIALIZED VIEW users") == "42501"
    gateway_pair.owner.execute(f"GRANT MAINTAIN ON users TO {role_name}")
    session.execute("REFRESH MATERIALIZED VIEW users WITH NO DATA")
    assert try_statement(gateway_pair.owner, "SELECT count(*) FROM users") == "55000"
    session.execute("REFRESH MATERIALIZED VIEW users")
    assert fetch_rows(gateway_pair.owner, "TABLE users") == [("postgres",)]


def test_native_client_cannot_write(gateway_pair):
    gateway_pair.owner.execute(DEFINITIONS)
    with pytest.raises(nyala.Error, match="materialized view"):
        gateway_pair.open_table("ids").insert({"id": [1]})
    assert gateway_pair.read_column("ids", 0) == [1, 2]


def test_native_client_drops_the_view_before_its_table(cluster, session, schema_name):
    session.execute(DEFINITIONS)
    client = nyala.connect(cluster.directory)
    with pytest.raises(nyala.Error, match="materialized view"):
        client.drop_table(f"{schema_name}.orders")
    client.drop_table(f"{schema_name}.ids")
    wait_until(lambda: fetch_value(session, "SELECT to_regclass('ids') IS NULL"))


def test_replay_and_restore_do_not_run_the_query(create_cluster):
    cluster = create_cluster(masters=1, tservers=1)
    execute_statements(
        cluster.open_connection(),
        DEFINITIONS,
        "REFRESH MATERIALIZED VIEW ids WITH NO DATA",
        "REFRESH MATERIALIZED VIEW ids",
        "REFRESH MATERIALIZED VIEW CONCURRENTLY ids",
        "DELETE FROM orders",
    )
    cluster.restart_nodes("gateway-0")
    backup_directory = cluster.scratch_directory / "backup"
    cluster.run_command("backup", backup_directory)
    restored_cluster = create_cluster(masters=1, tservers=1)
    restored_cluster.run_command("restore", backup_directory)
    for session in (restored_cluster.open_connection(), cluster.open_connection()):
        assert fetch_value(session, "SELECT count(*) FROM ids") == 3
        session.execute("REFRESH MATERIALIZED VIEW CONCURRENTLY ids")
        assert fetch_rows(session, "TABLE ids") == []
    session.execute("DROP TABLE orders CASCADE")
    cluster.run_command("restore", backup_directory, "ids")
    nyala.connect(cluster.directory).open_table("ids").insert({"id": [4]})
    assert try_statement(session, "DELETE FROM ids") == "DELETE 4"


@pytest.mark.parametrize("restore_flag", ["--single-transaction", "--jobs=2"])
def test_dump_is_restored(cluster, session, schema_name, tmp_path, restore_flag):
    session.execute(DEFINITIONS)
    run_program("pg_dump", "-Fc", "-n", schema_name, "-f", tmp_path / "dump", cluster.get_dsn())
    run_program("pg_restore", "--clean", restore_flag, "-d", cluster.get_dsn(), tmp_path / "dump")
    assert fetch_rows(session, "TABLE ids ORDER BY id") == [(1,), (2,), (3,)]


def test_only_is_rejected_for_a_table_with_partitions(session):
    session.execute("""
        CREATE TABLE visits (day int PRIMARY KEY) PARTITION BY RANGE (day);
        CREATE MATERIALIZED VIEW earlier AS SELECT * FROM ONLY visits;
        CREATE TABLE january PARTITION OF visits FOR VALUES FROM (1) TO (32)
    """)
    for statement in [
        "CREATE MATERIALIZED VIEW later AS SELECT * FROM ONLY visits",
        "REFRESH MATERIALIZED VIEW earlier",
    ]:
        assert try_statement(session, statement) == "0A000"
