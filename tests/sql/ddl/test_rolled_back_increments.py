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


@pytest.mark.parametrize(
    ("statements", "expected"),
    [
        ("SAVEPOINT a; {create}; {alter}", [(50,)]),
        ("SAVEPOINT a; SAVEPOINT b; {create}; RELEASE b; {alter}; SAVEPOINT c", [(50,)]),
        ("{create}; SAVEPOINT a; {alter}; RELEASE a", [(50,)]),
        ("SAVEPOINT a; {create}; SAVEPOINT b; {alter}", "0A000"),
    ],
)
def test_reversal_is_rejected_only_if_a_rollback_keeps_the_counter(session, statements, expected):
    create = "CREATE SEQUENCE numbers MINVALUE -1000 START 50"
    session.execute("BEGIN")
    session.execute(statements.format(create=create, alter="ALTER SEQUENCE numbers INCREMENT -1"))
    outcome = try_statement(session, "SELECT nextval('numbers')")
    session.execute("ROLLBACK")
    assert outcome == expected


@pytest.mark.parametrize(
    ("options", "change", "expected"),
    [
        ("AS int", "AS bigint INCREMENT 3000000000", [(1,)]),
        ("MAXVALUE 100", "NO MAXVALUE", [(1,)]),
        ("INCREMENT -1 MINVALUE -100", "NO MINVALUE", [(-1,)]),
    ],
)
def test_rolled_back_bounds_do_not_exhaust_the_sequence(session, options, change, expected):
    session.execute(f"CREATE SEQUENCE numbers {options}")
    session.execute(f"BEGIN; ALTER SEQUENCE numbers {change}")
    outcome = try_statement(session, "SELECT nextval('numbers')")
    session.execute("ROLLBACK")
    assert try_statement(session, "SELECT abs(nextval('numbers')) < 10") == [(True,)]
    assert outcome == expected


def test_nextval_does_not_jump_past_the_former_bound(session):
    session.execute("CREATE SEQUENCE numbers AS int; SELECT setval('numbers', 1)")
    session.execute("BEGIN; ALTER SEQUENCE numbers AS bigint INCREMENT 3000000000")
    assert try_statement(session, "SELECT nextval('numbers')") == "0A000"
    session.execute("ROLLBACK")
    assert try_statement(session, "SELECT nextval('numbers')") == [(2,)]


@pytest.mark.parametrize("used_count", [5, 100])
def test_widened_sequence_passes_its_former_bound_before_the_commit(session, used_count):
    query = "SELECT max(nextval('numbers')) FROM generate_series(1, {})"
    session.execute("CREATE SEQUENCE numbers MAXVALUE 100")
    session.execute(query.format(used_count))
    with session.transaction():
        session.execute("ALTER SEQUENCE numbers NO MAXVALUE")
        assert session.execute(query.format(200)).fetchone()[0] >= used_count + 200
