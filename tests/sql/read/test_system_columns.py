"""A system column of a Nyala table has PostgreSQL's value, or the statement fails with 0A000."""

import pytest
from sql.statements import try_statement

ALL_PAGES = "ctid BETWEEN '(0,0)' AND '(4294967295,0)'"
# {0} is the column.
STATEMENTS = [
    "SELECT {0} FROM items",
    "SELECT id FROM items WHERE {0}::text <> ''",
    "SELECT id FROM items WHERE id > 0 OR {0}::text = ''",
    "SELECT count(*) FROM items WHERE {0}::text <> ''",
    "SELECT count({0}) FROM items",
    "SELECT count(DISTINCT {0}::text) FROM items",
    "SELECT count(*) FILTER (WHERE {0}::text <> '') FROM items",
    "SELECT count(*) FROM items GROUP BY {0}",
    "SELECT amount FROM items GROUP BY amount HAVING max({0}::text) <> ''",
    "SELECT DISTINCT ON ({0}::text) id FROM items",
    "SELECT id FROM items ORDER BY {0}::text LIMIT 1",
    "SELECT rank() OVER (ORDER BY {0}::text) FROM items",
    "SELECT count(*) FROM items a JOIN items b ON a.{0} = b.{0}",
    "SELECT a.id FROM items a LEFT JOIN items b ON a.amount = b.amount AND a.{0}::text = ''",
    "SELECT a.id FROM items a LEFT JOIN items b ON a.amount = b.amount AND b.{0}::text = ''",
    "SELECT id FROM items a WHERE EXISTS (SELECT FROM local WHERE label = a.{0}::text OFFSET 0)",
    "SELECT part FROM items, string_to_table({0}::text, ',') part",
    "SELECT FROM (SELECT {0} c FROM items UNION ALL SELECT {0} FROM local) WHERE c::text = ''",
    "COPY (SELECT id FROM items WHERE {0}::text = '') TO '/dev/null'",
    "COPY items (id) FROM PROGRAM 'echo 9' WHERE {0}::text = ''",
    "INSERT INTO items VALUES (9, 9) RETURNING {0}",
    "INSERT INTO items VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET amount = 0"
    " WHERE items.{0}::text = ''",
    "UPDATE items SET amount = length({0}::text)",
    "UPDATE items SET amount = 0 WHERE {0}::text = ''",
    "UPDATE items SET amount = 0 WHERE id = 1 AND {0}::text = ''",
    "UPDATE items SET amount = 0 RETURNING old.{0}",
    "DELETE FROM items WHERE {0}::text = ''",
    "DELETE FROM items WHERE {0} IN (SELECT {0} FROM items LIMIT 1)",
    "DELETE FROM items a USING items b WHERE a.amount = b.amount AND a.{0}::text < b.{0}::text",
    "UPDATE local SET label = items.{0}::text FROM items",
    "DELETE FROM local USING items WHERE items.{0}::text = ''",
    "MERGE INTO local USING items ON label = items.{0}::text WHEN MATCHED THEN DELETE",
]


@pytest.fixture
def tables(comparison):
    comparison.create_table("items", "id int PRIMARY KEY, amount int")
    comparison.compare_statement("INSERT INTO items VALUES (1, 1), (2, 1), (3, 2)")
    comparison.compare_statement("CREATE TEMPORARY TABLE local AS SELECT 'a' AS label")
    return comparison


@pytest.mark.parametrize("column", ["ctid", "xmin", "xmax", "cmin", "cmax"])
def test_rejects_a_column_without_a_value_in_every_clause(tables, column):
    for statement in STATEMENTS:
        assert try_statement(tables.connection, statement.format(column)) == "0A000", statement


@pytest.mark.parametrize(
    "condition",
    [
        "ctid = '(0,1)'",
        "ctid <> '(0,1)'",
        "ctid > '(0,1)'",
        "ctid >= '(0,2)'",
        "ctid IN ('(0,1)', '(0,2)')",
        "ctid BETWEEN '(0,0)' AND '(1000,0)'",
        "ctid BETWEEN '(1000,0)' AND '(4294967295,0)'",
        "'(4294967295,0)' <= ctid",
        f"NOT {ALL_PAGES}",
    ],
)
def test_rejects_a_part_of_the_pages(tables, condition):
    for command in ["SELECT", "DELETE"]:
        statement = f"{command} FROM items WHERE {condition}"
        assert try_statement(tables.connection, statement) == "0A000"


@pytest.mark.parametrize(
    "condition",
    [ALL_PAGES, "ctid >= '(0,1)' AND ctid < '(4294967295,0)'", "'(0,0)' < ctid", "ctid NOTNULL"],
)
def test_reads_all_pages(tables, condition):
    tables.compare_statement(f"SELECT count(*) FROM items WHERE {condition}")
    tables.compare_statement(f"SELECT * FROM items WHERE {condition} AND amount = 1")


@pytest.mark.parametrize("column", ["ctid", "xmin", "cmin"])
def test_a_table_without_a_key_has_no_further_columns(session, column):
    session.execute("CREATE TABLE items (id int); INSERT INTO items VALUES (1)")
    for command in ["SELECT FROM items", "DELETE FROM items", "UPDATE items SET id = 2"]:
        assert try_statement(session, f"{command} WHERE {column}::text <> ''") == "0A000"


def test_rejects_a_policy_on_ctid(tables):
    script = """
        BEGIN; ALTER TABLE items ENABLE ROW LEVEL SECURITY;
        CREATE POLICY later_rows ON items USING (ctid > '(0,2)');
        SET ROLE pg_read_all_data"""
    tables.connection.execute(script)
    assert try_statement(tables.connection, "SELECT id FROM items") == "0A000"
    tables.connection.execute("ROLLBACK")


def test_tableoid_has_its_value_in_queries(tables):
    for query in [
        "SELECT id FROM items WHERE tableoid = 'items'::regclass",
        "SELECT id FROM items WHERE id = 2 AND tableoid = 'items'::regclass",
        "SELECT count(*) FROM items WHERE tableoid <> 'items'::regclass",
        "SELECT count(tableoid), count(DISTINCT tableoid), max(tableoid)::regclass FROM items",
        "SELECT tableoid::regclass, sum(amount) FROM items GROUP BY tableoid",
        "SELECT DISTINCT ON (tableoid) id FROM items ORDER BY tableoid, id DESC",
        "SELECT tableoid::regclass, id FROM items ORDER BY tableoid, id LIMIT 2",
        "SELECT count(*) FROM items a JOIN items b ON a.tableoid = b.tableoid",
        "SELECT b.tableoid::regclass, count(*) FROM items a JOIN items b USING (amount) GROUP BY 1",
        "SELECT (SELECT tableoid::regclass FROM items b WHERE b.id = a.amount) FROM items a",
    ]:
        assert not isinstance(tables.compare_statement(query), str), query


@pytest.mark.parametrize(
    ("statement", "expected"),
    [
        ("DELETE FROM items WHERE tableoid = 'items'::regclass", "DELETE 3"),
        ("UPDATE items SET amount = 0 WHERE id = 1 RETURNING tableoid::regclass", [("items",)]),
        ("INSERT INTO items VALUES (9, 9) RETURNING tableoid::regclass", [("items",)]),
        (
            "ALTER TABLE items ADD CHECK (tableoid <> 0); INSERT INTO items VALUES (9)",
            "ALTER TABLE",
        ),
    ],
)
def test_a_write_never_has_a_wrong_tableoid(tables, statement, expected):
    assert try_statement(tables.connection, statement) in (expected, "0A000")
