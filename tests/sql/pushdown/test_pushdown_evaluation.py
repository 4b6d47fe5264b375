"""Pushdown evaluates what PostgreSQL evaluates, keeps every value, and reveals no hidden row."""

import uuid

import pytest
from sql.read.test_read_scans import use_new_role

ITEM_COLUMNS = (
    "id integer PRIMARY KEY, category integer, amount integer, reading float8, single real"
)
FAILING_VALUES = [
    "(SELECT id FROM items)",
    "(SELECT 1 / min(amount - 10) FROM items)",
    "current_setting('search_path')::integer",
    "divide_by_zero()",
]


@pytest.fixture(scope="session")
def tables(sample_tables):
    rows = [(1, 1, 10, "-0", "-0"), (2, 1, 20, 1, 1), (3, 2, 30, 2, 2)]
    sample_tables.create_table("items", ITEM_COLUMNS, rows)
    sample_tables.create_table("no_items", ITEM_COLUMNS, [])
    edges = [(node, 2 * node + offset) for node in range(1, 8) for offset in (0, 1)]
    sample_tables.create_table(
        "edges", "source int, target int, PRIMARY KEY (source, target)", edges
    )
    sample_tables.connection.execute(
        "CREATE FUNCTION divide_by_zero() RETURNS integer STABLE LANGUAGE plpgsql"
        " AS 'DECLARE zero integer := 0; BEGIN RETURN 1 / zero; END'"
    )
    return sample_tables


@pytest.mark.parametrize(
    ("query", "expected_rows"),
    [
        (
            "WITH RECURSIVE reached (node) AS (SELECT 1 UNION ALL (SELECT target FROM reached"
            " JOIN edges ON source = node LIMIT 1000)) SELECT count(*) FROM reached",
            [(15,)],
        ),
        (
            "SELECT count(*), count_call() FROM (SELECT id FROM items"
            " JOIN generate_series(count_call(), 3) n ON id = n LIMIT 9) joined",
            [(3, 2)],
        ),
        (
            "SELECT totals.* FROM (VALUES (7), (8)) keys (k),"
            " LATERAL (SELECT k, count(*) FROM items GROUP BY ROLLUP (k)) totals ORDER BY 1",
            [(7, 3), (8, 3), (None, 3), (None, 3)],
        ),
        (
            "SELECT category, sum(amount) FROM items a WHERE id < 4 GROUP BY ROLLUP (category)"
            " HAVING EXISTS (SELECT FROM items b WHERE b.amount = sum(a.amount)) ORDER BY 1",
            [(1, 30), (2, 30)],
        ),
    ],
)
def test_returns_known_rows(tables, query, expected_rows):
    assert tables.connection.execute(query).fetchall() == expected_rows


@pytest.mark.parametrize(
    "query",
    [
        "SELECT id, reading, atan2(reading, -1) FROM items WHERE id < 3 GROUP BY id",
        "SELECT reading, single, count(*) FROM items GROUP BY 1, 2",
        "SELECT reading, count(*) FROM items GROUP BY 1 HAVING reading < 2 ORDER BY 1 LIMIT 1",
        "SELECT DISTINCT reading, -reading, reading * 2 FROM items",
        "SELECT reading, count(*) FROM items GROUP BY ROLLUP (reading)",
        "SELECT category, category, count(*) FROM items GROUP BY CUBE (1, 2)",
        "SELECT array_agg(DISTINCT reading) FROM items",
        "SELECT sum(reading), avg(reading), avg(single), min(reading), max(single),"
        " stddev_pop(reading) FROM items WHERE id = 1",
        "SELECT sum(reading), avg(reading) FROM items WHERE id = 1 GROUP BY ROLLUP (category)",
        "SELECT sum(reading * 0), sum(reading * '-0'::float8) FROM items WHERE id > 1",
        "SELECT abs(reading), floor(reading), ceil(reading - 1.5), trunc(reading - 1.5),"
        " greatest(reading, 0), least(0, reading), reading::real, count(*) FROM items"
        " GROUP BY id, 1, 2, 3, 4, 5, 6, 7",
        "SELECT CASE WHEN id = 1 THEN 1.0 ELSE 2.500 END, amount / 8.0, count(*) FROM items"
        " GROUP BY 1, 2",
    ],
)
def test_grouping_keeps_values(tables, query):
    # The comparison of plain floating-point outputs ignores the sign of zero.
    outcome = tables.assert_same_outcome(f"SELECT groups::text FROM ({query} OFFSET 0) groups")
    assert not isinstance(outcome, str)


@pytest.mark.parametrize("value", FAILING_VALUES)
@pytest.mark.parametrize(
    "query",
    [
        "SELECT id FROM no_items WHERE CASE WHEN id > 0 THEN amount = {} END",
        "SELECT id FROM items WHERE category > 5 AND (amount + {} = 0) IS TRUE",
        "SELECT id FROM items WHERE (amount > 0 OR amount + {} = 0) IS TRUE",
        "SELECT id FROM items WHERE category > 5 ORDER BY amount + {} LIMIT 1",
        "SELECT sum(amount + {}) FROM no_items",
        "SELECT sum(amount + {}) FROM items WHERE id::text ~ '(?s)x'",
        "SELECT sum(amount + {}) FILTER (WHERE category > 5) FROM items",
        "SELECT sum(amount + {}) FROM items JOIN edges ON target = -id",
        "SELECT sum(CASE WHEN category > 5 THEN {} ELSE amount END) FROM items",
        "SELECT sum(CASE WHEN id::text ~ '(?s)x' THEN amount + {} END) FROM items",
        "SELECT sum(coalesce(amount, {})) FROM items",
        "SELECT category FROM items GROUP BY 1 HAVING CASE WHEN count(*) > 5 THEN sum(id) > {} END",
    ],
)
def test_skips_value_that_no_row_reaches(tables, query, value):
    assert not isinstance(tables.assert_same_outcome(query.format(value)), str)


@pytest.mark.parametrize("value", FAILING_VALUES[1:])
def test_raises_error_of_value_that_a_row_reaches(tables, value):
    query = f"SELECT sum(CASE WHEN category = 2 THEN {value} END) FROM items"
    assert isinstance(tables.assert_same_outcome(query), str)


@pytest.mark.parametrize(
    "condition",
    [
        "started AT TIME ZONE 'No/Zone' > local_time",
        "label LIKE 'a\\'",
        "date_trunc('no unit', started) > finished",
        "extract('no field' FROM started) > 0",
        "substr(label, 1, -1) = ''",
    ],
)
def test_skips_invalid_argument_that_no_row_reaches(tables, condition):
    query = f"SELECT count(*) FROM samples WHERE CASE WHEN id < 0 THEN {condition} END"
    assert not isinstance(tables.assert_same_outcome(query), str)


def test_pushes_filter_on_a_subquery(tables):
    tables.assert_execution(
        "SELECT count(*) FROM items WHERE id = (SELECT max(source) / 3 FROM edges)"
    )


def list_plan_counters(tables, query):
    names = ("Rows Received", "Fallbacks", "Rows Removed by Filter", "Actual Rows", "Actual Loops")
    # PostgreSQL evaluates leakproof conditions first, which decides whether it runs a subplan.
    nodes = [node for node in tables.explain_query(query) if "Subplan Name" not in node]
    return [[node.get(name) for name in names] for node in nodes]


@pytest.mark.parametrize("protection", ["policy", "view"])
@pytest.mark.parametrize(
    "visibility",
    [
        "owner = current_user",
        "owner ~ '(?s)^mine'",
        "(id IN (SELECT source FROM edges)) IS TRUE",
        "id < 5 OR amount > (SELECT 'NaN'::numeric)",
    ],
)
def test_plans_do_not_depend_on_hidden_rows(tables, protection, visibility):
    name = f"secrets_{uuid.uuid4().hex[:12]}"
    columns = "id integer PRIMARY KEY, owner text, secret text, amount integer"
    tables.create_table(
        name, columns, [(1, "mine", "z", 1), (20, "other", "abc", 0), (21, "other", "abc", 0)]
    )
    source = name if protection == "policy" else f"{name}_view"
    definitions = {
        "policy": [
            f"ALTER TABLE {name} ENABLE ROW LEVEL SECURITY",
            f"CREATE POLICY visibility ON {name} USING ({visibility})",
        ],
        "view": [
            f"CREATE VIEW {source} WITH (security_barrier) AS"
            f" SELECT * FROM {name} WHERE {visibility}"
        ],
    }
    queries = [
        template.format(source)
        for template in [
            "SELECT * FROM {} WHERE secret LIKE 'a%'",
            "SELECT * FROM {} WHERE secret = 'abc'",
            "SELECT * FROM {} WHERE secret < 'b' ORDER BY id LIMIT 1",
            "SELECT * FROM {} WHERE 1 / amount > 0",
            "SELECT count(*) FROM {} WHERE secret = 'abc'",
            "SELECT count(*) FROM {} WHERE 1 / amount > 0",
            "SELECT secret, sum(1 / amount) FROM {} GROUP BY 1",
            "SELECT count(*) FROM {} JOIN (VALUES ('abc'), ('x')) guesses (secret) USING (secret)",
        ]
    ]
    grant = f"GRANT SELECT ON {source}, edges TO {{role}}"
    with use_new_role(tables, *definitions[protection], grant) as connection:
        expected_counters = [list_plan_counters(tables, query) for query in queries]
        with tables.use_setting("role", "none"):
            connection.execute(f"UPDATE {name} SET secret = 'q' || id, amount = id WHERE id > 1")
        for query, expected in zip(queries, expected_counters, strict=True):
            assert list_plan_counters(tables, query) == expected, query
