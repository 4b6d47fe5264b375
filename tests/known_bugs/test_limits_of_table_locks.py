"""Writes that fail or wait beside DDL of another gateway, where those of PostgreSQL would not.

journal/bugs/open/limits-of-table-locks.md has the causes. A reservation lapses if its gateway
stalls, so each test can also pass.
"""

from concurrent.futures import ThreadPoolExecutor

import pytest
from known_bugs.marks import assert_equal, timing_dependent_bug
from sql.statements import try_statement


@timing_dependent_bug
@pytest.mark.parametrize(
    ("lock", "write"),
    [("TRUNCATE t", "TRUNCATE other"), ("DROP VIEW v", "SET lock_timeout = '1s'")],
)
def test_write_commits_beside_ddl(create_cluster, lock, write):
    cluster = create_cluster(masters=1, tservers=1, gateways=2)
    first, second = (cluster.open_connection(f"gateway-{index}") for index in range(2))
    first.execute("CREATE TABLE t (id int); CREATE TABLE other (id int); CREATE VIEW v AS TABLE t")
    first.execute(f"BEGIN; {lock}")
    with ThreadPoolExecutor() as executor:
        executor.submit(try_statement, first, "SELECT pg_sleep(5); ROLLBACK")
        outcome = try_statement(second, f"BEGIN; {write}; INSERT INTO t VALUES (1); COMMIT")
    assert_equal("BEGIN", outcome)
