"""A subquery has one result for the same parameters, however often it is copied or rescanned."""

import random

import pytest
from sql.reference_tables import COUNT_CALL_DEFINITION, ReferenceTables

KEYS = {"events": "PRIMARY KEY", "keyless_events": ""}
# Each returns an `id` of the group, which depends on the order of tied rows.
CHOICES = [
    "SELECT id FROM {rows} ORDER BY day DESC LIMIT 1",
    "SELECT id FROM {rows} LIMIT 1 OFFSET 1",
    "SELECT DISTINCT ON (customer) id FROM {rows} ORDER BY customer, day",
    "SELECT min(id) FROM (SELECT id, row_number() OVER (ORDER BY day) FROM {rows}) s"
    " WHERE row_number = 1",
    "SELECT (array_agg(id ORDER BY day))[1] FROM {rows}",
    "SELECT (ARRAY(SELECT id FROM {rows}))[1]",
    "SELECT min(id) FROM {rows} GROUP BY id % 7 ORDER BY min(day) LIMIT 1",
    "SELECT id FROM (VALUES (0), (1)) days (day) NATURAL JOIN {rows} ORDER BY day LIMIT 1",
]
SUMS = [
    "SELECT sum(amount) FROM {rows}",
    "SELECT stddev(amount) FROM {rows}",
    "SELECT max(avg) FROM (SELECT avg(amount) FROM {rows} GROUP BY day) s",
]


@pytest.fixture(params=["-1", "0"])
def tables(session, request):
    reference_tables = ReferenceTables(session)
    generator = random.Random(1)
    rows = [
        (index, index % 30, generator.randint(0, 1), generator.random()) for index in range(600)
    ]
    for name, key in KEYS.items():
        columns = f"id int {key}, customer int, day int, amount float8"
        reference_tables.create_table(name, columns, rows, tablet_count=6)
    with reference_tables.use_setting("nyala.distributed_query_rows", request.param):
        yield reference_tables
    reference_tables.drop_tables()


def list_subqueries(templates, customer="e.customer"):
    return [
        template.format(rows=f"{name} WHERE customer = {customer}")
        for template in templates
        for name in KEYS
    ]


def test_rescans_choose_one_row_per_group(tables, subtests):
    for subquery in list_subqueries(CHOICES):
        with subtests.test(subquery):
            for _ in range(3):
                tables.assert_same_outcome(f"SELECT customer FROM events e WHERE id = ({subquery})")


@pytest.mark.parametrize("customer", ["e.customer", "1"])
def test_copies_have_equal_values(tables, customer, subtests):
    for subquery in list_subqueries(CHOICES + SUMS, customer):
        with subtests.test(subquery):
            for _ in range(3):
                tables.assert_same_outcome(
                    f"SELECT count(*) FROM (SELECT ({subquery}) AS value FROM events e"
                    " WHERE id < 30) s WHERE value <> value"
                )


def test_deduplication_keeps_one_row_per_group(tables, subtests):
    connection = tables.connection
    for subquery in list_subqueries(CHOICES):
        with subtests.test(subquery), connection.transaction(force_rollback=True):
            connection.execute(f"DELETE FROM events e WHERE id <> ({subquery})")
            counts = connection.execute("SELECT count(*), count(DISTINCT customer) FROM events")
            assert counts.fetchone() == (30, 30)


@pytest.mark.parametrize("volatility", ["STABLE", "VOLATILE"])
@pytest.mark.parametrize("body", ["sql AS '{}'", "plpgsql AS 'BEGIN RETURN ({}); END'"])
def test_calls_of_a_function_have_equal_values(tables, volatility, body, subtests):
    connection = tables.connection
    first_rows = ["SELECT id FROM {rows} ORDER BY day"] if body.startswith("sql") else []
    for subquery in list_subqueries(CHOICES + SUMS + first_rows, "$1"):
        with subtests.test(subquery), connection.transaction(force_rollback=True):
            connection.execute(
                f"CREATE FUNCTION choose(int) RETURNS float8 {volatility} "
                f"LANGUAGE {body.format(subquery)}"
            )
            # These single calls cache a generic plan.
            for _ in range(7):
                connection.execute("SELECT choose(1)")
            query = "SELECT count(DISTINCT choose(customer)) FROM events WHERE customer = 1"
            assert connection.execute(query).fetchone() == (1,)


@pytest.mark.parametrize(
    "choice",
    [
        "SELECT DISTINCT ON (customer) id FROM events ORDER BY customer, day",
        "SELECT id FROM (SELECT id, row_number() OVER (PARTITION BY customer ORDER BY day)"
        " FROM events) s WHERE row_number = 1",
        "SELECT id FROM events ORDER BY day LIMIT 30",
    ],
)
def test_an_outer_copy_has_the_rows_of_a_subquery(tables, choice):
    connection = tables.connection
    queries = [
        f"SELECT id FROM ({choice}) s WHERE id NOT IN ({choice})",
        f"SELECT id FROM ({choice}) s WHERE id NOT IN ({choice}) ORDER BY 1 LIMIT 5",
        f"({choice}) EXCEPT ({choice}) LIMIT 5",
    ]
    for _ in range(5):
        assert [connection.execute(query).fetchall() for query in queries] == [[], [], []]
        with connection.transaction(force_rollback=True):
            deletion = f"WITH deleted AS (DELETE FROM events WHERE id IN ({choice})) {choice}"
            ids = [row_id for (row_id,) in connection.execute(deletion)]
            assert connection.execute("SELECT FROM events WHERE id = ANY (%s)", [ids]).rowcount == 0


@pytest.mark.parametrize(
    "query",
    [
        "SELECT customer FROM revenue WHERE total = (SELECT max(total) FROM revenue)",
        "SELECT id FROM orders JOIN revenue ON id = revenue.customer"
        " WHERE total = (SELECT max(total) FROM revenue)",
        "SELECT customer FROM revenue WHERE customer = 1 AND total IN (SELECT total FROM revenue)",
        "SELECT customer FROM orders GROUP BY 1"
        " HAVING sum(price) = (SELECT max(total) FROM revenue)",
        "SELECT customer FROM revenue WHERE total = get_best_total()",
        "SELECT row_count FROM overall WHERE total = (SELECT total FROM overall)",
        "SELECT FROM revenue WHERE total = (SELECT sum(price) FROM orders WHERE customer = 1)",
        "SELECT FROM revenue WHERE customer = 1"
        " AND total = (SELECT sum(price) FROM orders WHERE customer = 1)",
        "SELECT FROM orders GROUP BY id / 10000 HAVING sum(price) = (SELECT total FROM overall)",
        "SELECT FROM (SELECT sum(price) AS total FROM orders GROUP BY id / 10000) groups"
        " JOIN overall USING (total)",
        "SELECT FROM orders GROUP BY id / 10000 HAVING sum(price) IN (SELECT total FROM overall)",
        "SELECT FROM revenue r HAVING"
        " bool_and(total = (SELECT sum(price) FROM orders WHERE customer = r.customer))",
    ],
)
def test_copies_of_a_view_have_equal_sums(session, query):
    session.execute("""
        CREATE TABLE orders (id int PRIMARY KEY, customer int, price float8) WITH (tablets = 12);
        INSERT INTO orders SELECT n, n % 20, sqrt(n) FROM generate_series(0, 9999) n;
        CREATE VIEW revenue AS SELECT customer, sum(price) AS total FROM orders GROUP BY customer;
        CREATE VIEW overall AS SELECT sum(price) AS total, count(*) AS row_count FROM orders;
        CREATE FUNCTION get_best_total() RETURNS float8 STABLE
            RETURN (SELECT max(total) FROM revenue)
    """)
    assert {session.execute(query).rowcount for _ in range(30)} == {1}


@pytest.mark.parametrize(
    "query",
    [
        "SELECT customer, sum(amount) / (SELECT sum(amount) FROM events WHERE day = 1)"
        " FROM events WHERE day = 1 GROUP BY 1",
        "WITH totals AS (SELECT customer, sum(amount) FROM events GROUP BY 1)"
        " SELECT *, (SELECT sum(sum) FROM totals) FROM totals ORDER BY 2 LIMIT 3",
    ],
)
def test_shares_of_a_total_are_computed_on_the_servers(tables, query):
    nodes = tables.explain_query(query)
    providers = [node.get("Custom Plan Provider") for node in nodes if node["Actual Loops"]]
    assert "NyalaScan" not in providers


def test_a_function_has_the_rows_of_its_caller(tables):
    with tables.connection.transaction(force_rollback=True):
        tables.connection.execute("""
            CREATE VIEW latest AS
                SELECT DISTINCT ON (customer) id FROM events ORDER BY customer, day;
            CREATE FUNCTION is_latest(int) RETURNS bool STABLE RETURN $1 IN (TABLE latest)
        """)
        query = "SELECT id FROM latest WHERE NOT is_latest(id)"
        assert tables.connection.execute(query).fetchall() == []


@pytest.mark.parametrize("table", KEYS)
def test_a_volatile_function_runs_only_for_the_fetched_rows(tables, table):
    tables.connection.execute(COUNT_CALL_DEFINITION)
    subquery = f"""SELECT (e, count_call())::text FROM {table} e
        WHERE count_call() > 0 AND id >= n LIMIT 1"""
    with tables.connection.transaction():
        query = f"SELECT ({subquery}) FROM generate_series(0, 2) n"
        assert len(tables.connection.execute(query).fetchall()) == 3
        assert tables.connection.execute("SELECT count_call()").fetchone() == (7,)
