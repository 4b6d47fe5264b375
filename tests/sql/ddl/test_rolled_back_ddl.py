"""DDL that was rolled back leaves no trace in its session."""


def test_a_rename_under_an_open_cursor_is_purged(session):
    session.execute("CREATE TABLE t (id int PRIMARY KEY, value int); INSERT INTO t VALUES (1, 1)")
    session.execute("""
        BEGIN; DECLARE all_rows CURSOR FOR SELECT * FROM t;
        SAVEPOINT attempt; ALTER TABLE t RENAME value TO amount; ROLLBACK TO attempt;
        FETCH ALL FROM all_rows; COMMIT
    """)
    session.execute("ALTER TABLE t ADD note text")
    assert session.execute("SELECT value, note FROM t").fetchall() == [(1, None)]
