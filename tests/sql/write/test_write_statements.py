"""INSERT, UPDATE and DELETE give PostgreSQL's command tags, rows, errors and table contents."""

import datetime
import decimal
import uuid

import psycopg
import pytest
from sql.write_comparison import fetch_rows, fetch_value, observe_statement

ITEM_COLUMNS = """
    id integer PRIMARY KEY, version bigint NOT NULL DEFAULT 0, label varchar(8) DEFAULT 'none',
    quantity smallint, price numeric(8, 2), ratio double precision,
    low integer CHECK (low >= 0), high integer, CHECK (low <= high)
"""
ITEM_ROWS = """
    INSERT INTO items VALUES (1, 10, 'one', 1, 1.50, 0.5, 0, 5),
        (2, 20, 'two', 32000, -2.25, 'NaN', 1, 1),
        (3, 30, NULL, NULL, NULL, NULL, NULL, NULL), (4, 40, 'four', -30000, 999999.99, 1e308, 3, 9)
"""
PAIR_ROWS = "INSERT INTO pairs VALUES (1, 'a', 1), (2, 'a', 2), (3, 'b', 1), (4, '', 1)"
UPSERT = "INSERT INTO items (id, version, label) VALUES (1, 11, 'x'), (2, 20, 'y'), (9, 1, 'z')"
UPSERT += " ON CONFLICT (id) DO UPDATE SET "

BLIND_STATEMENTS = [
    "INSERT INTO items (id) VALUES (5)",
    "INSERT INTO items (label, id) VALUES (DEFAULT, 5), (NULL, 6) RETURNING *, id + 1, items",
    "INSERT INTO items (id) VALUES (1)",
    "INSERT INTO items (id) VALUES (5), (1), (6)",
    "INSERT INTO items (id) VALUES (5), (6), (5)",
    "INSERT INTO items (id) VALUES (5), (NULL)",
    "INSERT INTO items (id, version) VALUES (5, 1), (6, NULL)",
    "INSERT INTO items (id, low, high) VALUES (5, 1, 2), (6, 2, 1)",
    "INSERT INTO items (id, label) VALUES (5, repeat(current_user, 9))",
    "INSERT INTO items DEFAULT VALUES",
    "INSERT INTO items (id) VALUES (generate_series(5, 9))",
    "INSERT INTO items (id, label) SELECT * FROM unnest('{5,6}'::int[], '{a,NULL}'::text[])",
    "INSERT INTO items SELECT id + 10, version, label FROM items ORDER BY id LIMIT 3",
    "WITH source AS (SELECT 7 AS id) INSERT INTO items (id) SELECT id FROM source",
    "INSERT INTO items (id) VALUES (5) RETURNING old.id, new.id, (SELECT count(*) FROM pairs)",
    "INSERT INTO items (id, version) VALUES (1, 1), (5, 2), (5, 3) ON CONFLICT DO NOTHING",
    "INSERT INTO items (id) VALUES (1) ON CONFLICT ON CONSTRAINT items_pkey DO NOTHING",
    UPSERT + "label = excluded.label",
    UPSERT + "id = excluded.id, label = upper(excluded.label), quantity = 7",
    UPSERT + "(version, label) = ROW(excluded.version, 'k') WHERE items.version < excluded.version",
    UPSERT + "label = excluded.label WHERE excluded.version >= items.version",
    UPSERT + "version = items.version + excluded.version, quantity = 1 + items.quantity",
    UPSERT + "version = items.version - excluded.version, price = items.price - 0.005",
    UPSERT + "version = excluded.version + 1 WHERE items.version < excluded.version",
    UPSERT + "version = NULL",
    "INSERT INTO pairs VALUES (9, 'a', 1), (9, 'c', 1) ON CONFLICT (number, name)"
    " DO UPDATE SET value = excluded.value",
    *(
        f"INSERT INTO items (id, version) VALUES {rows} ON CONFLICT (id)"
        f" DO UPDATE SET version = excluded.version{guard}"
        for rows in ("(7, 1), (7, 3)", "(1, 11), (1, 5)", "(1, 5), (1, 6), (2, 21), (1, 11)")
        for guard in ("", " WHERE items.version < excluded.version")
    ),
    "UPDATE items SET version = version + 1 FROM unnest('{1,1,2}'::int[], '{99,99,5}'::int[])"
    " AS u (key, bound) WHERE id = key AND version < bound",
    "UPDATE items SET label = 'x', ratio = DEFAULT WHERE id = 1",
    "UPDATE items SET label = 'x' WHERE 9 = id",
    "UPDATE items SET label = 'x' WHERE id IN (1, 2, 2, 9, NULL)",
    "UPDATE items SET label = 'x' WHERE id = ANY ('{1,4294967297}'::bigint[])",
    "UPDATE items SET label = 'x' WHERE id = NULL",
    "UPDATE items SET label = 'x' WHERE id = 1 AND now() < '2000-01-01'",
    "UPDATE items SET version = NULL WHERE id = 9",
    "UPDATE items SET version = NULL WHERE id IN (1, 9)",
    "UPDATE items SET low = 5, high = 4 WHERE id = 9",
    "UPDATE items SET low = 5, high = 4 WHERE id = 1",
    "UPDATE items SET low = 4, high = 5 WHERE id = 1",
    "UPDATE items SET version = 15 WHERE id IN (1, 2) AND version < 15",
    "UPDATE items SET label = 'x' WHERE id IN (1, 2, 3) AND quantity <= 100000",
    "UPDATE items SET label = 'x' WHERE id IN (1, 2, 3) AND ratio < 'NaN'",
    "UPDATE items SET version = version + 1, ratio = ratio - 1 WHERE id IN (1, 1, 2, 3)",
    "UPDATE items SET quantity = quantity + 1000 WHERE id = 2",
    "UPDATE items SET quantity = quantity + 60000 WHERE id = 4",
    "UPDATE items SET price = price + 0.005 WHERE id IN (1, 2, 3)",
    "UPDATE items SET price = price + 0.01 WHERE id = 4",
    "UPDATE items SET ratio = ratio + 1e308 WHERE id = 4",
    "UPDATE items SET version = version + NULL WHERE id = 1",
    "UPDATE items SET version = version + 1",
    "UPDATE items SET version = u.version, label = u.label"
    " FROM unnest('{1,1,2,9}'::int[], '{5,15,5,5}'::int[], '{a,b,c,d}'::text[])"
    " AS u (id, version, label) WHERE items.id = u.id AND u.version > items.version",
    "UPDATE items SET version = version + 1 FROM pairs WHERE id = number AND name <> ''",
    "UPDATE items SET label = 'x' WHERE id IN (SELECT number FROM pairs)",
    "UPDATE items SET (label, quantity) = (SELECT name, number FROM pairs WHERE value = items.id)",
    "UPDATE pairs SET value = 0 WHERE (name, number) = ('a', 2)",
    "UPDATE pairs SET value = 0 WHERE (name, number) IN (('a', 2), ('b', 1), ('b', 5000000000))",
    "UPDATE pairs SET value = 0 WHERE name = 'a' AND number IN (1, 2, 3)",
    "UPDATE pairs SET value = 0 WHERE name IN ('a', 'b') AND number IN (1, 3)",
    "UPDATE pairs SET value = 0 WHERE name = 'a'",
    "DELETE FROM items WHERE id = 1",
    "DELETE FROM items WHERE id = ANY ('{1,1,9}')",
    "DELETE FROM items WHERE id > 2",
    "DELETE FROM items",
    "DELETE FROM items USING pairs WHERE id = number",
    "DELETE FROM pairs WHERE (name, number) IN (VALUES ('a', 1), ('', 1), ('c', 1))",
    "DELETE FROM pairs WHERE (number, name) IN (SELECT * FROM unnest('{2}'::int[], '{a}'::text[]))",
    "DELETE FROM items WHERE EXISTS (SELECT FROM pairs WHERE number = items.id)",
]

# These are blind because the tablet evaluates them. With RETURNING, the gateway does.
PROGRAM_STATEMENTS = [
    UPSERT + "label = excluded.label WHERE items.label IS DISTINCT FROM 'two'",
    UPSERT + "label = 'x' WHERE items IS DISTINCT FROM excluded",
    UPSERT + "low = 2",
    "INSERT INTO items (id) VALUES (7), (7) ON CONFLICT (id)"
    " DO UPDATE SET version = items.version * 2",
    "UPDATE items SET version = version * 2 WHERE id = 1",
    "UPDATE items SET low = high, high = low WHERE id IN (2, 3)",
    "UPDATE items SET low = low + 1 WHERE id IN (1, 2)",
    "UPDATE items SET label = 'x' WHERE id = 1 AND version = 11",
    "DELETE FROM items WHERE id IN (1, 2) AND version < 15",
    "UPDATE items SET label = 'x' WHERE id = 1 OR version = 30",
    "UPDATE items SET version = 100 / (version - 30)",
    "DELETE FROM items WHERE label IS NULL OR ratio > 1",
]
BLIND_STATEMENTS += PROGRAM_STATEMENTS

EVALUATED_STATEMENTS = [
    *(f"{statement} RETURNING old.id" for statement in PROGRAM_STATEMENTS),
    UPSERT + "label = (SELECT max(name) FROM pairs)",
    "INSERT INTO items (id) VALUES (1), (5) ON CONFLICT (id) DO NOTHING RETURNING id",
    UPSERT + "label = excluded.label RETURNING *, old.label, new.label",
    UPSERT + "version = greatest(items.version, excluded.version), label = items.label || '+'",
    UPSERT + "id = excluded.id",
    "UPDATE items SET id = 1, label = 'x' WHERE id = 1",
    "UPDATE items SET label = 'x' WHERE id = 1 AND version = 10 RETURNING *",
    "UPDATE items SET label = 'x' WHERE version > 15 RETURNING id, old.label, label",
    "UPDATE items SET version = (SELECT count(*) FROM pairs WHERE value < items.version / 10)",
    "UPDATE items SET label = 'x' WHERE quantity IN (SELECT number FROM pairs)",
    "UPDATE items SET label = name FROM pairs WHERE version = value * 10 RETURNING id, pairs.*",
    "UPDATE items SET label = 'x' WHERE version < 25 + random()",
    "DELETE FROM items WHERE id = 1 RETURNING *, new.id",
]


def reset_tables(comparison):
    for statement in ("DELETE FROM items", "DELETE FROM pairs", ITEM_ROWS, PAIR_ROWS):
        comparison.compare_statement(statement)


@pytest.fixture
def tables(comparison):
    comparison.create_table("items", ITEM_COLUMNS)
    comparison.create_table(
        "pairs", "value integer, name text, number integer, PRIMARY KEY (name, number)"
    )
    reset_tables(comparison)
    return comparison


def test_statements_match_postgresql_in_autocommit_mode(tables, subtests):
    for statement in BLIND_STATEMENTS + EVALUATED_STATEMENTS:
        with subtests.test(statement):
            reset_tables(tables)
            tables.compare_statement(statement)
            tables.compare_tables()


@pytest.mark.parametrize("isolation_level", ["READ COMMITTED", "REPEATABLE READ"])
def test_statements_match_postgresql_twice_in_a_transaction(tables, subtests, isolation_level):
    for statement in BLIND_STATEMENTS + EVALUATED_STATEMENTS:
        with subtests.test(statement):
            tables.compare_statement("ROLLBACK")
            reset_tables(tables)
            tables.compare_statement(f"BEGIN ISOLATION LEVEL {isolation_level}")
            for _ in range(2):
                tables.compare_statement(statement)
                tables.compare_tables()
            tables.compare_statement("COMMIT")
            tables.compare_tables()


def test_explain_names_the_write_method(tables, subtests):
    for statements, method in (
        (BLIND_STATEMENTS, "Blind Write"),
        (EVALUATED_STATEMENTS, "Compare and Set"),
    ):
        for statement in statements:
            plan = fetch_value(tables.connection, f"EXPLAIN (FORMAT JSON) {statement}")
            with subtests.test(statement):
                assert plan[0]["Plan"]["Method"] == method, statement
    tables.compare_tables()


@pytest.mark.parametrize(
    "condition",
    [
        "(name, number) IN (('a', 1), ('b', 2))",
        "name = 'a' AND number = ANY ('{1,2}')",
        "(name, number) IN (SELECT * FROM unnest('{a}'::text[], '{1}'::int[]))",
    ],
)
def test_write_by_key_does_not_scan(tables, condition):
    plan = fetch_rows(tables.connection, f"EXPLAIN UPDATE pairs SET value = 1 WHERE {condition}")
    assert "NyalaScan" not in str(plan)


def test_rejected_statements_change_nothing(tables):
    for statement in [
        "UPDATE items SET label = 'x' RETURNING (SELECT 1 FROM pairs WHERE value = items.id)",
        "INSERT INTO items (id) VALUES (9) RETURNING xmax",
        UPSERT + "label = (SELECT name FROM pairs WHERE value = excluded.id)",
        "MERGE INTO items USING pairs ON id = value WHEN MATCHED THEN DELETE"
        " RETURNING (SELECT merge_action())",
        "SELECT * FROM items FOR UPDATE",
        "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE; DELETE FROM items",
    ]:
        assert observe_statement(tables.connection, statement) == "0A000", statement
    tables.compare_statement("INSERT INTO items (id) VALUES (9) ON CONFLICT (label) DO NOTHING")
    tables.compare_tables()


def test_prepared_statements_use_current_parameters(tables):
    for number in range(12):
        for statement, parameters in [
            ("INSERT INTO items (id, price) VALUES (%s, %s)", (number, number / 3)),
            ("UPDATE items SET price = price - %s WHERE id = %s", (decimal.Decimal(number) / 8, 1)),
            ("UPDATE items SET version = version * %s WHERE id = ANY (%s)", (2, [number, 2])),
            ("DELETE FROM items WHERE id = %s RETURNING price", (number - 3,)),
        ]:
            tables.compare_statement(statement, parameters, prepare=True)
    tables.compare_tables()


@pytest.mark.parametrize(
    "last_row",
    [
        "(30, DEFAULT, NULL, 1.005)",
        "(30, 'x'::text, '7', 2::bigint)",
        "(30, current_user::name::varchar(3), 1 + 1, 0)",
        "(30, 'more than 8', 0, 0)",
        "(30, '', 32768, 0)",
        "(NULL, '', 0, 0)",
        "(1, '', 0, 0)",
    ],
)
def test_long_values_lists_match_postgresql(tables, last_row):
    insert = "INSERT INTO items (id, label, quantity, price) VALUES "
    rows = "".join(f"({key}, 'n{key}', -{key}, {key}.555), " for key in range(10, 20))
    tables.compare_statement(f"{insert}{rows}{last_row} RETURNING *")
    for offset in range(8):
        parameters = [value for key in range(10) for value in (key + offset, None, offset, key / 8)]
        statement = insert + ", ".join(["(%s, %s, %s, %s)"] * 10)
        statement += " ON CONFLICT (id) DO UPDATE SET quantity = excluded.quantity"
        tables.compare_statement(statement, parameters, prepare=True)
    tables.compare_tables()


def test_long_values_list_evaluates_defaults_for_each_row(session):
    session.execute("CREATE TABLE t (id uuid PRIMARY KEY DEFAULT uuidv7(), value int)")
    assert session.execute("INSERT INTO t (value) VALUES " + ", ".join(["(1)"] * 20)).rowcount == 20


def test_writes_through_views_and_functions(tables):
    for connection, scope in ((tables.connection, ""), (tables.reference_connection, "TEMP")):
        connection.execute(f"CREATE {scope} VIEW recent AS SELECT * FROM items WHERE version > 15")
    for statement in [
        "UPDATE recent SET label = 'x' WHERE id IN (1, 2)",
        "DELETE FROM recent WHERE id = 3 RETURNING label",
        "INSERT INTO recent (id) VALUES (8)",
        """DO $$ DECLARE total bigint; BEGIN
            FOR number IN 20..25 LOOP INSERT INTO items (id) VALUES (number); END LOOP;
            BEGIN INSERT INTO items (id) VALUES (30), (20);
            EXCEPTION WHEN unique_violation THEN NULL; END;
            COMMIT;
            UPDATE items SET version = version + 5 WHERE id = 20 RETURNING version INTO total;
            INSERT INTO pairs SELECT count(*), 'count', total FROM items;
        END $$""",
        "DO $$ BEGIN DELETE FROM items; RAISE 'failure'; END $$",
        "DELETE FROM items; SELECT 1 / 0",
    ]:
        tables.compare_statement(statement)
        tables.compare_tables()


def test_error_in_a_pipeline_rolls_back_earlier_statements(tables):
    connection = tables.connection
    with pytest.raises(psycopg.errors.UniqueViolation), connection.cursor() as cursor:
        cursor.executemany("INSERT INTO items (id) VALUES (%s)", [(5,), (6,), (1,)])
    tables.compare_tables()


TYPE_SAMPLES = {
    "boolean": [False, True],
    "smallint": [-32768, 0, 32767],
    "integer": [-(2**31), 2**31 - 1],
    "bigint": [-(2**63), 2**63 - 1],
    "real": ["-Infinity", "-1.1", "1e-40", "NaN"],
    "double precision": ["-Infinity", "5e-324", "0.1", "NaN"],
    "numeric(4, 4)": ["-0.9999", "0", "0.0001", "0.1"],
    "numeric(18, 3)": ["-999999999999999.999", "0.001", "10000", "12345.678"],
    "numeric(38, 0)": ["-" + "9" * 38, "1e36", "0"],
    "numeric(38, 37)": ["-9." + "9" * 37, "1e-37", "1"],
    "text": ["", "a", "é世界😀", "x" * 5000],
    "varchar(3)": ["", "世界😀"],
    "bytea": [b"", b"\x00", b"\x00\x00\xff"],
    "uuid": [uuid.UUID(int=0), uuid.UUID(int=2**128 - 1)],
    "date": ["-infinity", "4713-01-01 BC", datetime.date(1969, 12, 31), "5874897-12-31"],
    "timestamp": ["-infinity", "4713-01-01 BC", "1969-12-31 23:59:59.999999", "infinity"],
    "timestamptz": ["2000-01-01 00:00:00+05:30", "294246-01-01", "infinity"],
}


@pytest.mark.parametrize("type_name", TYPE_SAMPLES)
def test_values_round_trip_as_keys_and_cells(comparison, type_name):
    comparison.create_table("samples", f"key {type_name} PRIMARY KEY, cell {type_name}")
    for value in TYPE_SAMPLES[type_name]:
        comparison.compare_statement("INSERT INTO samples VALUES (%s, NULL)", (value,))
        result = comparison.compare_statement(
            "UPDATE samples SET cell = %s WHERE key = %s", (value, value)
        )
        assert result[0] == "UPDATE 1"
    comparison.compare_statement("SELECT key::text, cell::text FROM samples")


def test_values_that_cannot_be_stored_are_rejected(session):
    session.execute("CREATE TABLE t (id text PRIMARY KEY, amount numeric(5), at timestamp, b text)")
    for column, value, sqlstate in [
        ("amount", "'NaN'", "22003"),
        ("at", "'294276-01-01'", "22008"),
        ("b", "repeat('x', 17 << 20)", "54000"),
    ]:
        statement = f"INSERT INTO t (id, {column}) VALUES ('a', NULL), ('b', {value})"
        assert observe_statement(session, statement) == sqlstate
    assert observe_statement(session, "INSERT INTO t VALUES (repeat('x', 17000))") == "54000"
    assert session.execute("DELETE FROM t WHERE id = repeat('x', 17000)").rowcount == 0
    assert fetch_value(session, "SELECT count(*) FROM t") == 0


def test_commit_timestamp_names_the_snapshot_of_a_write(session):
    session.execute("CREATE TABLE t (id integer PRIMARY KEY)")
    session.execute("INSERT INTO t VALUES (1)")
    timestamp = int(fetch_value(session, "SHOW nyala.last_commit_timestamp"))
    for offset, expected_count in ((-1, 0), (0, 1)):
        session.execute(f"SET nyala.snapshot_timestamp = {timestamp + offset}")
        assert fetch_value(session, "SELECT count(*) FROM t") == expected_count


@pytest.mark.parametrize(
    "statement",
    [
        "INSERT INTO totals SELECT id, sum_totals() FROM generate_series(10, 14) id",
        "INSERT INTO totals VALUES (sum_totals(), 1), (sum_totals(), 1) RETURNING *",
        "COPY totals (id) FROM PROGRAM 'seq 10 14'",
        "UPDATE totals SET total = sum_totals()",
        "UPDATE totals SET total = total * sum_totals()",
        "INSERT INTO totals SELECT id, increment_total(id - 1) FROM generate_series(4, 7) id",
    ],
)
def test_a_volatile_function_sees_the_earlier_rows_of_its_statement(comparison, statement):
    comparison.connection.execute(
        """
        CREATE FUNCTION sum_totals() RETURNS int LANGUAGE plpgsql
        AS 'BEGIN RETURN (SELECT sum(total) FROM totals); END';
        CREATE FUNCTION increment_total(key int) RETURNS int LANGUAGE plpgsql
        AS 'BEGIN UPDATE totals SET total = total + 1 WHERE id = key; RETURN found::int; END'
        """
    )
    comparison.create_table("totals", "id int PRIMARY KEY, total int DEFAULT sum_totals()")
    comparison.compare_statement("INSERT INTO totals VALUES (1, 2), (2, 2), (3, 2)")
    comparison.compare_statement(statement)
    comparison.compare_statement("SELECT total FROM totals")
    late_call = (
        "INSERT INTO totals SELECT id, CASE WHEN id > 105 THEN sum_totals() END"
        " FROM generate_series(100, 110) id"
    )
    assert comparison.compare_statement(late_call) == ("INSERT 0 11", [])
    comparison.compare_statement("SELECT total FROM totals")
