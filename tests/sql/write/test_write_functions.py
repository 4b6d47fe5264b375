"""The functions that a write calls see its rows, and run in order, as in PostgreSQL."""

import itertools

import pytest
from sql.paused_statement import PAUSE, run_with_pause
from sql.statements import try_statement
from sql.write_comparison import fetch_rows, fetch_value

FUNCTIONS = """
    CREATE FUNCTION get_value(key int) RETURNS int LANGUAGE sql
    AS 'SELECT value FROM t WHERE id = key';
    CREATE FUNCTION add_hundred(key int) RETURNS int LANGUAGE sql
    AS 'UPDATE t SET value = value + 100 WHERE id = key RETURNING value';
    CREATE FUNCTION remove_row(key int) RETURNS int LANGUAGE sql
    AS 'DELETE FROM t WHERE id = key RETURNING value';
    CREATE FUNCTION take_rows() RETURNS TABLE (id int, value int) LANGUAGE sql
    AS 'DELETE FROM t RETURNING id, value';
    CREATE FUNCTION is_in_stock() RETURNS bool LANGUAGE sql AS 'SELECT quantity > 0 FROM stock';
    CREATE FUNCTION take_item() RETURNS int LANGUAGE sql
    AS 'UPDATE stock SET quantity = quantity - 1 WHERE id = 1 RETURNING quantity';
    CREATE FUNCTION count_and_undo() RETURNS int LANGUAGE plpgsql AS $$
    DECLARE row_count int;
    BEGIN
        PERFORM take_item();
        row_count := (SELECT count(*) FROM t);
        RAISE 'undo';
    EXCEPTION WHEN OTHERS THEN RETURN row_count;
    END $$
"""
RESET_TABLES = """
    DELETE FROM t; INSERT INTO t VALUES (1, 1), (2, 2), (3, 3);
    DELETE FROM stock; INSERT INTO stock VALUES (1, 2)
"""
UPDATE_CLAUSE = "ON CONFLICT (id) DO UPDATE SET value = "
CONFLICT_CLAUSES = [
    "",
    "ON CONFLICT DO NOTHING",
    "ON CONFLICT DO NOTHING RETURNING id",
    f"{UPDATE_CLAUSE} t.value + 1",
    f"{UPDATE_CLAUSE} t.value + 1 RETURNING *",
]


@pytest.fixture
def tables(comparison):
    comparison.create_table("t", "id int PRIMARY KEY, value int")
    comparison.create_table("stock", "id int PRIMARY KEY, quantity int")
    comparison.connection.execute(f"{FUNCTIONS}; CREATE SEQUENCE numbers")
    comparison.connection.execute("SET nyala.commit_timeout = '20s'")
    comparison.reference_connection.execute("CREATE TEMPORARY SEQUENCE numbers")
    return comparison


def compare_statements(tables, statements):
    for statement, prefix in itertools.product(
        statements, ("", "BEGIN;", "BEGIN ISOLATION LEVEL REPEATABLE READ;")
    ):
        tables.compare_statement(RESET_TABLES)
        tables.compare_statement(prefix)
        tables.compare_statement(statement)
        tables.compare_statement("COMMIT")
        tables.compare_statement("SELECT id FROM t")
        tables.compare_statement("SELECT value, quantity FROM t, stock")


def test_insert_reuses_keys_that_its_function_deleted(tables):
    sources = [
        "SELECT id + 1, value FROM take_rows()",
        "SELECT 7, remove_row(7) FROM generate_series(1, 3)",
        "SELECT 7, take_item() FROM generate_series(1, 3)",
        "SELECT 2, value FROM (SELECT * FROM take_rows() ORDER BY id) AS taken",
        "VALUES (1, add_hundred(1))",
    ]
    compare_statements(
        tables,
        [f"INSERT INTO t {source} {clause}" for source in sources for clause in CONFLICT_CLAUSES],
    )


def test_function_in_returning_sees_the_written_row(tables):
    statements = [
        "UPDATE t SET value = value + 1 WHERE id = 1",
        "UPDATE t SET value = 5",
        "INSERT INTO t VALUES (4, 20), (5, 30)",
        "INSERT INTO t VALUES (4, 20), (1, 30)",
        "INSERT INTO t VALUES (1, 20), (4, 30), (4, 40) ON CONFLICT DO NOTHING",
        f"INSERT INTO t VALUES (1, 20), (4, 30) {UPDATE_CLAUSE} excluded.value",
        "DELETE FROM t WHERE id < 3",
    ]
    calls = ["get_value(id)", "add_hundred(id)", "remove_row(id)", "count_and_undo()"]
    compare_statements(
        tables, [f"{text} RETURNING {call}" for text in statements for call in calls]
    )


def test_statement_does_not_overwrite_the_write_of_its_function(tables):
    compare_statements(
        tables,
        [
            statement.format(f"{function}({key})")
            for function in ("add_hundred", "remove_row")
            for key in (1, 3)
            for statement in [
                "UPDATE t SET value = value + {} WHERE id = 1",
                "UPDATE t SET value = coalesce(sign({}), 1) WHERE id IN (1, 2)",
                "UPDATE t SET value = value + 1 WHERE id = 1 AND {} > 0",
                "DELETE FROM t WHERE id = 1 AND {} > 0",
                f"INSERT INTO t VALUES (1, 0) {UPDATE_CLAUSE} {{}}",
                f"INSERT INTO t VALUES (1, 0), (3, 0) {UPDATE_CLAUSE} 0 WHERE {{}} < 0",
            ]
        ],
    )


def test_functions_run_row_by_row(tables):
    compare_statements(
        tables,
        [
            "UPDATE t SET value = value + 0 * take_item() WHERE is_in_stock()",
            "UPDATE t SET value = value WHERE is_in_stock() RETURNING take_item()",
            "INSERT INTO t SELECT id, nextval('numbers') FROM generate_series(4, 9) id"
            " ON CONFLICT DO NOTHING RETURNING value - currval('numbers')",
            "INSERT INTO t SELECT id, CASE WHEN id > 6 THEN count_and_undo() END"
            " FROM generate_series(4, 9) id",
            "INSERT INTO t SELECT id, CASE WHEN id > 6 THEN count_and_undo() END"
            " FROM generate_series(3, 9) id",
            f"INSERT INTO t VALUES (4, 4), (5, 5), (1, 0), (2, 0) {UPDATE_CLAUSE}"
            " get_value(1) + get_value(5)",
        ],
    )


def test_lazy_function_returns_all_rows_after_a_rollback(session):
    session.execute(
        """
        CREATE TABLE t (id int PRIMARY KEY, value int);
        CREATE FUNCTION list_keys() RETURNS SETOF int LANGUAGE sql AS 'SELECT id FROM t';
        INSERT INTO t SELECT generate_series(1, 30000), 0
        """
    )
    session.execute("BEGIN; DECLARE keys CURSOR FOR SELECT list_keys(); SAVEPOINT step")
    session.execute("UPDATE t SET value = 1 WHERE id > 10")
    rows = fetch_rows(session, "FETCH 1 FROM keys")
    session.execute("ROLLBACK TO step")
    rows += fetch_rows(session, "FETCH ALL FROM keys")
    assert len(rows) == len(set(rows)) == 30000


@pytest.mark.parametrize("clause", ["DEFAULT count_stock()", "CHECK (count_stock() = 0)"])
def test_stable_function_of_copy_reads_one_snapshot(session, open_session, clause):
    session.execute(
        f"""
        CREATE TABLE stock (id int PRIMARY KEY);
        CREATE FUNCTION count_stock() RETURNS int STABLE LANGUAGE sql
        AS $$ SELECT CASE WHEN count(*) >= 0 AND {PAUSE} THEN count(*) END FROM stock $$;
        CREATE TABLE t (id int PRIMARY KEY, value int {clause})
        """
    )
    result = run_with_pause(
        session,
        lambda: try_statement(session, "COPY t (id) FROM PROGRAM 'seq 3'"),
        open_session(),
        "INSERT INTO stock VALUES (1)",
    )
    assert result == "COPY 3"
    assert fetch_value(session, "SELECT count(*) FROM t WHERE value > 0") == 0


def test_function_of_a_check_is_not_called_speculatively(session):
    session.execute(
        """
        CREATE FUNCTION get_max_weight(kind text) RETURNS int STABLE LANGUAGE plpgsql
        AS $$ BEGIN RAISE NOTICE 'called'; RETURN 1; END $$;
        CREATE TABLE parcels (id int PRIMARY KEY, kind text, weight int,
                              CHECK (weight IS NULL OR weight <= get_max_weight(kind)))
        """
    )
    notices = []
    session.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    upsert = (
        "INSERT INTO parcels VALUES (1, 'a') ON CONFLICT (id) DO UPDATE SET kind = excluded.kind"
    )
    session.execute(upsert)
    assert notices == []
    session.execute(
        f"""
        CREATE OR REPLACE FUNCTION get_max_weight(kind text) RETURNS int STABLE LANGUAGE plpgsql
        AS $$ BEGIN PERFORM FROM parcels; RAISE 'unknown kind'; END $$;
        CREATE FUNCTION add_parcel() RETURNS int LANGUAGE plpgsql
        AS $$ BEGIN {upsert}; RETURN 1; END $$
        """
    )
    assert [fetch_value(session, "SELECT add_parcel()") for _ in range(3)] == [1, 1, 1]


def test_prepared_upsert_uses_the_replaced_function_of_a_check(session):
    definition = (
        "CREATE OR REPLACE FUNCTION is_allowed(weight int, capacity int) RETURNS bool IMMUTABLE"
        " LANGUAGE sql AS 'SELECT weight <= capacity + {}'"
    )
    session.execute(
        f"""
        {definition.format(100)};
        CREATE TABLE t (id int PRIMARY KEY, value int, capacity int,
                        CHECK (is_allowed(value, capacity)));
        INSERT INTO t VALUES (1, 0, 10)
        """
    )
    session.execute("SET plan_cache_mode = force_generic_plan")
    session.execute(
        f"PREPARE upsert AS INSERT INTO t VALUES (1, $1) {UPDATE_CLAUSE} excluded.value"
    )
    session.execute("EXECUTE upsert(5)")
    session.execute(definition.format(0))
    assert try_statement(session, "EXECUTE upsert(50)") == "23514"
