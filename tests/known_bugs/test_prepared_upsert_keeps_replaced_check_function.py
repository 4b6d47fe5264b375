"""A prepared upsert enforces the former body of a CHECK constraint's function, and stores a
violating row.

journal/bug-prepared-upsert-keeps-replaced-check-function.md has the cause.
"""

from contextlib import suppress

import psycopg
from known_bugs.marks import assert_equal, deterministic_bug

FUNCTION = (
    "CREATE OR REPLACE FUNCTION is_allowed(weight int,"
    " capacity int) RETURNS bool IMMUTABLE LANGUAGE sql AS '{}'"
)
UPSERT = (
    "INSERT INTO trucks (id, weight) VALUES (1, %s)"
    " ON CONFLICT (id) DO UPDATE SET weight = excluded.weight"
)


@deterministic_bug
def test_prepared_upsert_keeps_replaced_check_function(create_cluster):
    cluster = create_cluster(masters=1)
    session, administrator = cluster.open_connection(), cluster.open_connection()
    administrator.execute(FUNCTION.format("SELECT weight <= capacity + 100"))
    administrator.execute("""
        CREATE TABLE trucks (id int PRIMARY KEY, weight int, capacity int,
            CHECK (is_allowed(weight, capacity)));
        INSERT INTO trucks VALUES (1, 0, 10)""")
    for _ in range(10):  # PostgreSQL switches to the generic plan after five executions.
        session.execute(UPSERT, [5], prepare=True)
    administrator.execute(FUNCTION.format("SELECT weight <= capacity"))
    with suppress(psycopg.errors.CheckViolation):
        session.execute(UPSERT, [50], prepare=True)
    assert_equal([(1, 5, 10)], session.execute("SELECT * FROM trucks").fetchall())
