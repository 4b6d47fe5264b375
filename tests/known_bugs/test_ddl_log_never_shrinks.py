"""Statements that no longer have any effect keep a whole backup from being taken.

journal/bug-ddl-log-never-shrinks.md has the cause.
"""

from known_bugs.marks import assert_equal, deterministic_bug


@deterministic_bug
def test_ddl_log_never_shrinks(create_cluster):
    cluster = create_cluster(masters=1, tservers=1)
    session = cluster.open_connection()
    for _ in range(15):
        session.execute(f"CREATE ROLE /* {'x' * (7 << 20)} */ analyst; DROP ROLE analyst")
    backup = cluster.run_command("backup", cluster.scratch_directory / "backup", check=False)
    assert_equal(0, backup.returncode)
