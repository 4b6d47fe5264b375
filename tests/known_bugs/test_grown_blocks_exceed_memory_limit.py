"""Storing 1 MB in each of 1,000 existing rows, one per statement, takes 1.5 to 1.9 times the memory
limit.

journal/bug-grown-blocks-exceed-memory-limit.md has the cause.
"""

from known_bugs.marks import assert_equal, timing_dependent_bug

LIMIT_MIB = 256
ROW_COUNT = 1000


@timing_dependent_bug
def test_grown_blocks_exceed_memory_limit(create_cluster):
    cluster = create_cluster(
        "--tserver-flag=--threads=4", tservers=1, masters=1, memory_limit=f"{LIMIT_MIB}MiB"
    )
    session = cluster.open_connection()
    session.execute("CREATE TABLE shipments (id int PRIMARY KEY, receipt text)")
    session.execute(f"INSERT INTO shipments SELECT generate_series(0, {5 * ROW_COUNT})")
    for row_id in range(ROW_COUNT):
        session.execute(
            f"INSERT INTO shipments VALUES ({row_id}, repeat(md5('{row_id}'), 32000)) "
            "ON CONFLICT (id) DO UPDATE SET receipt = excluded.receipt"
        )
    peak_mib = cluster.read_peak_resident_bytes() // 2**20
    print(f"peak resident MiB: {peak_mib}; limit: {LIMIT_MIB}")
    assert_equal(True, peak_mib <= LIMIT_MIB)
