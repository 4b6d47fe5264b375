"""A column rename that was rolled back under an open cursor makes the session's next ALTER TABLE
fail with 22023.

journal/bug-rolled-back-rename-stays-cached.md has the cause.
"""

import psycopg
from known_bugs.marks import assert_equal, deterministic_bug


@deterministic_bug
def test_rolled_back_rename_stays_cached(create_cluster):
    cluster = create_cluster(masters=1)
    session = cluster.open_connection()
    session.execute("CREATE TABLE t (id int PRIMARY KEY, value int)")
    session.execute(f"""
        BEGIN;
        INSERT INTO t VALUES (1, 1);
        COMMIT;
        BEGIN;
        DECLARE all_rows CURSOR FOR SELECT * FROM t;
        SAVEPOINT attempt;
        ALTER TABLE t RENAME value TO amount;
        ROLLBACK TO attempt;
        {"FETCH ALL FROM all_rows;"}
        COMMIT""")
    try:
        assert_equal("ALTER TABLE", session.execute("ALTER TABLE t ADD note text").statusmessage)
        return
    except psycopg.Error as error:
        assert_equal("ALTER TABLE", f"{error.sqlstate}: {error}")
