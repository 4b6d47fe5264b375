"""Queries with large constants neither exceed a tablet server's memory limit nor stall it."""

from concurrent.futures import ThreadPoolExecutor

import pytest

LIMIT_MIB = 256
JOIN = "FROM orders JOIN customers ON customers.id = customer_id"


@pytest.fixture
def small_cluster(create_cluster):
    return create_cluster(
        "--tserver-flag=--threads=4", tservers=1, masters=1, memory_limit=f"{LIMIT_MIB}MiB"
    )


@pytest.fixture
def orders_session(small_cluster):
    session = small_cluster.open_connection()
    session.execute("CREATE TABLE orders (id bigint PRIMARY KEY, customer_id bigint, amount int)")
    session.execute("CREATE TABLE customers (id bigint PRIMARY KEY, region int)")
    session.execute("INSERT INTO customers SELECT g * 50, g % 20 FROM generate_series(1, 150000) g")
    session.execute(
        "INSERT INTO orders SELECT g, (g % 150000 + 1) * 50, 1 FROM generate_series(1, 900000) g"
    )
    session.execute("ANALYZE")
    return session


def test_concurrent_joins(small_cluster, orders_session):
    query = f"SELECT region, sum(amount) {JOIN} GROUP BY 1 ORDER BY 1"
    sessions = [small_cluster.open_connection() for _ in range(12)]
    with ThreadPoolExecutor(len(sessions)) as pool:
        for rows in pool.map(lambda session: session.execute(query).fetchall(), sessions):
            assert rows == [(region, 45_000) for region in range(20)]
    assert small_cluster.read_peak_resident_bytes() >> 20 <= LIMIT_MIB


def test_pivot_over_join(small_cluster, orders_session):
    columns = ", ".join(f"sum(amount) FILTER (WHERE region = {region})" for region in range(20))
    assert orders_session.execute(f"SELECT {columns} {JOIN}").fetchone() == (45_000,) * 20
    assert small_cluster.read_peak_resident_bytes() >> 20 <= LIMIT_MIB


def test_long_lists(small_cluster, orders_session):
    customers = "customer_id = ANY (ARRAY(SELECT generate_series(0, 100000000, 50)))"
    query = f"FROM orders WHERE id <= 100 AND {customers}"
    assert orders_session.execute(f"SELECT count(*) {query}").fetchone() == (100,)
    assert orders_session.execute(f"SELECT id {query}").rowcount == 100
    keys = list(range(899_990, 2_200_000))
    rows = orders_session.execute("SELECT id FROM orders WHERE id = ANY (%s::bigint[])", [keys])
    assert sorted(rows) == [(key,) for key in keys[:11]]
    assert small_cluster.read_peak_resident_bytes() >> 20 <= LIMIT_MIB


def test_a_rejected_list_keeps_the_other_conditions_pushed(orders_session):
    query = """EXPLAIN (ANALYZE, FORMAT JSON) SELECT id FROM orders
               WHERE id <= 100 AND customer_id = ANY (%s::bigint[])"""
    (explanation,) = orders_session.execute(query, [list(range(0, 30_000_000, 60))]).fetchone()[0]
    assert explanation["Plan"]["Fallbacks"] == 1
    assert explanation["Plan"]["Rows Received"] == 100


def test_a_rejected_list_keeps_the_lookups_of_a_join_batched(orders_session):
    orders_session.execute("SET enable_hashjoin = off; SET enable_mergejoin = off")
    query = """EXPLAIN (ANALYZE, FORMAT JSON) SELECT orders.id
               FROM customers LEFT JOIN orders
                   ON orders.id = customers.id AND customer_id = ANY (%s::bigint[])
               WHERE customers.id <= 3000"""
    (explanation,) = orders_session.execute(query, [list(range(30, 30_000_000, 60))]).fetchone()[0]
    lookups = explanation["Plan"]
    while "Plans" in lookups:
        lookups = lookups["Plans"][-1]
    assert lookups["Actual Loops"] == 60
    assert round(lookups["Actual Rows"] * 60) == 20
    assert lookups["Requests"] < 15


def test_cross_product_of_long_keys(small_cluster):
    session = small_cluster.open_connection()
    session.execute("CREATE TABLE links (source text, target text, PRIMARY KEY (source, target))")
    keys = [f"{index:4000}" for index in range(256)]
    session.execute("INSERT INTO links VALUES (%s, %s), (%s, 'other')", keys[:3])
    query = "SELECT count(*) FROM links WHERE source = ANY (%s) AND target = ANY (%s)"
    assert session.execute(query, [keys, keys]).fetchone() == (1,)
    assert small_cluster.read_peak_resident_bytes() >> 20 <= LIMIT_MIB


def test_long_like_patterns(small_cluster):
    session = small_cluster.open_connection()
    session.execute("CREATE TABLE notes (id int PRIMARY KEY, body text, is_flagged bool)")
    session.execute("INSERT INTO notes VALUES (1, 'b' || repeat('a', 16000000) || 'b')")
    # A quadratic match takes minutes, and the statements fail when their calls time out.
    for pattern in ("%" + "_" * 2000 + "b%", "%" + "a" * 60_000 + "b%"):
        # PostgreSQL itself would evaluate an UPDATE whose pattern is a parameter.
        update = f"UPDATE notes SET is_flagged = true WHERE id = 1 AND body LIKE '{pattern}'"
        assert session.execute(update).rowcount == 1
        assert session.execute(f"SELECT id FROM notes WHERE body LIKE '{pattern}'").rowcount == 1
