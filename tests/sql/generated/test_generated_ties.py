"""Generated statements use one order-dependent subquery twice, and must get one result."""

import random

import pytest
from sql.reference_tables import ReferenceTables
from sql.statement_generator import SEEDS, StatementGenerator

STATEMENT_COUNT = 60
COLUMNS = "id int, customer int, day int, amount float8, code char(4)"
TABLES = {"events": ", PRIMARY KEY (id)", "keyless": "", "coded": ", PRIMARY KEY (code)"}
GRAMMAR = {
    "table": list(TABLES),
    "source": [
        "<table>",
        "<table>",
        "(TABLE <table> UNION ALL TABLE <table>) u",
        "<table> JOIN (SELECT id FROM <table> WHERE id % 5 <> 0) j USING (id)",
        "(WITH c AS MATERIALIZED (TABLE <table>) TABLE c) m",
        "(SELECT id, customer, min(day) AS day, max(amount) amount FROM <table> GROUP BY 1, 2) g",
        "(SELECT DISTINCT id, customer, day, amount FROM <table>) d",
    ],
    "rows": ["<source> WHERE customer = @key <condition>"],
    "condition": ["", "", "AND id % 7 <> 0", "AND is_included(id)"],
    "order": ["", "ORDER BY day", "ORDER BY day DESC", "ORDER BY day > 5"],
    "choice": [
        "SELECT id FROM <rows> <order> LIMIT 1",
        "SELECT id FROM <rows> <order> LIMIT 1 OFFSET 2",
        "SELECT DISTINCT ON (customer) id FROM <rows>",
        "SELECT min(id) FROM (SELECT id, row_number() OVER (<order>) n FROM <rows>) w WHERE n = 2",
        "SELECT first_value(id) OVER (<order>) FROM <rows> LIMIT 1",
        "SELECT (array_agg(id <order>))[2] FROM <rows>",
        "SELECT any_value(id) FROM <rows>",
        "SELECT hashtext(string_agg(id::text, '')) FROM <rows>",
        "SELECT (ARRAY(SELECT id FROM <rows> <order>))[1]",
        "SELECT sum(id) FROM (SELECT id FROM <rows> <order> LIMIT 3) l",
        "SELECT sum(amount) FROM <rows>",
        "SELECT avg(amount * amount) FROM <rows>",
        "SELECT stddev(amount) FROM <rows>",
        "WITH r AS MATERIALIZED (SELECT id, day FROM <rows>) SELECT id FROM r <order> LIMIT 1",
    ],
    "volatility": ["STABLE", "VOLATILE"],
    "definition": [
        "float8 LANGUAGE sql AS $$<choice>$$",
        "float8 LANGUAGE sql AS $$SELECT id FROM <rows> <order>$$",
        "float8 LANGUAGE plpgsql AS $$BEGIN RETURN (<choice>); END$$",
        "int LANGUAGE plpgsql AS $$DECLARE n int; BEGIN SELECT id INTO n FROM <rows>;"
        " RETURN n; END$$",
        "int LANGUAGE plpgsql AS $$DECLARE n int; BEGIN FOR n IN SELECT id FROM <rows> LOOP"
        " RETURN n; END LOOP; RETURN 0; END$$",
        "float8 LANGUAGE plpgsql AS $$DECLARE n float8; total float8 = 0; BEGIN FOR n IN"
        " SELECT amount FROM <rows> LOOP total = total + n; END LOOP; RETURN total; END$$",
    ],
}
# Each returns 0.
REPETITIONS = [
    "SELECT count(DISTINCT (customer, ({correlated}))) - count(DISTINCT customer) FROM {outer}",
    "SELECT count(*) FROM (SELECT ({correlated}) AS value FROM {outer}) s WHERE value <> value",
    "SELECT count(*) FROM {outer} WHERE ({correlated}) <> ({correlated})",
    "SELECT count(*) WHERE ({constant}) <> ({constant})",
    "SELECT count(*) FROM (({constant}) EXCEPT ({constant})) s",
    "WITH v AS NOT MATERIALIZED ({constant}) SELECT count(*) FROM v a, v b WHERE a <> b",
    "SELECT count(DISTINCT (customer, value)) - count(DISTINCT customer)"
    " FROM {outer}, LATERAL ({correlated}) l (value)",
]
OUTER_ROWS = "(SELECT customer FROM events WHERE customer < 3 AND id < 100) e"


@pytest.fixture(params=["-1", "0"])
def tables(session, request):
    reference_tables = ReferenceTables(session)
    generator = random.Random(1)
    rows = [(n, n % 10, generator.randint(0, 1), generator.random(), f"c{n}") for n in range(600)]
    for name, key in TABLES.items():
        reference_tables.create_table(name, COLUMNS + key, rows, tablet_count=6)
    session.execute("""CREATE FUNCTION is_included(int) RETURNS bool LANGUAGE plpgsql
        AS 'BEGIN RETURN $1 % 7 <> 0; END'""")
    session.execute(f"SET nyala.distributed_query_rows = {request.param}")
    yield reference_tables
    reference_tables.drop_tables()


@pytest.mark.parametrize("seed", SEEDS)
def test_a_repeated_subquery_has_one_result(tables, seed):
    generator = StatementGenerator(seed, GRAMMAR)
    for _ in range(STATEMENT_COUNT):
        subquery = generator.expand_template("<choice>")
        query = generator.random.choice(REPETITIONS).format(
            correlated=subquery.replace("@key", "e.customer"),
            constant=subquery.replace("@key", "1"),
            outer=OUTER_ROWS,
        )
        assert tables.assert_same_outcome(query)[1] == [(b"0",)], query


@pytest.mark.parametrize("seed", SEEDS)
def test_the_calls_of_a_function_have_one_result(tables, seed):
    generator = StatementGenerator(seed, GRAMMAR)
    query = f"SELECT count(DISTINCT (customer, choose(customer))) FROM {OUTER_ROWS}"
    for _ in range(STATEMENT_COUNT // 3):
        definition = generator.expand_template("<definition> <volatility>").replace("@key", "$1")
        tables.connection.execute(f"CREATE FUNCTION choose(int) RETURNS {definition}")
        assert tables.connection.execute(query).fetchone() == (3,), definition
        tables.connection.execute("DROP FUNCTION choose")
