"""A transaction that appends 100 bytes to one row 5,000 times takes five times the memory limit.

journal/bug-appends-to-hot-row-exceed-memory-limit.md has the cause.
"""

from known_bugs.marks import assert_equal, timing_dependent_bug

LIMIT_MIB = 256
APPEND_COUNT = 5000


@timing_dependent_bug
def test_appends_to_hot_row_exceed_memory_limit(create_cluster):
    cluster = create_cluster(
        "--tserver-flag=--threads=4", tservers=1, masters=1, memory_limit=f"{LIMIT_MIB}MiB"
    )
    session = cluster.open_connection()
    session.execute("CREATE TABLE jobs (id int PRIMARY KEY, log text)")
    session.execute("INSERT INTO jobs VALUES (1, '')")
    session.autocommit = False
    for _ in range(APPEND_COUNT):
        session.execute("UPDATE jobs SET log = log || %s WHERE id = 1", ["x" * 100])
    session.commit()
    assert session.execute("SELECT length(log) FROM jobs").fetchone() == (100 * APPEND_COUNT,)
    peak_mib = cluster.read_peak_resident_bytes() // 2**20
    print(f"peak resident MiB: {peak_mib}; limit: {LIMIT_MIB}")
    assert_equal(True, peak_mib <= LIMIT_MIB)
