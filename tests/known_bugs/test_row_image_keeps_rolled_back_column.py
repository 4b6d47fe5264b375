"""A transaction reads the default of a rolled-back column as the value of a column that it adds
later.

journal/bug-row-image-keeps-rolled-back-column.md has the cause.
"""

from known_bugs.marks import assert_equal, deterministic_bug


@deterministic_bug
def test_row_image_keeps_rolled_back_column(create_cluster):
    cluster = create_cluster(masters=1)
    session = cluster.open_connection(prepare_threshold=None)
    session.execute("CREATE TABLE t (id int PRIMARY KEY, value int)")
    session.execute("BEGIN")
    for _ in range(20):
        session.execute(
            "INSERT INTO t VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET value = t.value + 1"
        )
    session.execute("SAVEPOINT attempt")
    session.execute("ALTER TABLE t ADD discarded int DEFAULT 7")
    session.execute("SELECT * FROM t")
    session.execute("ROLLBACK TO attempt")
    session.execute("ALTER TABLE t ADD kept int DEFAULT 5")
    assert_equal([(5,)], session.execute("SELECT kept FROM t").fetchall())
