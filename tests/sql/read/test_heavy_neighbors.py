"""Large partial results stay on the servers, and the statistics worker yields to DDL."""

import json

import psycopg
from cluster_control import read_peak_resident_bytes, sum_server_counter, wait_until
from sql.statements import execute_statements


def test_distinct_values_do_not_reach_the_gateway(open_session):
    row_count = 1_000_000
    execute_statements(
        open_session(),
        "CREATE TABLE orders (id bigint PRIMARY KEY, region int, code text)",
        f"INSERT INTO orders SELECT i, i % 50, md5(i::text) FROM generate_series(1, {row_count}) i",
    )
    session = open_session()
    query = "SELECT region, count(DISTINCT code) FROM orders WHERE id <= {} GROUP BY 1 ORDER BY 1"
    assert session.execute(query.format(100)).fetchall() == [(region, 2) for region in range(50)]
    initial_bytes = read_peak_resident_bytes(session.info.backend_pid)

    rows = session.execute(query.format(row_count)).fetchall()

    assert rows == [(region, row_count // 50) for region in range(50)]
    # The codes alone have 32 MB.
    assert read_peak_resident_bytes(session.info.backend_pid) < initial_bytes + 16_000_000


def test_ddl_cancels_the_statistics_worker(create_cluster):
    session = create_cluster(masters=1, tservers=1, memory_limit="1GiB").open_connection()
    indexes = range(500)
    columns = ", ".join(f"column_{index} {'int' if index % 3 else 'text'}" for index in indexes)
    values = ", ".join(f"i * {index} % 1000" for index in indexes)
    execute_statements(
        session,
        f"CREATE TABLE features (id int PRIMARY KEY, {columns})",
        f"INSERT INTO features SELECT i, {values} FROM generate_series(1, 20000) i",
        "SET deadlock_timeout = '10ms'",
    )
    lock_query = (
        "SELECT pid FROM pg_locks "
        "WHERE relation = 'features'::regclass AND mode = 'ShareUpdateExclusiveLock'"
    )
    (worker_id,) = wait_until(lambda: session.execute(lock_query).fetchone())

    session.execute("ALTER TABLE features ADD COLUMN addition int")

    statistics_query = "SELECT count(*) FROM pg_stats WHERE tablename = 'features'"
    assert session.execute(statistics_query).fetchone() == (0,)
    execute_statements(
        session,
        "DROP TABLE features",
        "CREATE TABLE features (id int PRIMARY KEY)",
        "INSERT INTO features SELECT generate_series(1, 20000)",
    )
    wait_until(lambda: session.execute(statistics_query).fetchone() == (1,))
    worker_query = "SELECT pid FROM pg_stat_activity WHERE backend_type = 'nyala statistics worker'"
    assert session.execute(worker_query).fetchall() == [(worker_id,)]


def test_first_sample_of_a_restarted_gateway_skips_blocks(create_cluster):
    # From 8.4 million rows on, a sample reads half of the blocks.
    row_count = 8_500_000
    cluster = create_cluster(masters=1, tservers=1, memory_limit="1GiB")
    execute_statements(
        cluster.open_connection(),
        "SET nyala.atomic_commit = off",
        "CREATE TABLE events (id int PRIMARY KEY)",
        f"INSERT INTO events SELECT generate_series(1, {row_count})",
    )

    def read_row_estimate():
        (table,) = json.loads(cluster.run_command("tables", "--json").stdout)["tables"]
        return int(table["statistics"]["row_count"])

    wait_until(lambda: read_row_estimate() >= row_count)
    cluster.stop_nodes("gateway-0")
    wait_until(lambda: sum_server_counter(cluster, "nyala_running_scans") == 0)
    initial_count = sum_server_counter(cluster, "nyala_scanned_rows_total")

    cluster.start_nodes("gateway-0")

    session = cluster.open_connection()
    (start_time,) = session.execute("SELECT pg_postmaster_start_time()").fetchone()
    query = "SELECT pg_stat_get_last_analyze_time('events'::regclass) > %s"
    wait_until(lambda: session.execute(query, [start_time]).fetchone()[0])
    scanned_count = sum_server_counter(cluster, "nyala_scanned_rows_total") - initial_count
    assert row_count / 4 < scanned_count < row_count * 3 / 4


def test_timeout_ends_a_distinct_count_in_each_phase(session):
    row_count = 400_000
    execute_statements(
        session,
        "CREATE TABLE orders (id bigint PRIMARY KEY, code text)",
        f"INSERT INTO orders SELECT i, md5(i::text) FROM generate_series(1, {row_count}) i",
    )
    query = "SELECT count(DISTINCT code) FROM orders"
    timeout_ms = 1
    while (result := run_with_timeout(session, query, timeout_ms)) is None:
        timeout_ms += 1 + timeout_ms // 4
    assert timeout_ms > 1
    assert result == [(row_count,)]


def run_with_timeout(session, query, timeout_ms):
    """Returns None after the timeout."""
    try:
        cursor = session.execute(f"SET LOCAL statement_timeout = {timeout_ms}; {query}")
    except psycopg.errors.QueryCanceled:
        return None
    cursor.nextset()
    return cursor.fetchall()
