"""After the upgrade from 0.2.0, a table is gone from SQL if its DDL history has a statement that
0.3.0 refuses.

journal/bug-upgrade-hides-table-with-refused-default.md has the cause.
"""

import os
from pathlib import Path

import psycopg
from cluster_control import BUILD_DIRECTORY
from known_bugs.marks import assert_equal, deterministic_bug


@deterministic_bug
def test_upgrade_hides_table_with_refused_default(create_cluster):
    cluster = create_cluster(build_directory=Path(os.environ["NYALA_0_2_0_BUILD"]))
    session = cluster.open_connection()
    session.execute("CREATE TABLE documents (id int PRIMARY KEY)")
    session.execute("INSERT INTO documents VALUES (1)")
    session.execute("ALTER TABLE documents ADD language text DEFAULT 'english'::regconfig")
    session.execute("ALTER TABLE documents DROP language")
    cluster.run_command("cluster", "stop")
    cluster.build_directory = BUILD_DIRECTORY
    cluster.run_command("cluster", "start")
    try:
        assert_equal(
            [(1,)], cluster.open_connection().execute("SELECT * FROM documents").fetchall()
        )
        return
    except psycopg.Error as error:
        assert_equal([(1,)], error.sqlstate)
