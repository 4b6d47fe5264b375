"""The SQLSTATE of a commit that times out without effect."""

import pytest
from sql.statements import try_statement


@pytest.mark.parametrize(
    ("setting", "expected"), [("statement_timeout", "57014"), ("nyala.commit_timeout", "58000")]
)
def test_the_sqlstate_depends_on_the_timeout_that_expired(create_cluster, setting, expected):
    cluster = create_cluster(masters=1, tservers=1)
    session = cluster.open_connection()
    session.execute("CREATE TABLE t (id int PRIMARY KEY) WITH (tablets = 2)")
    session.execute("BEGIN; INSERT INTO t SELECT generate_series(1, 100)")
    session.execute(f"SET LOCAL {setting} = '1s'")
    cluster.pause_nodes("tserver-0")
    assert try_statement(session, "COMMIT") == expected
    cluster.resume_nodes("tserver-0")
    assert try_statement(session, "SELECT count(*) FROM t") == [(0,)]
