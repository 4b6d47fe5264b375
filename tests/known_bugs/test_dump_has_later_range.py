"""A dump has the range of a partition that was created after its snapshot, but not the partition.

journal/bugs/open/dump-has-later-range.md has the cause.
"""

from known_bugs.marks import assert_equal, deterministic_bug

# pg_dump reads the ranges and the partitions with such a query.
RELATIONS = "SELECT relname, reloptions FROM pg_class WHERE relname IN ('t', 'part')"


@deterministic_bug
def test_catalog_has_the_ranges_of_its_snapshot(create_cluster):
    cluster = create_cluster(masters=1, tservers=1, memory_limit="256MiB")
    owner, reader = cluster.open_connection(), cluster.open_connection()
    owner.execute("CREATE TABLE t (id int PRIMARY KEY) PARTITION BY RANGE (id)")
    reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")
    expected = reader.execute(RELATIONS).fetchall()
    owner.execute("CREATE TABLE part PARTITION OF t FOR VALUES FROM (0) TO (9)")
    assert_equal(expected, reader.execute(RELATIONS).fetchall())
