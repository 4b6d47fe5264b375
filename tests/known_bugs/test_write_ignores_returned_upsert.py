"""A write uses a row's earlier value after another block's upsert of it has returned.

journal/bugs/open/write-ignores-returned-upsert.md has the cause.
"""

import pytest
from known_bugs.marks import assert_equal, deterministic_bug
from sql.statements import execute_statements, try_statement

UPSERT = "INSERT INTO t VALUES (1, 100) ON CONFLICT (id) DO UPDATE SET value = excluded.value"


@deterministic_bug
@pytest.mark.parametrize("ending", ["ROLLBACK", "COMMIT"])
def test_block_fails_after_a_later_write_has_ignored_its_upsert(create_cluster, ending):
    cluster = create_cluster(masters=1, tservers=1)
    first, second = cluster.open_connection(), cluster.open_connection()
    first.execute("CREATE TABLE t (id int PRIMARY KEY, value int); INSERT INTO t VALUES (1, 0)")
    execute_statements(first, "BEGIN", UPSERT)
    increment = "UPDATE t SET value = value + 5 WHERE id = 1 RETURNING value"
    outcomes = [try_statement(second, statement) for statement in ("BEGIN", increment, ending)]
    outcomes.append(try_statement(first, "COMMIT"))
    assert_equal(True, "40001" in outcomes)
