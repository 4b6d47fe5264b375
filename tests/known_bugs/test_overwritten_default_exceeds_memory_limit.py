"""Updating a column that was added with a default of 200 kB takes three times the memory limit.

journal/bug-overwritten-default-exceeds-memory-limit.md has the cause.
"""

from known_bugs.marks import assert_equal, timing_dependent_bug


@timing_dependent_bug
def test_overwritten_default_exceeds_memory_limit(create_cluster):
    cluster = create_cluster(tservers=1, masters=1, memory_limit="256MiB")
    session = cluster.open_connection()
    session.execute("CREATE TABLE t (id int PRIMARY KEY)")
    session.execute("INSERT INTO t SELECT generate_series(1, 4000)")
    session.execute(f"ALTER TABLE t ADD b text DEFAULT '{'d' * 200_000}'")
    session.execute("UPDATE t SET b = NULL")
    assert_equal(True, cluster.read_peak_resident_bytes() <= 256 << 20)
