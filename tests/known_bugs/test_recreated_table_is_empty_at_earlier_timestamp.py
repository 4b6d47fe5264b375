"""A table that one transaction without writes recreates serves its predecessor's last snapshots."""

from known_bugs.marks import assert_equal, timing_dependent_bug
from sql.statements import execute_statements, try_statement


@timing_dependent_bug
def test_recreated_table_is_empty_at_earlier_timestamp(create_cluster):
    session = create_cluster(masters=1, tservers=1).open_connection()
    creation = "CREATE TABLE t (id int PRIMARY KEY)"
    execute_statements(session, creation, "INSERT INTO t VALUES (1)")
    [(timestamp,)] = session.execute("SHOW nyala.last_commit_timestamp")
    execute_statements(
        session, f"DROP TABLE t; {creation}", f"SET nyala.snapshot_timestamp = {timestamp}"
    )
    assert_equal("72000", try_statement(session, "TABLE t"))
