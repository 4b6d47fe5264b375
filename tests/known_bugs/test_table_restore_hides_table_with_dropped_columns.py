"""A restored table is missing from SQL if it has had more than 1,000 columns in its lifetime,
dropped ones included.

journal/bug-table-restore-hides-table-with-dropped-columns.md has the cause.
"""

import psycopg
from known_bugs.marks import assert_equal, deterministic_bug

REPLACED_COLUMN_COUNT = 500


@deterministic_bug
def test_table_restore_hides_table_with_dropped_columns(create_cluster):
    cluster = create_cluster()
    session = cluster.open_connection()
    session.execute(
        f"CREATE TABLE features (id int PRIMARY KEY,"
        f" {', '.join(f'old_{index} real' for index in range(600))})"
    )
    session.execute("INSERT INTO features (id) VALUES (1)")
    for action in ("DROP old_{}", "ADD new_{} double precision"):
        session.execute(
            f"ALTER TABLE features {', '.join(map(action.format, range(REPLACED_COLUMN_COUNT)))}"
        )
    backup_directory = cluster.scratch_directory / "backup"
    cluster.run_command("backup", backup_directory)
    session.execute("DROP TABLE features")
    cluster.run_command("restore", backup_directory, "features")
    try:
        assert_equal([(1,)], session.execute("SELECT id FROM features").fetchall())
        return
    except psycopg.Error as error:
        print((cluster.directory / "gateway-0" / "gateway.log").read_text().splitlines()[-1])
        assert_equal([(1,)], error.sqlstate)
