"""Large filters, large values and unusual keys stay within the limits of memory and time."""

import select
import signal
from pathlib import Path

import pytest
from cluster_control import read_peak_resident_bytes, wait_until
from sql.statements import execute_statements, try_statement

MEMORY_LIMIT_BYTES = 256 << 20


@pytest.fixture
def small_cluster(create_cluster):
    return create_cluster(masters=1, tservers=1, memory_limit="256MiB")


def test_conjunction_of_key_disjunctions_needs_little_memory(small_cluster):
    session = small_cluster.open_connection()
    session.execute("CREATE TABLE stops (trip int, stop int, PRIMARY KEY (trip, stop))")
    session.execute("INSERT INTO stops SELECT n, n FROM generate_series(0, 999) n")
    # The first count must fail the test before exponential growth can exhaust the machine.
    for count in (20, 200):
        rows = ", ".join(f"({index}, {index})" for index in range(count))
        ranges = " AND ".join(f"(trip > {index} OR stop > {index})" for index in range(count))
        for condition in (f"(trip, stop) NOT IN ({rows})", ranges):
            trips = session.execute(f"SELECT trip FROM stops WHERE {condition}").fetchall()
            assert sorted(trips) == [(trip,) for trip in range(count, 1000)]
            assert small_cluster.read_peak_resident_bytes() < MEMORY_LIMIT_BYTES
            assert read_peak_resident_bytes(session.info.backend_pid) < MEMORY_LIMIT_BYTES


def test_row_scan_falls_back_if_its_filter_needs_too_much_memory(create_cluster):
    # Each of three servers has room for its own groups, but not for the thresholds of all.
    session = create_cluster(masters=1, memory_limit="256MiB").open_connection()
    execute_statements(
        session,
        "CREATE TABLE visits (id int PRIMARY KEY, url text)",
        "INSERT INTO visits SELECT n, repeat(md5(n::text), 9) FROM generate_series(1, 120000) n",
        "CREATE TABLE documents (id int PRIMARY KEY, title text, body text)",
        "INSERT INTO documents VALUES (1, 'manual', repeat('Text ', 1500000))",
    )
    queries = [
        "SELECT count(id) FROM (SELECT DISTINCT ON (url) id FROM visits ORDER BY url, id DESC)",
        "SELECT id FROM documents WHERE length(lower(title || ' ' || body)) > 100",
    ]
    assert [try_statement(session, query) for query in queries] == [[(120000,)], [(1,)]]


@pytest.mark.parametrize(
    "key_type, key",
    [
        ("numeric(20, 0)", "n"),
        ("numeric(9, 9)", "n / 1e9"),
        ("float8", "n"),
        ("timestamptz", "CASE n WHEN 1 THEN 'infinity' ELSE to_timestamp(n) END"),
        ("date", "CASE n WHEN 1 THEN '-infinity' ELSE date '2000-01-01' + n END"),
    ],
)
def test_sample_represents_the_table_for_any_key(session, key_type, key):
    session.execute(f"CREATE TABLE rates (key {key_type} PRIMARY KEY)")
    session.execute(f"INSERT INTO rates SELECT {key} FROM generate_series(1, 100000) n")

    def get_estimated_row_count():
        (plans,) = session.execute("EXPLAIN (FORMAT JSON) TABLE rates").fetchone()
        return plans[0]["Plan"]["Plan Rows"]

    wait_until(lambda: get_estimated_row_count() > 90000)
    session.execute("ANALYZE rates")
    query = "SELECT reltuples FROM pg_class WHERE oid = 'rates'::regclass"
    assert session.execute(query).fetchone()[0] == pytest.approx(100000, rel=0.1)


def test_long_filter_is_planned_in_about_linear_time(session):
    session.execute("CREATE TABLE parcels (id int PRIMARY KEY, depot int, code text)")
    condition = " OR ".join(f"(depot = {index} AND code = 'c{index}')" for index in range(20000))

    def read_cpu_ticks():
        with open(f"/proc/{session.info.backend_pid}/stat") as status_file:
            return int(status_file.read().rpartition(")")[2].split()[11])

    tick_counts = {}
    for pushdown in ("off", "on"):
        session.execute(f"SET jit = off; SET nyala.enable_pushdown = {pushdown}")
        initial_ticks = read_cpu_ticks()
        assert try_statement(session, f"SELECT count(*) FROM parcels WHERE {condition}") == [(0,)]
        tick_counts[pushdown] = read_cpu_ticks() - initial_ticks
    assert tick_counts["on"] < 20 * tick_counts["off"] + 200


@pytest.mark.parametrize(
    ("limit", "query"),
    [
        ("LIMIT 5", "SELECT count(*) FROM step_40"),
        ("", "SELECT FROM step_40 s, LATERAL (SELECT FROM parcels WHERE id = s.id OFFSET 0) p"),
    ],
)
def test_chained_self_joins_are_planned_in_polynomial_time(session, limit, query):
    session.execute("CREATE TABLE parcels (id int PRIMARY KEY, weight int)")
    session.execute("INSERT INTO parcels SELECT generate_series(1, 5)")
    # The timeout only keeps a failure from exhausting the memory.
    session.execute("SET nyala.distributed_query_rows = 0; SET statement_timeout = '20s'")
    steps = ", ".join(
        f"step_{n + 1} AS (SELECT a.* FROM step_{n} a JOIN step_{n} b USING (id) {limit})"
        for n in range(40)
    )
    outcome = try_statement(session, f"EXPLAIN WITH step_0 AS (TABLE parcels), {steps} {query}")
    assert "CTE step_39" in str(outcome)


@pytest.mark.parametrize("setting", ["transaction_timeout", "client_connection_check_interval"])
def test_wait_for_a_paused_server_is_interrupted(small_cluster, setting):
    observer = small_cluster.open_connection()
    observer.execute("CREATE TABLE parcels (id int PRIMARY KEY)")
    session = small_cluster.open_connection()
    session.execute("SET nyala.commit_timeout = '10min'; BEGIN; INSERT INTO parcels VALUES (1)")
    process_path = Path(f"/proc/{session.info.backend_pid}")
    session.execute(f"SET {setting} = '3s'")
    small_cluster.send_signal(signal.SIGSTOP, "tserver-0")
    try:
        session.pgconn.send_query(b"COMMIT")
        if setting == "client_connection_check_interval":
            session.close()
            wait_until(lambda: not process_path.exists())
        else:
            assert select.select([session], [], [], 120)[0]
    finally:
        small_cluster.send_signal(signal.SIGCONT, "tserver-0")
