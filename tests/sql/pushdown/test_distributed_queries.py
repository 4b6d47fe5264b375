"""Distributed queries agree with PostgreSQL's own tables. NYALA_QUERY_SEEDS sets the seed count."""

import os
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from threading import Event

import psycopg
import pytest
from cluster_control import wait_until
from sql.distributed_cases import DISTRIBUTED_QUERIES, JOINED, STORED_TEXT_QUERIES
from sql.pushdown.test_pushdown_generated import assert_error_is_not_lost
from sql.query_generator import AGGREGATED_JOIN_QUERIES, COMPOSITE_QUERIES, QueryGenerator
from sql.read.test_read_scans import use_new_role

SEED_COUNT = int(os.environ.get("NYALA_QUERY_SEEDS", 2))
QUERY_COUNT = 30
GENERATED_QUERIES = {
    **COMPOSITE_QUERIES,
    "aggregated_join": AGGREGATED_JOIN_QUERIES,
    "expressions": [
        "SELECT s.id, <decimal>, <text> FROM samples s LEFT JOIN tariffs t"
        " ON t.depot_id = s.depot_id AND <boolean>",
        "SELECT k, sum(v), count(*) FROM (SELECT <integer> k, <decimal> v FROM samples s"
        " UNION ALL SELECT <integer>, <decimal> FROM samples s WHERE <boolean> OFFSET 0) u"
        " JOIN depots ON k % 20 = depot_id GROUP BY 1",
        "SELECT id, sum(<decimal>) OVER w, count(<text>) OVER w, rank() OVER w FROM samples s"
        " WINDOW w AS (PARTITION BY <boolean> ORDER BY <integer>)",
        "SELECT k, a, country FROM (SELECT <integer> k, <aggregate> a FROM samples s GROUP BY 1) g"
        " RIGHT JOIN depots ON k = depot_id",
        "SELECT depot_id, (SELECT <aggregate> FROM samples s WHERE s.small < d.fee AND <boolean>)"
        " FROM depots d",
    ],
}


@pytest.fixture
def tables(sample_tables):
    with sample_tables.use_setting("nyala.distributed_query_rows", "0"):
        yield sample_tables


def find_query_nodes(nodes):
    return [node for node in nodes if node.get("Custom Plan Provider") == "NyalaQuery"]


def assert_distributed(tables, query):
    """Asserts the right result, and that no other node has scanned a table."""
    assert not isinstance(tables.assert_same_outcome(query), str), query
    nodes = tables.explain_query(query)
    (node,) = find_query_nodes(nodes)
    assert "Fallbacks" not in node, query
    assert not any(node["Actual Loops"] for node in nodes if "Relation Name" in node), query


def count_fallbacks(tables, query):
    return sum(node.get("Fallbacks", 0) for node in find_query_nodes(tables.explain_query(query)))


@pytest.mark.parametrize("kind", DISTRIBUTED_QUERIES)
def test_queries_run_on_the_servers(tables, kind):
    for query in DISTRIBUTED_QUERIES[kind]:
        assert_distributed(tables, query)


def test_types_that_are_stored_as_text(tables):
    names = ["a", "a b", "é", "", None]
    amounts = ["1.0", "1.00", "-3", "1e-20", None, "25.5", "0"]
    durations = ["1 day", "24 hours", "1 month", None]
    tables.create_table(
        "parcels",
        "id integer PRIMARY KEY, short char(3), long char(6), amount numeric, duration interval,"
        " details jsonb, tags text[]",
        (
            (n, names[n % 5], names[n // 3 % 5], amounts[n % 7], durations[n % 4], f"[{n}]", "{x}")
            for n in range(60)
        ),
    )
    for query in STORED_TEXT_QUERIES:
        assert_distributed(tables, query)


@pytest.mark.parametrize("keys", ["ORDER BY n % 3", "PARTITION BY n % 2 ORDER BY n % 3"])
@pytest.mark.parametrize(
    ("call", "equivalent_call", "frame"),
    [("row_number()", "count(*)", "1000000"), ("lag(n)", "first_value(n)", "1")],
)
def test_windows_with_equal_keys_see_one_order_of_peers(tables, keys, call, equivalent_call, frame):
    # Several workers sort this many rows.
    query = f"""
        SELECT count(*) FROM (
            SELECT {call} OVER ({keys}) a, {equivalent_call} OVER ({keys} ROWS {frame} PRECEDING) b
            FROM (SELECT a.id * 200 + b.id n FROM samples a, samples b WHERE b.id < 200) pairs) s
        WHERE a <> b"""
    assert_distributed(tables, query)


def count_scanned_rows(tables, query):
    (node,) = find_query_nodes(tables.explain_query(query))
    return sum(stage["Scanned Rows"] for stage in node["Stages"])


def count_table_stages(tables, query, table_name):
    (node,) = find_query_nodes(tables.explain_query(query))
    return sum(stage["Operators"].count(table_name) for stage in node["Stages"])


@pytest.fixture(scope="session")
def contacts(sample_tables):
    """Several rows have the same texts."""
    sample_tables.create_table(
        "contacts",
        "site smallint, line integer, name text, city char(5), zip varchar(4),"
        " floor_number integer, PRIMARY KEY (site, line)",
        (
            (n // 2, n % 2, f"n{n % 3}", ["Lyon", None][n % 5 == 0], str(n % 2), n % 4)
            for n in range(30)
        ),
    )


@pytest.mark.usefixtures("contacts")
@pytest.mark.parametrize("join", ["JOIN", "LEFT JOIN", "FULL JOIN"])
@pytest.mark.parametrize("keys", ["{}", "ROLLUP ({})"])
def test_text_keys_of_one_table_are_read_after_grouping(tables, join, keys):
    columns = "name, flag, city, zip, floor_number"
    query = (
        f"SELECT {columns}, count(*), count(label), avg(price), min(day)"
        f" FROM samples {join} contacts ON site = depot_id GROUP BY {keys.format(columns)}"
    )
    assert_distributed(tables, query)
    assert count_table_stages(tables, query, "contacts") >= 2


def test_filters_of_all_readers_reach_the_scan_of_a_with_query(tables):
    query = """
        WITH next AS (SELECT small, medium + 1 n FROM samples)
        SELECT * FROM next a JOIN next b USING (n) WHERE a.small = 1 AND b.small = 2"""
    assert_distributed(tables, query)
    (row_count,) = tables.connection.execute(
        "SELECT count(*) FROM samples WHERE small IN (1, 2)"
    ).fetchone()
    assert count_scanned_rows(tables, query) == row_count


@pytest.mark.parametrize(
    "clauses", ["GROUP BY 1 ORDER BY 2 LIMIT 0", "WHERE now() < '2000-01-01' GROUP BY 1"]
)
def test_query_that_is_known_to_be_empty_reads_no_rows(tables, clauses):
    query = f"SELECT country, count(*) FROM {JOINED} {clauses}"
    assert_distributed(tables, query)
    assert count_scanned_rows(tables, query) == 0


def test_condition_on_outer_values_precedes_the_join_of_a_subquery(tables):
    def estimate_rows(name):
        return tables.explain_query(f"TABLE {name}")[0]["Plan Rows"]

    # The smaller side runs first, and row counts reach the planner after a few seconds.
    wait_until(lambda: estimate_rows("depots") < estimate_rows("samples"))
    query = """SELECT (SELECT count(*) FROM samples s WHERE s.id < d.depot_id AND d.fee > 100)
        FROM depots d"""
    assert_distributed(tables, query)
    assert count_scanned_rows(tables, query) == len(tables.get_outcome("TABLE depots")[1])


@pytest.mark.parametrize(
    "query",
    [
        f"SELECT small + fee, count(*) FROM {JOINED} WHERE small + fee = 4 GROUP BY 1",
        f"SELECT small + fee, flag FROM {JOINED} WHERE small + fee = 4 GROUP BY 1, 2",
        f"SELECT small + fee, flag, count(DISTINCT label) FROM {JOINED}"
        " WHERE small + fee = 4 GROUP BY 1, 2",
        "SELECT tariff_id, small + s.depot_id, rank() OVER (ORDER BY count(*))"
        " FROM samples s JOIN tariffs ON tariff_id = small + s.depot_id GROUP BY 1, 2",
        "SELECT round(x), count(*) FROM (SELECT CASE WHEN flag THEN 0.75 ELSE 1 END x"
        f" FROM {JOINED} OFFSET 0) s WHERE round(x) = 1 GROUP BY 1",
    ],
)
def test_group_key_that_a_condition_makes_redundant_keeps_its_value(tables, query):
    assert_distributed(tables, query)


@pytest.fixture(scope="session")
def site_visits(sample_tables):
    """Several workers scan this many rows."""
    sample_tables.create_table(
        "site_visits", "id integer PRIMARY KEY, site integer", ((n, n % 20) for n in range(150_000))
    )


@pytest.mark.usefixtures("site_visits")
def test_copies_of_a_subquery_choose_the_same_row_among_ties(tables):
    # The planner copies the subquery for each reference to `chosen`.
    query = """
        SELECT count(*) FROM (
            SELECT (SELECT a.id FROM site_visits a JOIN site_visits b ON b.id = a.id + 1
                    WHERE a.site = d.depot_id LIMIT 1) chosen
            FROM depots d) s
        WHERE chosen <> chosen"""
    for _ in range(10):
        tables.assert_same_outcome(query)


@pytest.fixture(scope="session")
def indirectly_volatile_functions(sample_tables):
    """The planner adds the default arguments, and inlines the body."""
    sample_tables.connection.execute("""
        CREATE FUNCTION get_token(token uuid DEFAULT uuidv4()) RETURNS uuid STABLE RETURN token;
        CREATE FUNCTION list_tokens() RETURNS TABLE (id bigint, token uuid) LANGUAGE sql STABLE
            AS 'SELECT id, uuidv4() FROM samples'""")


@pytest.mark.usefixtures("indirectly_volatile_functions")
@pytest.mark.parametrize("source", ["id, get_token() token FROM samples", "* FROM list_tokens()"])
def test_volatile_call_that_planning_adds_runs_once_per_row(tables, source):
    tables.assert_same_outcome(f"""
        WITH tokens AS MATERIALIZED (SELECT {source})
        SELECT id, a.token = b.token FROM tokens a JOIN tokens b USING (id) JOIN samples USING (id)
        """)


@pytest.mark.usefixtures("indirectly_volatile_functions", "site_visits")
def test_volatile_default_argument_prevents_aggregation_before_a_join(sample_tables):
    query = """SELECT depot_id, count(id) BETWEEN 1 AND 7499
        FROM depots LEFT JOIN site_visits ON site = depot_id AND {} GROUP BY 1"""
    with sample_tables.use_setting("nyala.distributed_query_rows", "-1"):
        wait_until(lambda: sample_tables.classify_execution(query.format("true")) == "pushed")
        sample_tables.assert_same_outcome(query.format("get_token()::text < '8'"))


def test_join_on_a_composite_key_is_estimated_as_one_match_per_row(tables, contacts):
    nodes = tables.explain_query(
        "SELECT id FROM samples JOIN contacts ON site = depot_id AND line = small"
    )
    (scan,) = (node for node in nodes if node.get("Relation Name") == "samples")
    assert nodes[0]["Plan Rows"] == scan["Plan Rows"]


@pytest.mark.parametrize("seed", range(SEED_COUNT))
@pytest.mark.parametrize("kind", GENERATED_QUERIES)
def test_generated_queries_agree_with_heap_tables(tables, kind, seed):
    generator = QueryGenerator(1000 + seed)
    outcomes = Counter()
    for _ in range(QUERY_COUNT):
        query = generator.generate_composite_query(GENERATED_QUERIES[kind])
        expected = tables.get_expected_outcome(query)
        if isinstance(expected, str):
            assert_error_is_not_lost(tables, query)
        else:
            tables.assert_same_outcome(query, expected)
        outcomes[isinstance(expected, str)] += 1
    assert outcomes[False] > QUERY_COUNT / 4


def test_uncommitted_writes_use_the_fallback(tables):
    with tables.connection.transaction(force_rollback=True):
        for schema in ("pg_temp", tables.schema):
            tables.connection.execute(f"UPDATE {schema}.samples SET small = 1 WHERE id < 40")
            tables.connection.execute(f"DELETE FROM {schema}.tariffs WHERE depot_id = 3")
        for queries in DISTRIBUTED_QUERIES.values():
            for query in queries:
                tables.assert_same_outcome(query)
        assert count_fallbacks(tables, f"SELECT id, country FROM {JOINED}") == 1


def test_representation_limits_use_the_fallback(tables):
    query = f"SELECT country, sum(wide * wide * fee) FROM {JOINED} GROUP BY 1"
    assert not isinstance(tables.assert_same_outcome(query), str)
    assert count_fallbacks(tables, query) == 1


def test_fallback_distributes_the_parts_that_reduce_their_rows(tables):
    query = """
        SELECT country, sum(n) FROM depots JOIN (
            SELECT a.depot_id, count(*) n FROM samples a JOIN samples b ON b.medium < a.medium
            GROUP BY 1) counts USING (depot_id)
        GROUP BY 1"""
    with tables.connection.transaction(force_rollback=True):
        for schema in ("pg_temp", tables.schema):
            tables.connection.execute(f"DELETE FROM {schema}.depots WHERE depot_id = 3")
        assert not isinstance(tables.assert_same_outcome(query), str)
        nodes = tables.explain_query(query)
    assert {node.get("Fallbacks", 0) for node in find_query_nodes(nodes)} == {0, 1}
    assert not any(node["Actual Loops"] for node in nodes if node.get("Relation Name") == "samples")


@pytest.mark.parametrize(
    "query",
    [
        "SELECT EXISTS (SELECT FROM {})",
        "SELECT depot_id FROM depots WHERE EXISTS (SELECT FROM {}) AND to_char(fee, '9') <> ''",
        "SELECT EXISTS (SELECT FROM {} AND to_char(a.id + b.id + c.id + d.id + e.id, '9') <> '')",
        "SELECT count(*) FROM (SELECT FROM {} LIMIT 3) s",
        "SELECT generate_series(1, e.id * 0 + 3) FROM {} LIMIT 3",
    ],
)
def test_first_rows_of_a_huge_join_do_not_compute_it(tables, query):
    join = (
        "samples a, samples b, samples c, samples d, samples e"
        " WHERE a.id <> b.id AND b.id <> c.id AND c.id <> d.id AND d.id <> e.id"
    )
    assert not isinstance(tables.assert_same_outcome(query.format(join)), str)


@pytest.mark.parametrize("join", ["JOIN", "LEFT JOIN"])
def test_inequalities_of_a_join_bound_the_scan_of_its_larger_input(tables, join):
    query = f"""
        SELECT first, count(id), min(label) FROM generate_series(20, 40, 10) first
        {join} samples ON id >= first AND first + 9 >= id GROUP BY 1"""
    assert_distributed(tables, query)
    assert count_scanned_rows(tables, query) == 30


@pytest.mark.parametrize(
    ("query", "sqlstate"),
    [
        (f"SELECT id / small FROM {JOINED}", "22012"),
        (f"SELECT sum(id / small) FROM {JOINED}", "22012"),
        (f"SELECT id FROM {JOINED} ORDER BY id LIMIT (SELECT min(small) FROM samples)", "2201W"),
        (f"SELECT id FROM {JOINED} WHERE small = (SELECT depot_id FROM tariffs)", "21000"),
        ("SELECT (SELECT country FROM tariffs t WHERE t.depot_id = small) FROM samples", "21000"),
    ],
)
def test_errors_are_those_of_postgres(tables, query, sqlstate):
    with pytest.raises(psycopg.Error) as error:
        tables.connection.execute(query)
    assert error.value.sqlstate == sqlstate


@pytest.mark.parametrize(
    "query",
    [
        f"SELECT id FROM {JOINED} WHERE id < 0 AND small = (SELECT depot_id FROM tariffs)",
        f"SELECT id FROM {JOINED} WHERE id < 0 AND small = (SELECT 1 / min(id) FROM samples)",
        f"SELECT CASE WHEN small <> 0 THEN (SELECT sum(tariff_id / small) FROM tariffs) END"
        f" FROM {JOINED}",
    ],
)
def test_unreached_subquery_raises_no_error(tables, query):
    assert not isinstance(tables.assert_same_outcome(query), str)


def test_with_query_runs_once(tables):
    # Each run of the WITH query can select other rows.
    query = """
        WITH chosen AS (SELECT id FROM samples JOIN depots USING (depot_id) LIMIT 5)
        SELECT (SELECT array_agg(id ORDER BY id) FROM chosen), count(*), sum(id)
        FROM chosen JOIN samples USING (id)"""
    for _ in range(10):
        ids, row_count, total = tables.connection.execute(query).fetchone()
        assert (len(ids), sum(ids)) == (row_count, total)
    scans = [node for node in tables.explain_query(query) if node["Node Type"] == "CTE Scan"]
    assert [node["Actual Loops"] for node in scans] == [1, 1]


def test_prepared_statement_uses_each_parameter(tables):
    query = f"SELECT count(*) FROM {JOINED} WHERE small > %s AND country <> %s"
    with tables.use_setting("plan_cache_mode", "force_generic_plan"):
        for small, country in [(0, "Chile"), (3, "Japan"), (None, "")]:
            expected = tables.get_expected_outcome(
                psycopg.ClientCursor(tables.connection).mogrify(query, [small, country])
            )
            (count,) = tables.connection.execute(query, [small, country], prepare=True).fetchone()
            assert count == int(expected[1][0][0])


def test_explain_analyze_shows_stages(tables):
    query = f"SELECT id, country FROM {JOINED}"
    (node,) = find_query_nodes(tables.explain_query(query))
    assert node["Rows Received"] == node["Stages"][-1]["Rows"] == node["Actual Rows"]
    assert all(stage["Time"] >= 0 for stage in node["Stages"])
    assert node["Stages"][-1]["Bytes"] > 0
    operators = " ".join(stage["Operators"] for stage in node["Stages"])
    assert all(name in operators for name in ("samples", "depots", "Join"))


def test_small_statements_keep_their_plans(sample_tables):
    for query in DISTRIBUTED_QUERIES["groups"]:
        assert not find_query_nodes(sample_tables.explain_query(query)), query


def test_limit_before_a_lookup_keeps_its_plan(sample_tables):
    query = """SELECT a.id, b.label FROM samples a LEFT JOIN samples b ON b.id = a.medium
        ORDER BY a.id LIMIT 2"""
    with sample_tables.use_setting("nyala.distributed_query_rows", "500"):
        assert not find_query_nodes(sample_tables.explain_query(query))


def test_time_buckets_do_not_count_as_groups(sample_tables):
    row_count = 3000
    sample_tables.create_table(
        "departures",
        "id integer PRIMARY KEY, carrier integer, ticket integer, departed_at timestamp",
        ((n, n % 7, n, f"2026-01-01 00:{n // 60}:{n % 60}") for n in range(row_count)),
    )
    sample_tables.connection.execute(f"ANALYZE {sample_tables.schema}.departures")

    def is_distributed(keys):
        query = f"SELECT {keys}, count(*) FROM departures GROUP BY {keys} ORDER BY {keys}"
        return bool(find_query_nodes(sample_tables.explain_query(query)))

    with sample_tables.use_setting("nyala.distributed_query_rows", "500"):
        # The table's row count arrives from the masters.
        wait_until(lambda: is_distributed("ticket"))
        assert is_distributed("carrier, departed_at")
        for bucket in [
            "date_trunc('hour', departed_at)",
            "departed_at::date",
            "extract(hour FROM departed_at)",
        ]:
            assert not is_distributed(bucket), bucket
            assert not is_distributed(f"carrier, {bucket}"), bucket
        assert is_distributed("ticket, date_trunc('hour', departed_at)")


def test_repeated_scans_count_as_received_rows_but_distinct_values_do_not(sample_tables):
    sample_tables.create_table(
        "receipts",
        "id integer PRIMARY KEY, shop integer, serial_number integer",
        ((n, n % 7, n) for n in range(5000)),
    )
    sample_tables.connection.execute(f"ANALYZE {sample_tables.schema}.receipts")
    query = """
        SELECT first, count(id) FROM generate_series(1, 9) first, LATERAL (
            SELECT id FROM receipts WHERE serial_number > first OFFSET 0) later GROUP BY 1"""
    with sample_tables.use_setting("nyala.distributed_query_rows", "500"):
        # The table's row count arrives from the masters.
        wait_until(lambda: find_query_nodes(sample_tables.explain_query(query)))
        # The scan cache serves this one.
        query = "SELECT shop, count(DISTINCT serial_number) FROM receipts GROUP BY 1"
        assert not find_query_nodes(sample_tables.explain_query(query))


def test_threshold_grows_with_the_servers_of_a_table(create_cluster):
    cluster = create_cluster(masters=1, tservers=24, memory_limit=256 << 20)
    with cluster.open_connection() as connection:

        def is_distributed(table_name, threshold):
            connection.execute(f"SET nyala.distributed_query_rows = {threshold}")
            query = f"EXPLAIN SELECT rank() OVER (ORDER BY id) FROM {table_name}"
            return "NyalaQuery" in str(connection.execute(query).fetchall())

        for table_name, tablet_count in [("narrow", 4), ("wide", 48)]:
            connection.execute(
                f"CREATE TABLE {table_name} (id int PRIMARY KEY) WITH (tablets = {tablet_count})"
            )
            connection.execute(f"INSERT INTO {table_name} SELECT generate_series(1, 3000)")
        # The row counts arrive from the masters.
        wait_until(lambda: is_distributed("narrow", 2900) and is_distributed("wide", 1990))
        assert not is_distributed("wide", 2900)


def test_group_key_keeps_its_domain(tables):
    tables.connection.execute("CREATE DOMAIN site_number AS integer")
    tables.create_table("sites", "id site_number PRIMARY KEY", ([n] for n in range(9)))
    assert_distributed(
        tables,
        "SELECT pg_typeof(t.id), count(*) FROM sites t JOIN samples ON t.id = small GROUP BY t.id",
    )


def test_privileges_are_checked(tables):
    with use_new_role(tables, "GRANT SELECT ON samples TO {role}") as connection:
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            connection.execute(f"SELECT count(*) FROM {JOINED}")


@pytest.mark.parametrize(
    ("policy", "is_distributed"),
    [("id % 3 <> 0", True), ("depot_id IN (SELECT depot_id FROM tariffs)", False)],
)
def test_row_security_is_applied_first(tables, policy, is_distributed):
    query = "SELECT id, country FROM samples s JOIN depots d ON d.depot_id = s.small"
    visible_rows = f"(SELECT * FROM samples WHERE {policy} OFFSET 0) s"
    expected = tables.get_expected_outcome(query.replace("samples s", visible_rows))
    try:
        with use_new_role(
            tables,
            "GRANT SELECT ON samples, depots, tariffs TO {role}",
            "ALTER TABLE samples ENABLE ROW LEVEL SECURITY",
            f"CREATE POLICY visible ON samples USING ({policy})",
        ):
            tables.assert_same_outcome(query, expected)
            assert bool(find_query_nodes(tables.explain_query(query))) == is_distributed
    finally:
        tables.connection.execute(
            "DROP POLICY IF EXISTS visible ON samples;"
            " ALTER TABLE samples DISABLE ROW LEVEL SECURITY"
        )


@pytest.mark.parametrize("source", ["visible_samples", "list_visible_samples()"])
def test_barrier_view_is_not_distributed(tables, source):
    tables.connection.execute(f"""
        CREATE OR REPLACE VIEW visible_samples WITH (security_barrier) AS SELECT id FROM {JOINED};
        CREATE OR REPLACE FUNCTION list_visible_samples() RETURNS SETOF visible_samples
            LANGUAGE sql STABLE AS 'SELECT * FROM visible_samples'""")
    query = f"SELECT count(*) FROM {source} JOIN tariffs ON id = tariff_id"
    assert not find_query_nodes(tables.explain_query(query))


@pytest.mark.usefixtures("contacts")
def test_no_stage_returns_rows_that_a_policy_hides(tables):
    query = (
        "SELECT name, city, zip, count(*) FROM samples JOIN contacts ON site = depot_id"
        " GROUP BY 1, 2, 3"
    )
    try:
        with use_new_role(
            tables,
            "GRANT SELECT ON samples, contacts TO {role}",
            "ALTER TABLE contacts ENABLE ROW LEVEL SECURITY",
            "CREATE POLICY visible ON contacts USING (floor_number <> 1)",
        ):
            assert count_table_stages(tables, query, "contacts") == 1
    finally:
        tables.connection.execute("ALTER TABLE contacts DISABLE ROW LEVEL SECURITY")


def test_killed_server_costs_only_time(create_cluster):
    """Each transfer keeps the sum of the balances, so every snapshot has the same answer."""
    cluster = create_cluster(masters=1)
    row_count = 60_000
    query = """
        SELECT count(*), sum(total) FROM (
            SELECT a.peer_id, sum(b.balance) total
            FROM accounts a JOIN accounts b ON b.id = a.peer_id GROUP BY 1) totals"""
    answers = []
    is_finished = Event()

    def run_queries():
        with cluster.open_connection() as reader:
            while not is_finished.is_set():
                answers.append(reader.execute(query).fetchone())

    with cluster.open_connection() as writer, ThreadPoolExecutor() as pool:
        writer.execute(
            "CREATE TABLE accounts (id integer PRIMARY KEY, peer_id integer, balance int)"
        )
        writer.execute(
            f"INSERT INTO accounts SELECT n, n * 7 % {row_count}, 10"
            f" FROM generate_series(0, {row_count - 1}) n"
        )
        wait_until(lambda: "NyalaQuery" in str(writer.execute(f"EXPLAIN {query}").fetchall()))
        reader = pool.submit(run_queries)

        def transfer_until_more_answers():
            expected_count = len(answers) + 5
            while len(answers) < expected_count and not reader.done():
                writer.execute(
                    "UPDATE accounts SET balance = balance + CASE WHEN id < 8 THEN 1 ELSE -1 END"
                    " WHERE id < 16"
                )

        try:
            for name in cluster.list_node_names("tserver")[:2]:
                transfer_until_more_answers()
                cluster.kill_nodes(name)
                transfer_until_more_answers()
                cluster.start_nodes(name)
        finally:
            is_finished.set()
        reader.result()
    assert set(answers) == {(row_count, 10 * row_count)}
