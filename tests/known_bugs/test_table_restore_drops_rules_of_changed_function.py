"""The restore of one table exits with 0 but drops a CHECK constraint and a default whose functions
have other arguments now.

journal/bug-table-restore-drops-rules-of-changed-function.md has the cause.
"""

from contextlib import suppress

import psycopg
from cluster_control import poll_until
from known_bugs.marks import assert_equal, timing_dependent_bug


def create_functions(session, parameters):
    session.execute(f"CREATE FUNCTION is_valid({parameters}) RETURNS bool IMMUTABLE RETURN $1 > 0")
    session.execute(f"CREATE FUNCTION get_priority({parameters}) RETURNS int RETURN $1 + 1")


@timing_dependent_bug
def test_table_restore_drops_rules_of_changed_function(create_cluster):
    cluster = create_cluster(masters=1)
    session = cluster.open_connection()
    create_functions(session, "int")
    session.execute("""CREATE TABLE orders (id int PRIMARY KEY, amount int CHECK (is_valid(amount)),
                                            priority int DEFAULT get_priority(1))""")
    cluster.run_command("backup", cluster.scratch_directory / "backup", "orders")
    session.execute("DROP TABLE orders")
    session.execute("DROP FUNCTION is_valid, get_priority")
    create_functions(session, "int, text")
    if cluster.run_command(
        "restore", cluster.scratch_directory / "backup", "orders", check=False
    ).returncode:
        assert_equal("refused", "refused")
        return
    poll_until(lambda: session.execute("SELECT to_regclass('orders')").fetchone()[0])
    session.execute("INSERT INTO orders VALUES (1, 5)")
    with suppress(psycopg.errors.CheckViolation):
        session.execute("INSERT INTO orders VALUES (2, -5)")
    assert_equal([(1, 5, 2)], session.execute("SELECT * FROM orders ORDER BY id").fetchall())
