"""A nextval under a rolled-back ALTER SEQUENCE leaves the sequence's series intact."""

import uuid

import pytest
from sql.statements import try_statement


@pytest.mark.parametrize("increment", [1, -2])
@pytest.mark.parametrize("is_restarted", [False, True])
def test_values_stay_odd_and_ascending(cluster, increment, is_restarted):
    name = f"odd_{uuid.uuid4().hex}"
    next_value = f"SELECT nextval('{name}')"
    with cluster.open_connection() as session:
        session.execute(f"CREATE SEQUENCE {name} INCREMENT 2")
        session.execute("BEGIN")
        last_value = -1
        if is_restarted:
            session.execute(f"SELECT setval('{name}', 1001)")
            [(last_value,)] = session.execute(next_value)
        session.execute(f"SAVEPOINT change; ALTER SEQUENCE {name} INCREMENT {increment}")
        try_statement(session, f"{next_value} FROM generate_series(1, 500)")
        session.execute("ROLLBACK TO change; COMMIT")
        values = [row[0] for row in session.execute(f"{next_value} FROM generate_series(1, 2000)")]
    assert {value % 2 for value in values} == {1}
    assert [last_value, *values] == sorted({last_value, *values})


def test_only_a_new_sequence_may_reverse_before_the_commit(session):
    reversal = "ALTER SEQUENCE numbers INCREMENT -1"
    session.execute(f"BEGIN; CREATE SEQUENCE numbers START 50; {reversal}")
    assert try_statement(session, "SELECT nextval('numbers')") == [(50,)]
    session.execute("ROLLBACK")
    session.execute("CREATE SEQUENCE numbers START 50")
    session.execute("SELECT nextval('numbers')")
    session.execute(f"BEGIN; ALTER SEQUENCE numbers SET UNLOGGED; {reversal}")
    assert try_statement(session, "SELECT nextval('numbers')") == "0A000"
    session.execute("ROLLBACK")
