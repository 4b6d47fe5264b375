"""A write evaluates what PostgreSQL evaluates: no other error, and no other side effect."""

import itertools

import pytest

FUNCTIONS = """
    CREATE FUNCTION record_call(value int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
        INSERT INTO calls VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET total = calls.total + 1;
        RETURN value;
    END $$;
    CREATE FUNCTION raise_error(value int) RETURNS int IMMUTABLE LANGUAGE plpgsql
    AS $$ BEGIN RAISE 'invalid value %', value; END $$;
    CREATE FUNCTION check_positive(value int) RETURNS boolean IMMUTABLE LANGUAGE plpgsql
    AS $$ BEGIN IF value < 0 THEN RAISE 'negative value'; END IF; RETURN true; END $$
"""
RESET_TABLES = """
    DELETE FROM t; INSERT INTO t VALUES (1, 5, 5), (2, 5, 5);
    DELETE FROM calls; INSERT INTO calls VALUES (1, 0)
"""
# {0} is an integer that is zero at run time.
EXPRESSIONS = [
    "1 / {0}",
    "({0} + 2147483647) * 2",
    "({0} || 'x')::int",
    "current_setting('missing.setting_' || {0})::int",
    "{0} - 1",
    "record_call({0})",
    "raise_error({0})",
    "nextval('numbers')::int",
    "(SELECT id FROM t)",
    "(SELECT record_call(1))",
    "(1 IN (SELECT 1 / (id - 1) FROM t))::int",
    "CASE WHEN {0} = 1 THEN (SELECT id FROM t) ELSE 7 END",
]
CORRELATED_EXPRESSIONS = [
    "(SELECT 1 / u.zero)",
    "(SELECT record_call(u.zero))",
    "CASE WHEN t.version = 0 THEN (SELECT 1 / (t.version - 5)) ELSE 7 END",
    "coalesce(t.version, (SELECT record_call(u.zero)))",
]
UPSERT = "INSERT INTO t VALUES ({key}, 0, 1) ON CONFLICT (id) DO "
UPDATE = "UPDATE t SET {} FROM unnest(ARRAY[{{key}}], ARRAY[0]) u (id, zero) WHERE t.id = u.id"
UPDATES = [
    UPDATE.format("value = {expression}"),
    UPDATE.format("value = t.value + {expression}"),
    UPDATE.format("value = {expression}") + " AND t.version < u.zero",
]


@pytest.fixture
def tables(comparison):
    comparison.connection.execute(FUNCTIONS)
    comparison.create_table(
        "t", "id int PRIMARY KEY, version int, value int, other int CHECK (check_positive(other))"
    )
    comparison.create_table("calls", "id int PRIMARY KEY, total int")
    comparison.connection.execute("CREATE SEQUENCE numbers")
    comparison.reference_connection.execute("CREATE TEMPORARY SEQUENCE numbers")
    return comparison


def compare_statements(tables, subtests, templates, expressions):
    """Runs each combination for an existing and an absent key, alone and in a transaction."""
    for template, expression, key, is_block in itertools.product(
        templates, expressions, (1, 9), (False, True)
    ):
        statement = template.format(key=key, expression=expression)
        with subtests.test(statement, is_block=is_block):
            tables.compare_statement(RESET_TABLES)
            tables.compare_statement(f"BEGIN; {statement}" if is_block else statement)
            tables.compare_statement("COMMIT")
            tables.compare_statement("SELECT *, (SELECT nextval('numbers')) FROM t, calls")


def test_upsert_evaluates_set_only_for_changed_rows(tables, subtests):
    templates = [
        UPSERT + "UPDATE SET value = {expression}",
        UPSERT + "UPDATE SET other = {expression} WHERE t.version < excluded.version",
        UPSERT + "UPDATE SET value = 0 WHERE t.version < {expression}",
    ]
    expressions = [expression.format("excluded.version") for expression in EXPRESSIONS]
    compare_statements(tables, subtests, templates, expressions)


def test_update_evaluates_set_only_for_changed_rows(tables, subtests):
    expressions = [expression.format("u.zero") for expression in EXPRESSIONS]
    compare_statements(tables, subtests, UPDATES, expressions + CORRELATED_EXPRESSIONS)


def test_constraint_is_evaluated_only_for_changed_rows(tables, subtests):
    compare_statements(tables, subtests, [UPDATE.format("other = {expression}")], ["u.zero - 1"])


def test_returning_is_evaluated_only_for_changed_rows(tables, subtests):
    templates = [
        UPSERT + "NOTHING RETURNING {expression}",
        "DELETE FROM t WHERE id = {key} RETURNING {expression}",
    ]
    expressions = [expression.format("version * 0") for expression in EXPRESSIONS]
    compare_statements(tables, subtests, templates, expressions)


@pytest.mark.parametrize("start", ["SELECT", "BEGIN"])
def test_a_duplicate_key_precedes_the_error_of_returning(comparison, start):
    comparison.create_table("t", "id int PRIMARY KEY, value int")
    comparison.compare_statement("INSERT INTO t VALUES (1, 1)")
    for rows, expected in [
        ("(1, 0)", "23505"),
        ("(2, 0)", "22012"),
        ("(1, 1), (2, 0)", "23505"),
        ("(2, 0), (1, 1)", "22012"),
        ("(2, 1), (2, 0)", "23505"),
    ]:
        comparison.compare_statement(start)
        statement = f"INSERT INTO t VALUES {rows} RETURNING 1 / value"
        assert comparison.compare_statement(statement) == expected
        comparison.compare_statement("ROLLBACK")
    comparison.compare_tables()
