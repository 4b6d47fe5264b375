"""A commit-time error of psycopg's executemany in autocommit mode makes the connection hang.

journal/bug-psycopg-executemany-commit-error.md has the cause.
"""

import threading
from contextlib import nullcontext, suppress

import psycopg
from known_bugs.marks import assert_equal, timing_dependent_bug

INCREMENT = "INSERT INTO t VALUES (%s, %s) ON CONFLICT (id) DO UPDATE SET n = t.n + excluded.n"
# The delay lets another session's newer event commit between the batch's two statements.
GUARDED_UPSERT = (
    "INSERT INTO t SELECT %s, %s FROM pg_sleep(%s)"
    " ON CONFLICT (id) DO UPDATE SET n = excluded.n WHERE t.n < excluded.n"
)


def is_connection_usable(connection):
    results = []

    def run_queries():
        for _ in range(3):
            with suppress(psycopg.Error):
                results.append(connection.execute("SELECT %s::int", [1]).fetchone())

    thread = threading.Thread(target=run_queries, daemon=True)
    thread.start()
    thread.join(10)
    print(f"results={results} is_blocked={thread.is_alive()}")
    return results == [(1,)] * 3


def run_batch(cluster, statement, rows, accepted_sqlstate):
    """Returns whether the
    batch's outcome was reported properly, and whether its connection works."""
    connection = cluster.open_connection()
    is_reported = True
    try:
        with nullcontext():
            connection.cursor().executemany(statement, rows)
    except psycopg.Error as error:
        print(f"{error!r} sqlstate={error.sqlstate} context={type(error.__context__).__name__}")
        is_reported = error.sqlstate == accepted_sqlstate
    return is_reported, is_connection_usable(connection)


@timing_dependent_bug
def test_psycopg_executemany_commit_error(create_cluster):
    cluster = create_cluster(masters=1)
    session = cluster.open_connection()
    session.execute("CREATE TABLE t (id int PRIMARY KEY, n smallint)")
    session.execute("INSERT INTO t VALUES (1, 0), (2, 30000), (3, 0)")
    outcomes = {"overflow": run_batch(cluster, INCREMENT, [(1, 1), (2, 30000)], "22003")}
    threading.Timer(1.5, session.execute, ["UPDATE t SET n = 9 WHERE id = 1"]).start()
    outcomes["conflict"] = run_batch(cluster, GUARDED_UPSERT, [(1, 5, 0), (3, 5, 4)], "40001")
    assert_equal({"overflow": (True, True), "conflict": (True, True)}, outcomes)
