"""See journal/bugs/open/total-differs-from-only-group.md."""

from known_bugs.marks import assert_equal, deterministic_bug


@deterministic_bug
def test_the_only_group_has_the_total(create_cluster):
    session = create_cluster(masters=1, tservers=1).open_connection()
    session.execute("CREATE TABLE t (id int PRIMARY KEY, price float8) WITH (tablets = 12)")
    query = "SELECT sum(price) - (SELECT sum(price) FROM t) FROM t GROUP BY id < 0"
    differences = set()
    # Each round has other rounding errors, and most have a difference.
    for start in range(0, 100_000, 1000):
        session.execute(
            f"INSERT INTO t SELECT n, tan(n) FROM generate_series({start}, {start + 999}) n"
        )
        differences.add(session.execute(query).fetchone())
    assert_equal({(0,)}, differences)
