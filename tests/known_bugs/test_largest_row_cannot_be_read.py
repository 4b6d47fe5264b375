"""With the least memory limit, a row of the greatest legal size is accepted, and then SELECT * and
backups fail.

journal/bug-largest-row-cannot-be-read.md has the cause.
"""

import psycopg
from known_bugs.marks import assert_equal, deterministic_bug

VALUE_BYTES = 16 * 2**20


@deterministic_bug
def test_largest_row_cannot_be_read(create_cluster):
    cluster = create_cluster(
        "--tserver-flag=--threads=4", tservers=1, masters=1, memory_limit="256MiB"
    )
    session = cluster.open_connection()
    session.execute("CREATE TABLE scans (id int PRIMARY KEY, front text, back text)")
    try:
        session.execute(f"INSERT INTO scans VALUES (1, repeat('a', {VALUE_BYTES}))")
        session.execute(f"UPDATE scans SET back = repeat('b', {VALUE_BYTES - (0)})")
    except psycopg.errors.ProgramLimitExceeded:
        assert_equal(None, None)
        return
    try:
        row_count = session.execute("SELECT * FROM scans").rowcount
    except psycopg.Error as error:
        row_count = error.sqlstate
    backup = cluster.run_command("backup", cluster.scratch_directory / "backup", check=False)
    assert_equal(
        {"rows": 1, "backup exit status": 0},
        {"rows": row_count, "backup exit status": backup.returncode},
    )
