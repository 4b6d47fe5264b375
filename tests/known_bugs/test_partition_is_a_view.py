"""pg_restore --data-only --table of a partition restores no row.

journal/bugs/open/partition-is-a-view.md has the cause.
"""

from known_bugs.marks import assert_equal, deterministic_bug
from sql.client_programs import run_program
from sql.statements import try_statement


@deterministic_bug
def test_partition_is_restored_from_a_whole_dump(create_cluster, tmp_path):
    cluster = create_cluster(masters=1, tservers=1, memory_limit="256MiB")
    session = cluster.open_connection()
    session.execute("""
        CREATE TABLE t (id int PRIMARY KEY) PARTITION BY RANGE (id);
        CREATE TABLE part PARTITION OF t FOR VALUES FROM (0) TO (9);
        INSERT INTO t VALUES (1)
    """)
    dsn, path = cluster.get_dsn(), tmp_path / "dump"
    run_program("pg_dump", "-Fc", "-f", path, dsn)
    session.execute("TRUNCATE part")
    run_program("pg_restore", "--data-only", "--table", "part", "-d", dsn, path)
    assert_equal([(1,)], try_statement(session, "TABLE part"))
