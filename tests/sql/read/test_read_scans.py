"""Key lookups, long scans, privileges and the planner's view of a Nyala table."""

import uuid
from contextlib import contextmanager

import psycopg
import pytest
from cluster_control import wait_until

EVENT_COUNT = 40_000


@pytest.fixture(scope="session")
def event_tables(sample_tables):
    rows = ((f"device{index % 400}", index // 400, "x" * 200) for index in range(EVENT_COUNT))
    columns = "device text, sequence integer, body text, PRIMARY KEY (device, sequence)"
    sample_tables.create_table("events", columns, rows)
    return sample_tables


@pytest.mark.parametrize(
    "predicate",
    [
        "device = 'device7' AND sequence = 3",
        "device = 'device7' AND sequence = 3.0",
        "device = 'device7' AND sequence BETWEEN 3 AND 9",
        "device LIKE 'device39%' AND sequence IN (1, 2)",
        "device = ANY (ARRAY['device1', 'device2', 'absent', NULL])",
        "(device, sequence) > ('device98', 97)",
        "(device, sequence) IN (('device1', 1), ('device2', 2))",
        "(device, sequence) IN ({}) AND sequence > 9".format(
            ", ".join(f"('device{index % 450}', {index % 70})" for index in range(1000))
        ),
        "device = (SELECT 'device' || 5) AND sequence = (SELECT NULL::integer)",
    ],
    ids=range(9),
)
def test_pushes_key_predicates(event_tables, predicate):
    event_tables.assert_execution(f"SELECT device, sequence FROM events WHERE {predicate}")


def test_nested_loop_looks_up_keys(event_tables):
    query = (
        "SELECT * FROM (VALUES ('device1', 1), ('device2', 200), (NULL, 3), ('device4', 4))"
        " AS keys (device, sequence) LEFT JOIN events USING (device, sequence)"
    )
    with (
        event_tables.use_setting("enable_hashjoin", "off"),
        event_tables.use_setting("enable_mergejoin", "off"),
    ):
        event_tables.assert_execution(query)
        assert event_tables.explain_query(query)[-1]["Rows Received"] == 2


def test_explains_where_the_time_of_a_scan_went(event_tables):
    node = event_tables.explain_query("SELECT count(*) FROM events")[-1]
    stages = ("Earlier Attempts", "Snapshot Wait", "Queue Wait", "Scan Time", "Network Time")
    assert node["Last Server"].startswith("127.")
    assert 0 < sum(node[stage] for stage in stages) <= node["Actual Total Time"]


@pytest.mark.parametrize(
    "query",
    [
        "SELECT s.id, d.country FROM samples s FULL JOIN depots d USING (depot_id)",
        "SELECT a.id, b.label FROM samples a JOIN samples b ON b.id = a.medium WHERE a.id < 9",
        "SELECT id FROM samples WHERE id < 9 UNION ALL SELECT depot_id FROM depots ORDER BY 1",
        "SELECT depot_id, latest.* FROM depots d, LATERAL"
        " (SELECT id FROM samples s WHERE s.depot_id = d.depot_id ORDER BY id DESC LIMIT 2) latest",
        "WITH RECURSIVE chain AS (SELECT 1::bigint AS id UNION"
        " SELECT abs(medium) FROM chain JOIN samples USING (id)) SELECT * FROM chain",
        "SELECT id, sum(price) OVER (PARTITION BY label ORDER BY id) FROM samples",
        "SELECT min(id) FROM samples WHERE id = 5",
        "SELECT FROM samples",
        "SELECT DISTINCT relname FROM depots JOIN pg_class ON pg_class.oid = depots.tableoid",
    ],
)
@pytest.mark.parametrize("disabled_join", ["enable_nestloop", "enable_hashjoin"])
def test_runs_any_plan_shape(sample_tables, query, disabled_join):
    with (
        sample_tables.use_setting(disabled_join, "off"),
        sample_tables.use_setting("debug_parallel_query", "on"),
    ):
        assert not isinstance(sample_tables.assert_same_outcome(query), str)


@pytest.mark.parametrize(
    "query",
    [
        "SELECT ctid FROM samples",
        "SELECT id FROM samples WHERE xmin = 1",
        "SELECT id FROM samples TABLESAMPLE BERNOULLI (10)",
    ],
)
def test_rejects_heap_features(sample_tables, query):
    with pytest.raises(psycopg.errors.FeatureNotSupported):
        sample_tables.connection.execute(query)


@pytest.mark.parametrize("depth", [*range(192, 201), 1000])
def test_evaluates_expression_of_any_depth(sample_tables, depth):
    predicate = f"id < 9 AND medium{' + small' * depth} > 0"
    for outputs in ("id", "count(*)"):
        outcome = sample_tables.assert_same_outcome(
            f"SELECT {outputs} FROM samples WHERE {predicate}"
        )
        assert not isinstance(outcome, str)


@pytest.mark.parametrize(
    "query",
    [
        f"SELECT id FROM samples WHERE medium IN ({', '.join(map(str, range(0, 200_000, 3)))})",
        f"SELECT id FROM samples WHERE {' OR '.join(f'medium = id + {n}' for n in range(3000))}",
        f"SELECT {', '.join(f'avg(medium + {n})' for n in range(1500))} FROM samples",
        f"SELECT id FROM samples WHERE {'abs(' * 40}medium{' - 9)' * 40} > 5",
    ],
    ids=["long list", "long disjunction", "many aggregates", "repeated operands"],
)
def test_evaluates_large_query(sample_tables, query):
    assert not isinstance(sample_tables.assert_same_outcome(query), str)


def test_reads_table_with_dropped_and_added_columns(reference_tables):
    columns = "id integer PRIMARY KEY, obsolete text, kept text"
    reference_tables.create_table("altered", columns, [(1, "a", "b"), (2, "c", None)])
    for schema in ("pg_temp", reference_tables.schema):
        reference_tables.connection.execute(f"ALTER TABLE {schema}.altered DROP obsolete")
        reference_tables.connection.execute(f"ALTER TABLE {schema}.altered ADD extra int DEFAULT 7")
    reference_tables.assert_execution("SELECT *, altered::text FROM altered")
    reference_tables.assert_execution("SELECT kept, sum(extra) FROM altered GROUP BY 1")


def test_updates_temporary_table_from_nyala_table(sample_tables):
    connection = sample_tables.connection
    connection.execute("CREATE TEMPORARY TABLE copies AS SELECT 2 AS depot_id, '' AS country")
    cursor = connection.execute(
        "UPDATE copies SET country = depots.country FROM depots"
        " WHERE depots.depot_id = copies.depot_id RETURNING copies.country"
    )
    assert cursor.fetchall() == [("France",)]


def test_discards_speculative_scan_with_large_result(reference_tables):
    connection = reference_tables.connection
    connection.execute("CREATE TABLE documents (id integer PRIMARY KEY, day date, body text)")
    connection.execute(
        "INSERT INTO documents SELECT id, '2024-01-01'::date + id, repeat('x', 1 << 20)"
        " FROM generate_series(0, 79) AS id"
    )
    query = "SELECT id, length(body) FROM documents WHERE extract(day FROM day) > 1"
    assert len(set(connection.execute(query))) == 77
    assert reference_tables.classify_execution(query) == "fallback"
    connection.execute("DROP TABLE documents")


def test_interleaved_cursors_stream_every_row_once(event_tables):
    connection = event_tables.connection
    with connection.transaction():
        cursors = [connection.cursor(name) for name in ("one", "two")]
        keys = {cursor.name: [] for cursor in cursors}
        for cursor in cursors:
            cursor.execute("SELECT * FROM events")
        for _ in range(EVENT_COUNT // 5000 + 1):
            for cursor in cursors:
                keys[cursor.name] += [row[:2] for row in cursor.fetchmany(5000)]
        for cursor in cursors:
            cursor.close()
            assert len(keys[cursor.name]) == len(set(keys[cursor.name])) == EVENT_COUNT


def test_session_is_usable_after_cancelled_and_abandoned_scans(event_tables):
    connection = event_tables.connection
    query = (
        "SELECT (SELECT max(body) FROM events WHERE sequence <> n) FROM generate_series(1, 1e5) n"
    )
    for _ in range(5):
        with pytest.raises(psycopg.errors.QueryCanceled), connection.transaction():
            connection.execute("SET LOCAL statement_timeout = 20")
            connection.execute(query)
        connection.execute("SELECT * FROM events WHERE body ~ '(?s)x' LIMIT 1")
        assert connection.execute("SELECT count(*) FROM events").fetchone() == (EVENT_COUNT,)


def test_planner_estimates_rows_without_analyze(event_tables):
    def has_accurate_estimate():
        cursor = event_tables.connection.execute("EXPLAIN (FORMAT JSON) SELECT * FROM events")
        return EVENT_COUNT / 2 < cursor.fetchone()[0][0]["Plan"]["Plan Rows"] < EVENT_COUNT * 2

    wait_until(has_accurate_estimate)


@contextmanager
def use_new_role(tables, *statements):
    """Runs `statements`, where {role} is the new role, and then acts as that role."""
    role = f"reader_{uuid.uuid4().hex[:12]}"
    connection = tables.connection
    connection.execute(f"CREATE ROLE {role}")
    for statement in (f"GRANT USAGE ON SCHEMA {tables.schema} TO {{role}}", *statements):
        connection.execute(statement.format(role=role))
    connection.execute(f"SET ROLE {role}")
    try:
        yield connection
    finally:
        connection.execute("RESET ROLE")


@pytest.mark.parametrize(
    "query",
    [
        "SELECT sum(price) FROM samples",
        "SELECT count(*) FROM samples WHERE price > 0",
        "SELECT id FROM samples ORDER BY price LIMIT 1",
        "SELECT count(*) FROM samples JOIN depots ON samples.id = depots.depot_id",
    ],
)
def test_pushdown_respects_column_privileges(sample_tables, query):
    with use_new_role(sample_tables, "GRANT SELECT (id) ON samples TO {role}") as connection:
        assert connection.execute("SELECT min(id) FROM samples").fetchone() == (0,)
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            connection.execute(query)


@pytest.mark.parametrize("policy", ["tenant = 'mine'", "tenant ~ '(?s)^mine'"])
def test_row_level_security_hides_rows_and_their_errors(reference_tables, policy):
    table = f"accounts_{uuid.uuid4().hex[:12]}"
    rows = [(1, "mine", 5, "a"), (2, "mine", 10, "a"), (3, "other", 0, "b1"), (4, None, 0, "b1")]
    columns = "id integer PRIMARY KEY, tenant text, secret integer, note text"
    reference_tables.create_table(table, columns, rows)
    with use_new_role(
        reference_tables,
        f"GRANT SELECT ON {table} TO {{role}}",
        f"ALTER TABLE {table} ENABLE ROW LEVEL SECURITY",
        f"CREATE POLICY tenants ON {table} USING ({policy})",
    ) as connection:
        for query, expected_rows in [
            ("SELECT count(*), sum(secret) FROM {}", [(2, 15)]),
            ("SELECT id FROM {} WHERE id = 3", []),
            ("SELECT id FROM {} ORDER BY secret LIMIT 1", [(1,)]),
            ("SELECT id FROM {} WHERE 10 / secret = 2", [(1,)]),
            ("SELECT id FROM {} ORDER BY 10 / secret LIMIT 1", [(2,)]),
            ("SELECT sum(10 / secret) FROM {}", [(3,)]),
            ("SELECT count(*) FROM {} WHERE 1 / (length(note) - 2) < 0", [(2,)]),
        ]:
            assert connection.execute(query.format(table)).fetchall() == expected_rows, query
