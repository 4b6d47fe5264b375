"""Reads reserve their memory before they allocate it, and keep completing beyond the limit."""

from concurrent.futures import ThreadPoolExecutor

import numpy
import nyala
import pytest
from faults.memory import assert_nodes_within

LIMIT_MIB = 256


@pytest.fixture
def small_cluster(create_cluster):
    return create_cluster(
        "--tserver-flag=--threads=8", tservers=1, masters=1, memory_limit=f"{LIMIT_MIB}MiB"
    )


def count_copied_rows(session, source):
    with session.cursor().copy(f"COPY {source} TO STDOUT") as copy:
        return sum(1 for _ in copy)


def add_long_default(session, row_count, default_bytes):
    session.execute("CREATE TABLE orders (id int PRIMARY KEY, amount int) WITH (tablets = 2)")
    session.execute(f"INSERT INTO orders SELECT generate_series(1, {row_count}), 1")
    session.execute(f"ALTER TABLE orders ADD terms text DEFAULT repeat('x', {default_bytes})")


def test_table_with_long_added_default_is_read_in_full(small_cluster, tmp_path):
    session = small_cluster.open_connection()
    add_long_default(session, 8000, 10_000)
    assert count_copied_rows(session, "orders") == 8000
    small_cluster.run_command("backup", tmp_path / "backup")
    small_cluster.run_command("export", "orders", tmp_path / "orders.parquet")
    session.execute("ALTER TABLE orders ALTER amount TYPE text")
    assert session.execute("SELECT sum(length(terms)) FROM orders").fetchone() == (80_000_000,)
    assert_nodes_within(small_cluster, LIMIT_MIB)


@pytest.mark.parametrize(
    ("query", "expected_length"),
    [
        ("SELECT terms FROM orders ORDER BY amount, id LIMIT 1", 100_000),
        ("SELECT terms FROM orders ORDER BY terms DESC LIMIT 1", 100_000),
        ("SELECT terms || id FROM orders ORDER BY amount, id LIMIT 1", 100_001),
        ("SELECT max(terms || id) FROM orders WHERE id % 100 = 1", 100_003),
        ("SELECT terms FROM orders GROUP BY terms, id % 500 ORDER BY 1, count(*) LIMIT 1", 100_000),
    ],
)
def test_queries_of_long_added_default(small_cluster, query, expected_length):
    session = small_cluster.open_connection()
    add_long_default(session, 4000, 100_000)
    assert len(session.execute(query).fetchone()[0]) == expected_length
    assert_nodes_within(small_cluster, LIMIT_MIB)


def test_concurrent_streams_of_long_added_default(small_cluster):
    session = small_cluster.open_connection()
    add_long_default(session, 4000, 50_000)
    session.execute("ANALYZE orders")
    sessions = [small_cluster.open_connection() for _ in range(8)]
    query = "SELECT terms FROM orders LIMIT 700"
    with ThreadPoolExecutor(len(sessions)) as pool:
        counts = pool.map(lambda reader: count_copied_rows(reader, f"({query})"), sessions)
        assert set(counts) == {700}
    assert_nodes_within(small_cluster, LIMIT_MIB)


def test_groups_that_share_a_long_key(small_cluster):
    session = small_cluster.open_connection()
    session.execute("CREATE TABLE orders AS SELECT generate_series(1, 30000) customer")
    session.execute("ANALYZE orders")
    session.execute("SET nyala.distributed_query_rows = 0")
    query = """SELECT count(*) FROM (SELECT customer, repeat('x', 12000) FROM orders
               UNION SELECT customer, 'none' FROM orders) messages"""
    assert "NyalaQuery" in str(session.execute(f"EXPLAIN {query}").fetchall())
    assert session.execute(query).fetchone() == (60_000,)
    assert_nodes_within(small_cluster, LIMIT_MIB)


@pytest.mark.parametrize(("column_count", "value_step"), [(300, 800), (600, 7000)])
def test_many_distinct_counts(small_cluster, column_count, value_step):
    """A view has a byte for each integer in the range of a column, and a scan has a bit."""
    session = small_cluster.open_connection()
    columns = [f"value_{index}" for index in range(column_count)]
    values = ", ".join(f"id * {value_step} AS {column}" for column in columns)
    session.execute(f"""CREATE TABLE features WITH (tablets = 1) AS
                        SELECT {values} FROM generate_series(1, 1000) id""")
    counts = ", ".join(f"count(DISTINCT {column})" for column in columns)
    for _ in range(8):
        assert set(session.execute(f"SELECT {counts} FROM features").fetchone()) == {1000}
    assert_nodes_within(small_cluster, LIMIT_MIB)


def test_view_of_wide_table_after_update(small_cluster):
    row_count = 7500
    session = small_cluster.open_connection()
    columns = [f"value_{index}" for index in range(990)]
    definitions = ", ".join(f"{column} int DEFAULT 1" for column in columns)
    session.execute(f"CREATE TABLE counters (id int PRIMARY KEY, {definitions}) WITH (tablets = 1)")
    table = nyala.connect(str(small_cluster.directory)).open_table("counters")
    query = f"SELECT {', '.join(f'sum({column})' for column in columns)} FROM counters"
    for value in range(3):
        for first_id in range(0, row_count, 500):
            table.upsert({"id": numpy.arange(first_id, first_id + 500), "value_0": [value] * 500})
        for _ in range(80):
            assert session.execute(query).fetchone()[:2] == (value * row_count, row_count)
    assert_nodes_within(small_cluster, LIMIT_MIB)


def test_concurrent_builds_of_clustered_copies(small_cluster):
    session = small_cluster.open_connection()
    sort_columns = [f"amount_{index}" for index in range(8)]
    definitions = ", ".join(f"{column} int DEFAULT 1" for column in sort_columns)
    session.execute(f"CREATE TABLE orders (id int PRIMARY KEY, customer_id int, {definitions})")
    session.execute("CREATE INDEX ON orders (customer_id)")
    session.execute("INSERT INTO orders SELECT id, id % 307 FROM generate_series(1, 50000) id")
    for column in ("note", "terms", "notice"):
        session.execute(f"ALTER TABLE orders ADD {column} text DEFAULT repeat('x', 1000)")

    def repeat_lookup(sort_column):
        query = f"""SELECT note, terms, notice FROM orders WHERE customer_id = %s
                    ORDER BY {sort_column} LIMIT 10"""
        with small_cluster.open_connection() as reader:
            for customer_id in range(150):
                assert reader.execute(query, [customer_id]).fetchall() == [("x" * 1000,) * 3] * 10

    with ThreadPoolExecutor(len(sort_columns)) as pool:
        list(pool.map(repeat_lookup, sort_columns))
    assert_nodes_within(small_cluster, LIMIT_MIB)
