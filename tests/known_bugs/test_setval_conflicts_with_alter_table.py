"""An autocommit setval is not retried if another gateway alters a table that it reads.

journal/bugs/open/setval-conflicts-with-alter-table.md has the cause.
"""

from concurrent.futures import ThreadPoolExecutor, wait

from known_bugs.marks import assert_equal, timing_dependent_bug
from sql.statements import try_statement


@timing_dependent_bug
def test_setval_is_retried_after_alter_table(create_cluster):
    cluster = create_cluster(masters=1, tservers=1, gateways=2)
    first, second = (cluster.open_connection(f"gateway-{index}") for index in range(2))
    first.execute("CREATE TABLE t (id serial PRIMARY KEY); INSERT INTO t VALUES (5)")
    with ThreadPoolExecutor() as executor:
        query = "SELECT setval('t_id_seq', max(id)) FROM t, pg_sleep(2)"
        outcome = executor.submit(try_statement, first, query)
        wait([outcome], timeout=0.5)
        second.execute("ALTER TABLE t ADD note text")
        assert_equal([(5,)], outcome.result())
