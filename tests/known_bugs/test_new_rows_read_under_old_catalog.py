"""Another gateway shows a transaction's rows without that transaction's REVOKE or new function.

journal/bug-new-rows-read-under-old-catalog.md has the cause.
"""

import threading
from contextlib import suppress

import psycopg
from known_bugs.marks import assert_equal, timing_dependent_bug

ATTEMPT_COUNT = 60
RELOAD = "TRUNCATE reports; INSERT INTO reports VALUES (1, '{0}')"
FUNCTION = "CREATE OR REPLACE FUNCTION get_label() RETURNS text STABLE RETURN '{0}'"
PUBLISH = f"GRANT SELECT ON reports TO analyst; {FUNCTION}; {RELOAD}".format("public")
RESTRICT = f"REVOKE SELECT ON reports FROM analyst; {FUNCTION}; {RELOAD}".format("confidential")


def collect_rows(session, query, rows, is_stopping):
    while not is_stopping.is_set():
        with suppress(psycopg.Error):
            rows.update(session.execute(query, prepare=False).fetchall())


def find_anomalies(owner, analyst, auditor):
    owner.execute("CREATE ROLE analyst; CREATE TABLE reports (id int PRIMARY KEY, label text)")
    owner.execute(PUBLISH)
    analyst.execute("SET SESSION AUTHORIZATION analyst")
    rows, is_stopping = set(), threading.Event()
    readers = [
        threading.Thread(target=collect_rows, args=(session, query, rows, is_stopping))
        for session, query in [
            (analyst, "SELECT current_user::text, label FROM reports"),
            (auditor, "SELECT get_label(), label FROM reports"),
        ]
    ]
    for reader in readers:
        reader.start()
    try:
        for _ in range(ATTEMPT_COUNT):
            for statements in (RESTRICT, PUBLISH):
                with suppress(psycopg.errors.SerializationFailure):
                    owner.execute(statements)  # One query string is one transaction.
    finally:
        is_stopping.set()
    for reader in readers:
        reader.join()
    return sorted(
        rows - {("analyst", "public"), ("public", "public"), ("confidential", "confidential")}
    )


@timing_dependent_bug
def test_new_rows_read_under_old_catalog(create_cluster):
    cluster = create_cluster(masters=1, gateways=2, memory_limit="512MiB")
    readers = [cluster.open_connection("gateway-1") for _ in range(2)]
    assert_equal([], find_anomalies(cluster.open_connection("gateway-0"), *readers))
