"""A table without a key that is restored alone declares its range column NOT NULL.

journal/bugs/open/restored-range-column-is-not-null.md has the cause.
"""

from known_bugs.marks import assert_equal, deterministic_bug
from sql.statements import try_statement

NULLABILITY = "SELECT attnotnull FROM pg_attribute WHERE attrelid = 't'::regclass AND attnum = 1"


@deterministic_bug
def test_restored_range_column_keeps_its_declaration(create_cluster, tmp_path):
    cluster = create_cluster(masters=1, tservers=1, memory_limit="256MiB")
    session = cluster.open_connection()
    session.execute("CREATE TABLE t (day int) PARTITION BY RANGE (day)")
    session.execute("CREATE TABLE part PARTITION OF t FOR VALUES FROM (MINVALUE) TO (9)")
    assert try_statement(session, "INSERT INTO t VALUES (NULL)").startswith("23")
    expected = session.execute(NULLABILITY).fetchall()
    cluster.run_command("backup", tmp_path / "backup")
    session.execute("DROP TABLE t")
    cluster.run_command("restore", tmp_path / "backup", "--tables-only")
    assert_equal(expected, session.execute(NULLABILITY).fetchall())
