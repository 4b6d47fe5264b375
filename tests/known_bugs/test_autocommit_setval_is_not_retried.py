"""An autocommit SELECT setval(...) fails with 40001 when another gateway commits any DDL at the
same time.

journal/bug-autocommit-setval-is-not-retried.md has the cause.
"""

from concurrent.futures import ThreadPoolExecutor

from known_bugs.marks import assert_equal, timing_dependent_bug
from sql.statements import try_statement

CALL_COUNT = 100
STATEMENT = "SELECT setval('numbers_{}', 5)"


def count_conflicts(session, index):
    return sum(
        try_statement(session, STATEMENT.format(index)) == "40001" for _ in range(CALL_COUNT)
    )


@timing_dependent_bug
def test_autocommit_setval_is_not_retried(create_cluster):
    cluster = create_cluster(gateways=2)
    with ThreadPoolExecutor() as executor:
        sessions = [cluster.open_connection(f"gateway-{index}") for index in range(2)]
        sessions[0].execute("CREATE SEQUENCE numbers_0; CREATE SEQUENCE numbers_1")
        assert_equal(0, sum(executor.map(count_conflicts, sessions, range(2))))
