"""An autocommit setval is not retried if another gateway alters a table that it reads.

journal/bugs/open/setval-conflicts-with-alter-table.md has the cause.
"""

from concurrent.futures import ThreadPoolExecutor

from cluster_control import wait_until
from known_bugs.marks import assert_equal, deterministic_bug
from sql.statements import try_statement

WAITS_FOR_LOCK = "SELECT 1 FROM pg_locks WHERE locktype = 'advisory' AND NOT granted"


@deterministic_bug
def test_setval_is_retried_after_alter_table(create_cluster):
    cluster = create_cluster(masters=1, tservers=1, gateways=2)
    first, second = (cluster.open_connection(f"gateway-{index}") for index in range(2))
    first.execute("CREATE TABLE t (id serial PRIMARY KEY); INSERT INTO t VALUES (5)")
    observer = cluster.open_connection("gateway-0")
    observer.execute("SELECT pg_advisory_lock(1)")
    with ThreadPoolExecutor() as executor:
        query = "SELECT setval('t_id_seq', max(id)) FROM t, pg_advisory_xact_lock(1)"
        outcome = executor.submit(try_statement, first, query)
        wait_until(lambda: observer.execute(WAITS_FOR_LOCK).fetchall())
        second.execute("ALTER TABLE t ADD note text")
        observer.execute("SELECT pg_advisory_unlock(1)")
        assert_equal([(5,)], outcome.result())
