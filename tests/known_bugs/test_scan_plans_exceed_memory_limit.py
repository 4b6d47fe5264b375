"""Concurrent pushed joins, or one long IN list, take a tablet server to several times its memory
limit.

journal/bug-scan-plans-exceed-memory-limit.md has the cause.
"""

from concurrent.futures import ThreadPoolExecutor

from known_bugs.marks import assert_equal, timing_dependent_bug

LIMIT_MIB = 512
SESSION_COUNT = 32
JOIN_QUERY = (
    "SELECT region, sum(amount * rate) FROM orders JOIN customers ON customers.id = customer_id "
    "GROUP BY region"
)
LIST_QUERY = (
    "SELECT count(*) FROM orders WHERE customer_id = ANY (ARRAY(SELECT"
    " generate_series(0, 100000000, 50)))"
)


def open_session(cluster):
    session = cluster.open_connection()
    session.execute(f"SET nyala.enable_pushdown = {'on'}")
    return session


@timing_dependent_bug
def test_scan_plans_exceed_memory_limit(create_cluster):
    cluster = create_cluster(
        "--tserver-flag=--threads=4", tservers=1, masters=1, memory_limit=f"{LIMIT_MIB}MiB"
    )
    session = open_session(cluster)
    session.execute("CREATE TABLE orders (id bigint PRIMARY KEY, customer_id bigint, amount int)")
    session.execute("CREATE TABLE customers (id bigint PRIMARY KEY, region text, rate int)")
    session.execute(
        "INSERT INTO customers SELECT g * 50, 'region' || g % 20, g % 7"
        " FROM generate_series(1, 150000) g"
    )
    session.execute(
        "INSERT INTO orders SELECT g, (g % 150000 + 1) * 50, 1 FROM generate_series(1, 1000000) g"
    )
    session.execute("ANALYZE")
    sessions = [open_session(cluster) for _ in range(SESSION_COUNT)]
    with ThreadPoolExecutor(SESSION_COUNT) as pool:
        assert set(pool.map(lambda other: other.execute(JOIN_QUERY).rowcount, sessions)) == {20}
    peaks = {"concurrent joins": cluster.read_peak_resident_bytes() // 2**20}
    cluster.stop_nodes("tserver-0")
    cluster.start_nodes("tserver-0")
    assert session.execute(f"{LIST_QUERY} AND id <= 100").fetchone() == (100,)
    peaks["one list"] = cluster.read_peak_resident_bytes() // 2**20
    print(f"peak resident MiB: {peaks}; limit: {LIMIT_MIB}")
    assert_equal({}, {phase: peak for phase, peak in peaks.items() if peak > LIMIT_MIB})
