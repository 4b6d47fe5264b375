"""Statements that later ones have superseded keep a whole backup from being taken.

journal/bugs/open/ddl-log-never-shrinks.md has the cause.
"""

from known_bugs.marks import assert_equal, deterministic_bug


@deterministic_bug
def test_ddl_log_never_shrinks(create_cluster):
    cluster = create_cluster(masters=1, tservers=1)
    session = cluster.open_connection()
    for index in range(15):
        session.execute(f"ALTER ROLE /* {'x' * (7 << 20)} */ postgres CONNECTION LIMIT {index}")
    backup = cluster.run_command("backup", cluster.scratch_directory / "backup", check=False)
    assert_equal(0, backup.returncode)
