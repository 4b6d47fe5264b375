"""Batched rows and the subqueries of RETURNING keep PostgreSQL's order of function calls."""

import psycopg
import pytest
from sql.statements import try_statement
from sql.write.test_write_functions import FUNCTIONS, compare_statements


@pytest.fixture
def tables(comparison):
    comparison.create_table("t", "id int PRIMARY KEY, value int")
    comparison.create_table("stock", "id int PRIMARY KEY, quantity int")
    comparison.connection.execute(f"{FUNCTIONS}; CREATE SEQUENCE numbers")
    comparison.reference_connection.execute("CREATE TEMPORARY SEQUENCE numbers")
    return comparison


def test_a_function_that_is_compared_with_a_subquery_runs_only_if_reached(session):
    session.execute("""
        CREATE TABLE flags (id int PRIMARY KEY, flag bool); INSERT INTO flags VALUES (1), (2);
        CREATE TABLE tests (id serial PRIMARY KEY);
        CREATE FUNCTION log_test() RETURNS int LANGUAGE sql
        AS 'INSERT INTO tests DEFAULT VALUES RETURNING id'""")
    test = "log_test() IN (SELECT id FROM flags)"
    session.execute(f"UPDATE flags SET flag = CASE WHEN id = 1 THEN {test} END")
    assert session.execute("TABLE tests").fetchall() == [(1,)]
    upsert = f"INSERT INTO flags VALUES (3) ON CONFLICT (id) DO UPDATE SET flag = {test}"
    for expected_flag, expected_count in [(None, 1), (True, 2)]:
        assert try_statement(session, f"{upsert} RETURNING flag") == [(expected_flag,)]
        assert session.execute("TABLE tests").rowcount == expected_count
    row_test = "(log_test(), 1) IN (SELECT id, id FROM flags)"
    assert try_statement(session, upsert.replace(test, row_test)) == "0A000"


def test_function_that_first_uses_a_table_at_a_later_row(tables):
    tables.connection.execute("""
        CREATE FUNCTION sum_at_third_row(key int, is_undone bool) RETURNS int LANGUAGE plpgsql AS $$
        DECLARE total int := 0;
        BEGIN
            IF key % 3 = 0 THEN
                PERFORM take_item();
                total := (SELECT sum(value) FROM t);
            END IF;
            IF is_undone THEN RAISE 'undo'; END IF;
            RETURN total;
        EXCEPTION WHEN OTHERS THEN RETURN total;
        END $$""")
    templates = [
        "UPDATE t SET value = value + 10 WHERE {} IN (0, 26) RETURNING *",
        "UPDATE t SET value = 1 / (value - 2) WHERE {} = 0",
        "DELETE FROM t WHERE {} IN (0, 3) RETURNING *",
        "INSERT INTO t SELECT id, {} + 1 FROM generate_series(2, 7) id"
        " ON CONFLICT DO NOTHING RETURNING *",
        "INSERT INTO t SELECT id, {} + 1 FROM generate_series(1, 7) id"
        " ON CONFLICT (id) DO UPDATE SET value = t.value + excluded.value RETURNING *",
    ]
    for is_undone in (False, True):
        call = f"sum_at_third_row(id, {is_undone})"
        compare_statements(tables, [template.format(call) for template in templates])


def test_volatile_function_without_tables_keeps_reads_batched(session):
    session.execute("""
        CREATE TABLE t (id int PRIMARY KEY, value int);
        CREATE FUNCTION is_selected(int) RETURNS bool LANGUAGE plpgsql
            AS $$BEGIN RAISE NOTICE 'called'; RETURN true; END$$""")
    session.execute("INSERT INTO t SELECT id, 0 FROM generate_series(1, 100) id")
    notices = []
    session.add_notice_handler(notices.append)
    # The first evaluated row fails, so the calls before the error show the size of its batch.
    with pytest.raises(psycopg.errors.DivisionByZero):
        session.execute("UPDATE t SET value = 1 / value WHERE is_selected(value)")
    assert len(notices) == 100


def test_correlated_subquery_of_returning_follows_the_write(tables):
    update = "UPDATE t SET value = value + 10 FROM {} WHERE id = key RETURNING id, {}"
    series = "generate_series(1, 4) key"
    compare_statements(
        tables,
        [
            update.format(series, "(SELECT get_value(key))"),
            update.format(series, "key + 10 IN (SELECT get_value(key) FROM stock)"),
            update.format(series, "CASE WHEN key > 1 THEN (SELECT get_value(key)) END"),
            update.format(series, "(SELECT get_value(key)), (SELECT add_hundred(key))"),
            update.format("(SELECT quantity + 1 FROM stock) s (key)", "(SELECT get_value(key))"),
            update.format("(SELECT 2) s (key)", "(SELECT get_value(key)), (SELECT get_value(2))"),
            update.format("(SELECT 1 UNION ALL SELECT 2) s (key)", "(SELECT get_value(key))"),
            f"DELETE FROM t USING {series} WHERE id = key RETURNING (SELECT get_value(key))",
            f"UPDATE t SET value = nextval('numbers') * 0 FROM {series} WHERE id = key"
            " RETURNING (SELECT currval('numbers') + key * 0)",
        ],
    )
    for options in ("VERBOSE", "ANALYZE VERBOSE"):
        statement = update.format(series, "(SELECT get_value(key) FROM stock WHERE id <= key)")
        assert tables.connection.execute(f"EXPLAIN {options} {statement}").fetchall()
