"""The commit of a transaction block with DDL obeys the session's timeouts."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from sql.statements import try_statement

# Below the default of nyala.commit_timeout.
MAX_COMMIT_SECONDS = 28


@pytest.mark.parametrize(
    "script",
    [
        "BEGIN; TRUNCATE t; INSERT INTO t VALUES (1); SET statement_timeout = '1s'",
        "BEGIN; TRUNCATE t; INSERT INTO t VALUES (1); SET nyala.commit_timeout = '1s'",
        "BEGIN; TRUNCATE t; SET statement_timeout = '1s'",
    ],
)
def test_commit_without_a_majority_times_out(create_cluster, script):
    cluster = create_cluster(masters=1)
    session = cluster.open_connection()
    session.execute("CREATE TABLE t (id int PRIMARY KEY) WITH (tablets = 1)")
    session.execute(script)
    cluster.kill_nodes("tserver-0", "tserver-1")
    with ThreadPoolExecutor() as executor:
        outcome = executor.submit(try_statement, session, "COMMIT")
        try:
            assert outcome.result(MAX_COMMIT_SECONDS) in ("40003", "57014", "58000")
        finally:
            session.cancel()


def test_commit_of_statements_without_a_majority_times_out(create_cluster):
    cluster = create_cluster(masters=1)
    cluster.open_connection().execute("CREATE TABLE t (id int PRIMARY KEY) WITH (tablets = 1)")
    sessions = [cluster.open_connection() for _ in range(3)]
    cluster.kill_nodes("tserver-0", "tserver-1")
    scripts = [
        "BEGIN; TRUNCATE t; INSERT INTO t VALUES (1); SET statement_timeout = '1s'",
        "BEGIN; TRUNCATE t; INSERT INTO t VALUES (1); SET nyala.commit_timeout = '1s'",
        "BEGIN; TRUNCATE t; SET statement_timeout = '1s'",
    ]
    with ThreadPoolExecutor() as executor:
        for session, script in zip(sessions, scripts, strict=True):
            session.execute(script)
            outcome = executor.submit(try_statement, session, "COMMIT")
            try:
                assert outcome.result(MAX_COMMIT_SECONDS) in ("40003", "57014", "58000")
            finally:
                session.cancel()
