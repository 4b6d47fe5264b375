"""An upsert of a 20 MB row is refused with 54000, although the limit is 32 MiB.

journal/bug-upsert-counts-values-twice.md has the cause.
"""

import psycopg
from known_bugs.marks import assert_equal, deterministic_bug

ASSIGNMENTS = "front = %(front)s, back = %(back)s"


@deterministic_bug
def test_upsert_counts_values_twice(create_cluster):
    cluster = create_cluster(masters=1)
    session = cluster.open_connection()
    session.execute("CREATE TABLE scans (id int PRIMARY KEY, front bytea, back bytea)")
    try:
        result = session.execute(
            f"INSERT INTO scans VALUES (1, %(front)s, %(back)s)"
            f" ON CONFLICT (id) DO UPDATE SET {ASSIGNMENTS}",
            {"front": b"a" * 10_000_000, "back": b"b" * 10_000_000},
        ).statusmessage
    except psycopg.Error as error:
        result = f"{error.sqlstate}: {error}"
    assert_equal("INSERT 0 1", result)
