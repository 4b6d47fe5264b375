"""DECLARE ... CURSOR WITH HOLD never returns in autocommit mode if its query calls a VOLATILE
function.

journal/bug-holdable-cursor-with-function-hangs.md has the cause.
"""

from concurrent.futures import ThreadPoolExecutor, wait

import psycopg
from known_bugs.marks import assert_equal, timing_dependent_bug


@timing_dependent_bug
def test_holdable_cursor_with_function_hangs(create_cluster):
    cluster = create_cluster(masters=1)
    session = cluster.open_connection()
    session.execute(f"""CREATE FUNCTION double_value(value int) RETURNS int {""}
                        LANGUAGE plpgsql AS 'BEGIN RETURN 2 * value; END'""")
    session.execute("SET statement_timeout = '5s'")
    declaration = ThreadPoolExecutor(1).submit(
        session.execute, "DECLARE results CURSOR WITH HOLD FOR SELECT double_value(21)"
    )
    if wait([declaration], timeout=10).not_done:
        session.cancel()
        if wait([declaration], timeout=5).not_done:
            assert_equal([(42,)], "no reply after 15 s, statement_timeout and a cancel request")
            return
    if isinstance(declaration.exception(), psycopg.errors.FeatureNotSupported):
        assert_equal("0A000", "0A000")
        return
    assert_equal([(42,)], session.execute("FETCH ALL FROM results").fetchall())
