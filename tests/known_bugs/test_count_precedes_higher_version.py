"""See journal/bugs/open/count-precedes-higher-version.md."""

from known_bugs.marks import assert_equal, deterministic_bug
from sql.statements import try_statement


@deterministic_bug
def test_the_counts_of_a_committed_block_have_a_serial_order(create_cluster):
    cluster = create_cluster(masters=1, tservers=1)
    session = cluster.open_connection()
    session.execute(
        "CREATE TABLE t (id int PRIMARY KEY, version int NOT NULL) WITH (version_column = version)"
    )
    first_count = session.execute("BEGIN").execute("INSERT INTO t VALUES (1, 2)").rowcount
    cluster.open_connection().execute("INSERT INTO t VALUES (1, 3), (2, 3)")
    second_count = session.execute("INSERT INTO t VALUES (2, 2)").rowcount
    assert_equal(True, first_count == second_count or try_statement(session, "COMMIT") == "40001")
