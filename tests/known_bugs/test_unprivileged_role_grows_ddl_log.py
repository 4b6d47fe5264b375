"""A role without any grant fills the DDL log for good: full backups fail, and a master with a new
disk cannot rejoin.

journal/bug-unprivileged-role-grows-ddl-log.md has the cause.
"""

import shutil
import time

import psycopg
from known_bugs.marks import assert_equal, timing_dependent_bug

COMMENT = "x" * (7 << 20)


def run_statement(session, statement):
    try:
        return bool(session.execute(statement))
    except psycopg.Error as error:
        print(error.sqlstate, str(error)[:200])
        return False


@timing_dependent_bug
def test_unprivileged_role_grows_ddl_log(create_cluster):
    cluster = create_cluster(memory_limit="256MiB")
    session = cluster.open_connection(options="-c statement_timeout=20s")
    session.execute("CREATE TABLE orders (id int PRIMARY KEY)")
    session.execute("CREATE ROLE visitor LOGIN PASSWORD 'x'")
    with cluster.open_connection(user="visitor", password="x") as visitor:
        for _ in range(40):
            run_statement(visitor, f"ALTER ROLE visitor /* {COMMENT} */ SET work_mem = '8MB'")
    session.execute("DROP ROLE visitor")
    backup = cluster.run_command("backup", cluster.scratch_directory / "backup", check=False)
    print(backup.stderr)

    cluster.stop_nodes("master-2")
    shutil.rmtree(cluster.directory / "master-2")
    cluster.start_nodes("master-2", wait=False)
    time.sleep(45)
    print(cluster.run_command("status", check=False).stdout)
    # DDL now needs master-2.
    cluster.stop_nodes("master-1")
    results = {
        "has_backup": backup.returncode == 0,
        "has_master_rejoined": run_statement(session, "CREATE ROLE analyst"),
    }
    assert_equal(dict.fromkeys(results, True), results)
