"""Queries that a gateway answers from its views give the results of PostgreSQL's own tables."""

import uuid

import pytest
from cluster_control import Cluster, sum_server_counter, wait_until
from sql.statements import execute_statements
from sql.write_comparison import fetch_rows, observe_statement

COLUMNS = (
    "id bigint PRIMARY KEY, region text, depot int, weight int, price numeric(12, 2),"
    " ratio float8, created_at timestamptz, delay interval"
)
# The ratios are multiples of 1/4, so their sums are exact in any order.
INSERT = (
    "INSERT INTO {} SELECT i, nullif('r' || i % 5, 'r4'), i % 7, nullif(i * 37 % 101, 0),"
    " i * 13 % 997 / 8.0, i % 9 / 4.0, timestamptz '2027-01-01' + i * interval '1 minute',"
    " make_interval(months => i % 3, days => i % 5 - 2, secs => i)"
    " FROM generate_series({}, {}) i"
)
WINDOW = "created_at >= timestamptz '2027-01-01 00:00+00' + {step} * interval '7 minutes'"
SINGLE_SCAN_QUERIES = [
    "SELECT count(*), count(weight), sum(price), sum(ratio), max(created_at) FROM orders",
    "SELECT region, avg(weight), min(price), count(DISTINCT depot) FROM orders GROUP BY 1",
    "SELECT depot, count(*) FILTER (WHERE weight > 50) FROM orders WHERE region = 'r{slice}'"
    " GROUP BY 1",
    "SELECT sum(weight), min(id) FROM orders WHERE depot IN ({slice}, 6, 99)",
    "SELECT weight, sum(price) FROM orders GROUP BY 1 HAVING count(*) > 2"
    " ORDER BY 2 DESC, 1 LIMIT 5",
    f"SELECT region, count(*), max(weight) FROM orders WHERE {WINDOW} GROUP BY 1",
    "SELECT count(*) FROM orders WHERE id > 3 * {step} AND id <= 1500 + 5 * {step}",
    "SELECT depot, min(region), max(region), round(var_pop(ratio)::numeric, 9), sum(delay)"
    " FROM orders GROUP BY 1",
    "SELECT id, region, price FROM orders ORDER BY price DESC, id LIMIT 7",
    "SELECT id, weight FROM orders WHERE depot = {slice} ORDER BY weight NULLS FIRST, id LIMIT 4",
    f"SELECT id FROM orders WHERE {WINDOW} ORDER BY created_at DESC, id LIMIT 3 OFFSET 2",
]
QUERIES = [
    *SINGLE_SCAN_QUERIES,
    "SELECT name, count(*), sum(weight) FROM orders JOIN depots ON depot = depots.id GROUP BY 1",
    "SELECT (SELECT count(*) FROM orders), (SELECT sum(weight) FROM orders WHERE depot = {slice})",
]
WRITES = [
    "UPDATE orders SET weight = weight + 3, depot = (depot + 1) % 7 WHERE id % 11 = 0",
    "UPDATE orders SET region = NULL, weight = NULL WHERE id % 13 = 0",
    "DELETE FROM orders WHERE id IN (SELECT id FROM orders ORDER BY price DESC, id LIMIT 20)",
    INSERT.format("orders", 3001, 3200),
    "UPDATE orders SET created_at = created_at - interval '90 minutes' WHERE id % 3 = 0",
    "UPDATE orders SET id = -id WHERE id % 17 = 0",
    "DELETE FROM orders WHERE region = 'r2'",
    "UPDATE depots SET name = 'merged' WHERE id < 3",
]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Replaces the shared cluster by one in which tables of any size get views."""
    view_cluster = Cluster(tmp_path_factory.mktemp("cluster"))
    try:
        view_cluster.start_cluster(masters=1, memory_limit="1GiB")
        (view_cluster.directory / "gateway-0" / "custom.conf").write_text(
            "nyala.view_min_rows = 0\n"
        )
        view_cluster.restart_nodes("gateway-0")
        yield view_cluster
    finally:
        view_cluster.destroy_cluster()


@pytest.fixture
def cluster_dsn(cluster):
    return cluster.get_dsn()


class Dashboard:
    """Repeats queries whose windows advance, and whose equalities change their constants."""

    def __init__(self, cluster, comparison):
        self.cluster = cluster
        self.comparison = comparison
        self.step = 0

    def compare_queries(self, queries=QUERIES):
        self.step += 1
        for query in queries:
            outcome = self.comparison.compare_statement(
                query.format(step=self.step, slice=self.step % 3), prepare=False
            )
            assert not isinstance(outcome, str), f"{query}: sqlstate={outcome}"

    def build_views(self, queries=QUERIES):
        """Repeats the queries until the servers scan no row for them. A join scans `depots`."""
        for _ in range(6):
            self.compare_queries(queries)
        other_queries = [query for query in queries if "JOIN" not in query]
        wait_until(lambda: self.count_scanned_rows(other_queries) == 0)

    def count_scanned_rows(self, queries):
        initial_count = sum_server_counter(self.cluster, "nyala_scanned_rows_total")
        for _ in range(3):
            self.compare_queries(queries)
        return sum_server_counter(self.cluster, "nyala_scanned_rows_total") - initial_count

    def apply_statements(self, *statements, queries=QUERIES):
        for statement in statements:
            outcome = self.comparison.compare_statement(statement)
            assert not isinstance(outcome, str), f"{statement}: sqlstate={outcome}"
            for _ in range(2):
                self.compare_queries(queries)


@pytest.fixture
def dashboard(cluster, comparison):
    comparison.create_table("orders", COLUMNS)
    comparison.create_table("depots", "id int PRIMARY KEY, name text")
    comparison.compare_statement(INSERT.format("orders", 1, 3000))
    comparison.compare_statement(
        "INSERT INTO depots SELECT i, 'd' || i FROM generate_series(0, 5) i"
    )
    return Dashboard(cluster, comparison)


def test_views_follow_writes(dashboard):
    dashboard.build_views()
    dashboard.apply_statements(*WRITES, "DELETE FROM orders", INSERT.format("orders", 1, 50))


@pytest.mark.parametrize("isolation", ["READ COMMITTED", "REPEATABLE READ"])
def test_views_include_only_the_own_uncommitted_writes(dashboard, open_session, isolation):
    dashboard.build_views()
    observer = open_session()
    expected = fetch_rows(observer, QUERIES[0])
    dashboard.apply_statements(f"BEGIN ISOLATION LEVEL {isolation}", *WRITES[:3], "SAVEPOINT first")
    dashboard.apply_statements(*WRITES[3:], "ROLLBACK TO first")
    assert fetch_rows(observer, QUERIES[0]) == expected
    dashboard.apply_statements("COMMIT", "BEGIN", WRITES[6], "ROLLBACK")


def test_transaction_keeps_its_snapshot_while_its_views_advance(dashboard, open_session):
    dashboard.build_views(QUERIES[:2])
    reader, writer = open_session(), open_session()
    for index in range(10):
        with reader.transaction():
            reader.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ")
            expected = fetch_rows(reader, QUERIES[0])
            writer.execute(INSERT.format("orders", 5000 + index, 5000 + index))
            assert fetch_rows(writer, QUERIES[0])[0][0] == 3001 + index
            assert fetch_rows(reader, QUERIES[0]) == expected


def test_views_follow_the_parameters_of_a_generic_plan(dashboard):
    statements = {
        "totals": "SELECT count(*), sum(price) FROM orders WHERE region = $1 AND id >= $2",
        "newest": "SELECT id FROM orders WHERE region = $1 AND id >= $2 ORDER BY id DESC LIMIT 3",
    }
    dashboard.comparison.compare_statement("SET plan_cache_mode = force_generic_plan")
    for name, statement in statements.items():
        dashboard.comparison.compare_statement(f"PREPARE {name} (text, bigint) AS {statement}")
    queries = [f"EXECUTE {name} ('r{{slice}}', {{step}})" for name in statements]
    dashboard.build_views(queries)
    for arguments in ("NULL, 1", "'r1', NULL", "'', 1", "'r1', 2995", f"'r1', {2**63 - 1}"):
        queries += [f"EXECUTE {name} ({arguments})" for name in statements]
    dashboard.apply_statements(*WRITES, queries=queries)


@pytest.mark.parametrize(
    "statements",
    [
        ["TRUNCATE orders", INSERT.format("orders", 1, 500)],
        ["ALTER TABLE orders ALTER weight TYPE bigint USING weight * 2"],
        ["ALTER TABLE orders ALTER price TYPE numeric(20, 2)"],
        ["ALTER TABLE orders DROP weight, ADD weight int DEFAULT 60"],
        [
            "ALTER TABLE orders RENAME weight TO swapped;"
            " ALTER TABLE orders RENAME depot TO weight;"
            " ALTER TABLE orders RENAME swapped TO depot"
        ],
        ["CREATE INDEX ON orders (depot)"],
        ["BEGIN", "TRUNCATE orders", INSERT.format("orders", 1, 9), "ROLLBACK"],
    ],
    ids=["truncate", "rewrite", "widen", "default", "rename", "index", "rollback"],
)
def test_views_follow_ddl(dashboard, statements):
    dashboard.build_views()
    dashboard.apply_statements(*statements)
    dashboard.build_views()
    dashboard.apply_statements(*WRITES[:3])


def test_view_catches_up_with_a_commit_with_too_many_rows(cluster, session):
    session.execute("CREATE TABLE events (id int PRIMARY KEY) WITH (tablets = 1)")
    for row_count in (100, 300_000):
        session.execute(
            f"INSERT INTO events SELECT generate_series(1, {row_count}) ON CONFLICT DO NOTHING"
        )
        initial_build_count = sum_server_counter(cluster, "nyala_view_builds_total")
        for _ in range(200):
            assert fetch_rows(session, "SELECT count(*) FROM events") == [(row_count,)]
        build_count = sum_server_counter(cluster, "nyala_view_builds_total") - initial_build_count
        assert build_count == (1 if row_count == 100 else 0)
    scanned_row_count = sum_server_counter(cluster, "nyala_scanned_rows_total")
    assert fetch_rows(session, "SELECT count(*) FROM events") == [(300_000,)]
    assert sum_server_counter(cluster, "nyala_scanned_rows_total") == scanned_row_count


def test_views_follow_a_split(dashboard):
    dashboard.build_views()
    dashboard.comparison.connection.execute("ALTER TABLE orders SET (tablets = 6)")
    dashboard.apply_statements(*WRITES)
    dashboard.build_views()
    dashboard.apply_statements(*WRITES[:3])


def test_views_follow_a_renamed_enum_value(dashboard):
    session = dashboard.comparison.connection
    session.execute("CREATE TYPE status AS ENUM ('open', 'sent', 'lost')")
    dashboard.apply_statements(
        "ALTER TABLE orders ADD status status DEFAULT 'sent'",
        "UPDATE orders SET status = 'open' WHERE id % 4 = 0",
    )
    queries = [
        "SELECT status, count(*) FROM orders GROUP BY 1",
        "SELECT sum(weight) FROM orders WHERE status = 'open'",
        "SELECT id, status FROM orders ORDER BY weight, id LIMIT 5",
    ]
    dashboard.build_views(queries)
    # One type serves both tables.
    execute_statements(
        session,
        "ALTER TYPE status RENAME VALUE 'open' TO 'new'",
        "ALTER TYPE status RENAME VALUE 'sent' TO 'open'",
    )
    dashboard.compare_queries(queries)
    dashboard.build_views(queries)
    dashboard.apply_statements(
        "UPDATE orders SET status = 'lost' WHERE id % 3 = 0", queries=queries
    )


def test_views_follow_added_and_dropped_ranges(cluster, comparison, open_session):
    session = comparison.connection
    session.execute(f"CREATE TABLE orders ({COLUMNS}) PARTITION BY RANGE (id) WITH (tablets = 2)")
    comparison.reference_connection.execute(f"CREATE TEMPORARY TABLE orders ({COLUMNS})")
    dashboard = Dashboard(cluster, comparison)
    for first_id in (0, 1000, 2000):
        bounds = f"'orders', '{first_id}', '{first_id + 1000}'"
        open_session().execute(f"SELECT nyala.add_range_partition({bounds})")
        dashboard.apply_statements(
            INSERT.format("orders", first_id, first_id + 999), queries=SINGLE_SCAN_QUERIES
        )
        dashboard.build_views(SINGLE_SCAN_QUERIES)
    open_session().execute("SELECT nyala.drop_range_partition('orders', '2000', '3000')")
    comparison.reference_connection.execute("DELETE FROM orders WHERE id >= 2000")
    dashboard.compare_queries(SINGLE_SCAN_QUERIES)


def test_views_omit_tombstones_and_outdated_versions(cluster, comparison):
    session = comparison.connection
    comparison.create_table(
        "trucks",
        "id int PRIMARY KEY, version int NOT NULL",
        "tablets = 3, version_column = version",
    )
    comparison.compare_statement("INSERT INTO trucks SELECT i, 5 FROM generate_series(1, 100) i")
    queries = [
        "SELECT count(*), sum(version) FROM trucks",
        "SELECT id, version FROM trucks ORDER BY version DESC, id LIMIT 3",
    ]
    dashboard = Dashboard(cluster, comparison)
    dashboard.build_views(queries)
    dashboard.apply_statements("DELETE FROM trucks WHERE id <= 10", queries=queries)
    session.execute("INSERT INTO trucks SELECT i, 4 FROM generate_series(1, 100) i")
    dashboard.compare_queries(queries)
    dashboard.apply_statements("INSERT INTO trucks VALUES (7, 6)", queries=queries)


def test_roles_share_views_but_not_rows(cluster, dashboard, schema_name, open_session):
    owner = dashboard.comparison.connection
    tenant, auditor = (f"role_{uuid.uuid4().hex}" for _ in range(2))
    conditions = {tenant: "region = current_setting('app.region')", auditor: "id > 2000"}
    execute_statements(
        owner,
        f"CREATE ROLE {tenant}; CREATE ROLE {auditor}",
        f"GRANT USAGE ON SCHEMA {schema_name} TO PUBLIC; GRANT SELECT ON orders, depots TO PUBLIC",
        "ALTER TABLE orders ENABLE ROW LEVEL SECURITY",
        f"CREATE POLICY tenant ON orders TO {tenant} USING ({conditions[tenant]})",
        f"CREATE POLICY auditor ON orders TO {auditor} USING ({conditions[auditor]})",
    )
    reader, reference = open_session(), dashboard.comparison.reference_connection

    def compare_all_roles():
        for role, region in [(tenant, "r0"), (tenant, "r1"), (auditor, "r0"), ("NONE", "r0")]:
            reader.execute(f"SET ROLE {role}; SET app.region = '{region}'")
            reference.execute(f"SET app.region = '{region}'")
            # A temporary table can have no policy.
            prefix = f"WITH orders AS (SELECT * FROM orders WHERE {conditions.get(role, 'true')}) "
            for query in (template.format(step=1, slice=1) for template in QUERIES):
                expected = observe_statement(reference, prefix + query)
                assert observe_statement(reader, query) == expected, f"{role} {region}: {query}"

    initial_build_count = sum_server_counter(cluster, "nyala_view_builds_total")
    for _ in range(6):
        compare_all_roles()
    assert sum_server_counter(cluster, "nyala_view_builds_total") > initial_build_count
    dashboard.comparison.compare_statement("UPDATE orders SET region = 'r1' WHERE id % 10 = 0")
    compare_all_roles()
    conditions = {tenant: "region <> current_setting('app.region')", auditor: "id > 2100"}
    owner.execute(f"ALTER POLICY tenant ON orders USING ({conditions[tenant]})")
    owner.execute(f"ALTER POLICY auditor ON orders USING ({conditions[auditor]})")
    compare_all_roles()
    conditions[auditor] = "false"
    owner.execute("DROP POLICY auditor ON orders")
    compare_all_roles()
    owner.execute("REVOKE SELECT ON orders FROM PUBLIC")
    reader.execute(f"SET ROLE {tenant}")
    assert observe_statement(reader, QUERIES[0]) == "42501"
