"""Statements that later ones have superseded stay in the DDL log, and in every backup.

journal/bugs/open/ddl-log-never-shrinks.md has the cause.
"""

from known_bugs.marks import assert_equal, deterministic_bug


@deterministic_bug
def test_ddl_log_never_shrinks(create_cluster, tmp_path):
    cluster = create_cluster(masters=1, tservers=1)
    session = cluster.open_connection()
    for index in range(4):
        session.execute(f"ALTER ROLE /* {'x' * (1 << 20)} */ postgres CONNECTION LIMIT {index}")
    cluster.run_command("backup", tmp_path / "backup")
    assert_equal(True, (tmp_path / "backup/MANIFEST").stat().st_size < 2 << 20)
