"""Two STABLE functions in one PL/pgSQL expression read different snapshots, so `RETURN get_debit()
- get_credit()` sees half of an atomic commit. PostgreSQL evaluates the expression with one
snapshot.

journal/bug-stable-functions-read-two-snapshots.md has the cause.
"""

import threading

from known_bugs.marks import assert_equal, timing_dependent_bug

DIFFERENCE = "get_debit() - get_credit()"
READ_COUNT = 2000


def post_entries(cluster, stop_event):
    with cluster.open_connection() as session:
        while not stop_event.is_set():
            session.execute("UPDATE ledger SET debit = debit + 1, credit = credit + 1 WHERE id = 1")


@timing_dependent_bug
def test_stable_functions_read_two_snapshots(create_cluster):
    cluster = create_cluster(masters=1)
    session = cluster.open_connection()
    session.execute("CREATE TABLE ledger (id int PRIMARY KEY, debit bigint, credit bigint)")
    session.execute("INSERT INTO ledger VALUES (1, 0, 0)")
    for column in ("debit", "credit"):
        session.execute(f"""CREATE FUNCTION get_{column}() RETURNS numeric STABLE LANGUAGE plpgsql
                            AS 'BEGIN RETURN (SELECT sum({column}) FROM ledger); END'""")
    expression = DIFFERENCE
    session.execute(f"""CREATE FUNCTION get_imbalance() RETURNS numeric LANGUAGE plpgsql
                        AS 'BEGIN RETURN {expression}; END'""")
    stop_event = threading.Event()
    writer = threading.Thread(target=post_entries, args=(cluster, stop_event))
    writer.start()
    imbalances = {
        int(session.execute("SELECT get_imbalance()").fetchone()[0]) for _ in range(READ_COUNT)
    }
    stop_event.set()
    writer.join()
    assert_equal([0], sorted(imbalances))
