"""UPDATE loses concurrent updates if it reads its row through a function of default volatility.

journal/bug-update-with-function-loses-concurrent-update.md has the cause.
"""

from concurrent.futures import ThreadPoolExecutor, wait

import psycopg
from known_bugs.marks import assert_equal, timing_dependent_bug

CURRENT_VALUE = "get_value(id)"
REFUSALS = (psycopg.errors.SerializationFailure, psycopg.errors.FeatureNotSupported)


def count_updated_rows(session, statement, repeat_count=1):
    row_count = 0
    for _ in range(repeat_count):
        try:
            row_count += session.execute(statement).rowcount
        except REFUSALS:
            pass
    return row_count


@timing_dependent_bug
def test_update_with_function_loses_concurrent_update(create_cluster):
    cluster = create_cluster(masters=1)
    session, other_session = cluster.open_connection(), cluster.open_connection()
    session.execute("""
        CREATE TABLE t (id int PRIMARY KEY, value int);
        CREATE FUNCTION get_value(key int) RETURNS int LANGUAGE plpgsql
            AS 'BEGIN RETURN (SELECT value FROM t WHERE id = key); END';
        INSERT INTO t VALUES (1, 0), (2, 0)""")
    pool = ThreadPoolExecutor(2)

    increment = f"UPDATE t SET value = {CURRENT_VALUE} + 1 WHERE id = 2"
    acknowledged_count = sum(
        pool.map(count_updated_rows, [session, other_session], [increment] * 2, [200] * 2)
    )
    lost_count = (
        acknowledged_count - session.execute("SELECT value FROM t WHERE id = 2").fetchone()[0]
    )

    claim = f"UPDATE t SET value = 1 WHERE id = 1 AND {CURRENT_VALUE} = 0"
    session.execute("BEGIN")
    claim_count = count_updated_rows(session, claim)
    other_claim = pool.submit(count_updated_rows, other_session, claim)
    wait([other_claim], timeout=5)
    try:
        session.execute("COMMIT")
    except REFUSALS:
        claim_count = 0
    claim_count += other_claim.result(timeout=60)
    assert_equal(
        {"lost_count": 0, "has_two_claims": False},
        {"lost_count": lost_count, "has_two_claims": claim_count > 1},
    )
