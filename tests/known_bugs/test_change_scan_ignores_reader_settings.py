"""See journal/bugs/open/change-scan-ignores-reader-settings.md."""

from known_bugs.marks import assert_equal, deterministic_bug
from sql.historical_reads import take_timestamp


@deterministic_bug
def test_a_setting_hides_and_shows_rows(create_cluster):
    session = create_cluster(masters=1, tservers=1).open_connection()
    session.execute("""
        CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2);
        CREATE ROLE reader; GRANT SELECT ON t TO reader; ALTER TABLE t ENABLE ROW LEVEL SECURITY;
        CREATE POLICY p ON t USING (id = current_setting('app.tenant')::int)
    """)
    session.execute("SET ROLE reader; SET app.tenant = 1")
    query = "SELECT change, (data).id FROM nyala.read_changes(NULL::t, {}, {}) ORDER BY 2"
    since = take_timestamp(session)
    assert session.execute(query.format(0, since)).fetchall() == [("upsert", 1)]
    session.execute("SET app.tenant = 2")
    changes = session.execute(query.format(since, take_timestamp(session))).fetchall()
    assert_equal([("delete", 1), ("upsert", 2)], changes)
