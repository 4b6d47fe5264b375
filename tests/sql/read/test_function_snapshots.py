"""The snapshots of functions and of repeated scans: what they share, cover and lease."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster_control import wait_until
from faults.placement import get_server_names
from sql.statements import execute_statements, try_statement

BALANCE_FUNCTIONS = {
    "plpgsql": "BEGIN RETURN (SELECT balance FROM {0} WHERE id = $1); END",
    "sql": "SELECT balance FROM {0} WHERE id = $1",
}
# The call of get_credit waits for an advisory lock whose key is the backend's process ID.
CREDIT = "get_credit(1 + length(pg_advisory_xact_lock(pg_backend_pid())::text))"


@pytest.mark.parametrize("language", BALANCE_FUNCTIONS)
@pytest.mark.parametrize(
    "volatility, statement, expected_difference",
    [
        ("STABLE", "SELECT get_difference()", 0),
        ("STABLE", f"CALL subtract_balances(get_debit(1), {CREDIT}, NULL)", 0),
        ("STABLE", f"EXECUTE subtraction(get_debit(1), {CREDIT})", 0),
        ("STABLE", "SELECT get_difference_in_two_steps()", -1),
        ("VOLATILE", "SELECT get_difference()", -1),
    ],
)
def test_calls_share_a_snapshot_as_in_postgres(
    session, open_session, language, volatility, statement, expected_difference
):
    for name in ("debit", "credit"):
        execute_statements(
            session,
            f"CREATE TABLE {name} (id int PRIMARY KEY, balance int)",
            f"INSERT INTO {name} VALUES (1, 0)",
            f"CREATE FUNCTION get_{name}(int) RETURNS int {volatility} LANGUAGE {language}"
            f" AS '{BALANCE_FUNCTIONS[language].format(name)}'",
        )
    session.execute(f"""
        CREATE FUNCTION get_difference() RETURNS int LANGUAGE plpgsql
            AS 'BEGIN RETURN get_debit(1) - {CREDIT}; END';
        CREATE FUNCTION get_difference_in_two_steps() RETURNS int LANGUAGE plpgsql
            AS 'DECLARE amount int := get_debit(1); BEGIN RETURN amount - {CREDIT}; END';
        CREATE PROCEDURE subtract_balances(int, int, INOUT difference int) LANGUAGE plpgsql
            AS 'BEGIN difference := $1 - $2; COMMIT; END';
        PREPARE subtraction(int, int) AS SELECT $1 - $2""")
    process_id = session.info.backend_pid
    with ThreadPoolExecutor() as executor, open_session() as writer:
        writer.execute(f"SELECT pg_advisory_lock({process_id})")
        outcome = executor.submit(try_statement, session, statement)
        wait_until(lambda: writer.execute(f"SELECT pg_blocking_pids({process_id})").fetchone()[0])
        writer.execute("UPDATE debit SET balance = 1; UPDATE credit SET balance = 1")
    assert outcome.result() == [(expected_difference,)]


def test_builtin_query_functions_of_one_expression_share_a_snapshot(session, open_session):
    session.execute("""
        CREATE TABLE debit (id int PRIMARY KEY);
        CREATE FUNCTION is_unchanged() RETURNS boolean LANGUAGE plpgsql AS $$BEGIN
            RETURN table_to_xml('debit', true, false, '')::text = table_to_xml(
                'debit', true, false, pg_advisory_xact_lock(pg_backend_pid())::text)::text;
        END$$""")
    process_id = session.info.backend_pid
    with ThreadPoolExecutor() as executor, open_session() as writer:
        writer.execute(f"SELECT pg_advisory_lock({process_id})")
        outcome = executor.submit(try_statement, session, "SELECT is_unchanged()")
        wait_until(lambda: writer.execute(f"SELECT pg_blocking_pids({process_id})").fetchone()[0])
        writer.execute("INSERT INTO debit VALUES (1)")
    assert outcome.result() == [(True,)]


def test_snapshot_covers_the_queries_of_constraints_and_builtin_functions(session):
    session.execute("""
        CREATE TABLE depots (id int PRIMARY KEY);
        CREATE FUNCTION is_known_depot(int) RETURNS boolean STABLE LANGUAGE sql
            AS 'SELECT EXISTS (SELECT FROM depots WHERE id = $1)';
        CREATE TABLE trucks (id int PRIMARY KEY, depot int CHECK (is_known_depot(depot)));
        CREATE TABLE staged (id int PRIMARY KEY, depot int)""")
    execute_statements(
        session,
        "CREATE TEMPORARY TABLE local_trucks (id int, depot int CHECK (is_known_depot(depot)))",
        "INSERT INTO depots VALUES (7), (8)",
        "INSERT INTO trucks VALUES (1, 7)",
        "INSERT INTO staged VALUES (2, 7)",
    )
    statements = [
        "INSERT INTO trucks TABLE staged RETURNING id",
        "INSERT INTO local_trucks TABLE staged RETURNING id",
        "UPDATE trucks SET depot = 8 WHERE id < 2 RETURNING id + 1",
        "SELECT id FROM staged WHERE query_to_xml('TABLE depots', true, false, '') IS NOT NULL",
        "SELECT id FROM staged,"
        " ts_stat('SELECT id::text::tsvector FROM depots WHERE id = ' || depot)",
    ]
    assert [try_statement(session, text) for text in statements] == [[(2,)]] * len(statements)


@pytest.mark.parametrize("has_ranges", [False, True])
def test_unavailable_table_fails_only_the_statements_that_read_it(create_cluster, has_ranges):
    """Only a table with ranges needs a tablet to confirm that the session's routes are complete."""
    cluster = create_cluster(masters=1)
    session = cluster.open_connection()
    partitioning = "PARTITION BY RANGE (id)" if has_ranges else ""
    session.execute(
        f"CREATE TABLE scratch (id int PRIMARY KEY) {partitioning}"
        f" WITH (replication_factor = 1, tablets = {1 if has_ranges else 6})"
    )
    if has_ranges:
        session.execute("SELECT nyala.add_range_partition('scratch', 0, 10)")
    [node_name] = get_server_names(cluster, "scratch")
    execute_statements(
        session,
        "CREATE TABLE orders (id int PRIMARY KEY)",
        "INSERT INTO orders VALUES (1)",
        "INSERT INTO scratch VALUES (1)",
        "CREATE FUNCTION add_tax(int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN $1 + 1; END'",
    )
    cluster.kill_nodes(node_name)
    assert try_statement(session, "SELECT add_tax(id) FROM orders") == [(2,)]
    session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    assert try_statement(session, "TABLE orders") == [(1,)]
    exported = try_statement(session, "SELECT pg_export_snapshot() IS NOT NULL")
    assert exported == ("40001" if has_ranges else [(True,)])
    session.execute("ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE orders")
    cluster.start_nodes(node_name)
    cluster.open_connection().execute("INSERT INTO scratch VALUES (2)")
    assert try_statement(session, "TABLE scratch") == ("40001" if has_ranges else [(1,)])
    session.execute("ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ")
    assert try_statement(session, "TABLE scratch ORDER BY id") == [(1,), (2,)]


LOCK_WAIT = "pg_advisory_xact_lock(pg_backend_pid())::text"


def run_repeated_scan(session):
    return try_statement(
        session,
        f"SELECT count(id || {LOCK_WAIT}) FROM generate_series(1, 4) n"
        " LEFT JOIN parcels ON id = 1 WHERE n % 2 = 0",
    )


def run_recursive_query(session):
    return try_statement(
        session,
        f"""WITH RECURSIVE contents (id, depth) AS (SELECT 1, 0 UNION ALL
                SELECT parcels.id, depth + 1 FROM contents
                LEFT JOIN parcels ON sqrt(parcels.id / 10 - contents.id + 9000) = sqrt(9000)
                WHERE depth < 2)
            SELECT count(CASE WHEN depth > 0 THEN {LOCK_WAIT} END) FROM contents""",
    )


def run_copy_and_query(session):
    session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
    with session.cursor().copy("COPY parcels (id) FROM STDIN") as copy:
        copy.write_row([-1])
    session.execute(f"SELECT {LOCK_WAIT}")
    return try_statement(session, "SELECT count(*) FROM parcels")


@pytest.mark.parametrize(
    "run_statements, expected_count",
    [(run_repeated_scan, 2), (run_recursive_query, 110), (run_copy_and_query, 3001)],
)
def test_used_table_outlives_its_history_window(
    session, open_session, run_statements, expected_count
):
    for name in ("parcels", "unused"):
        session.execute(
            f"CREATE TABLE {name} (id int PRIMARY KEY, scan_count int)"
            " WITH (history_window = '5s', tablets = 1)"
        )
        session.execute(f"INSERT INTO {name} SELECT generate_series(1, 3000), 0")
    session.execute("SET enable_material = off")
    process_id = session.info.backend_pid
    with ThreadPoolExecutor() as executor, open_session() as writer, open_session() as observer:
        writer.execute(f"SELECT pg_advisory_lock({process_id})")
        outcome = executor.submit(run_statements, session)
        wait_until(lambda: writer.execute(f"SELECT pg_blocking_pids({process_id})").fetchone()[0])
        observer.execute("SELECT count(*) FROM unused")
        (timestamp,) = observer.execute("SHOW nyala.last_snapshot_timestamp").fetchone()
        observer.execute(f"SET nyala.snapshot_timestamp = {timestamp}")

        def is_unleased_history_discarded():
            for name in ("parcels", "unused"):
                writer.execute(f"UPDATE {name} SET scan_count = scan_count + 1")
            return try_statement(observer, "SELECT count(*) FROM unused") == "72000"

        wait_until(is_unleased_history_discarded)
    assert outcome.result() == [(expected_count,)]
