"""ALTER SEQUENCE compares new bounds with the sequence's last value, as PostgreSQL does."""

import pytest
from sql.statements import execute_statements, try_statement

NEXTVAL = "SELECT nextval('numbers')"


@pytest.mark.parametrize(
    ("options", "use", "change"),
    [
        ("", "setval('numbers', 100)", "MAXVALUE 60"),
        ("CYCLE", "setval('numbers', 100)", "MAXVALUE 99"),
        ("CYCLE", "setval('numbers', 100)", "MAXVALUE 100"),
        ("", "setval('numbers', 100, false)", "MAXVALUE 99"),
        ("", "setval('numbers', 100, false)", "MAXVALUE 100"),
        ("", "setval('numbers', 100)", "MAXVALUE 60 RESTART"),
        ("", "setval('numbers', 40000)", "AS smallint"),
        ("INCREMENT -1", "setval('numbers', -100)", "MINVALUE -60"),
        ("MINVALUE -9", "nextval('numbers')", "NO MINVALUE START 1"),
        ("START 100", "1", "START 1 MAXVALUE 60"),
        ("", "1", "MAXVALUE 2"),
        ("", "nextval('numbers')", "MINVALUE 5 START 5"),
        ("", "nextval('numbers')", "MAXVALUE 60"),
        ("CYCLE", "nextval('numbers')", "MAXVALUE 60 INCREMENT 7"),
        ("", "nextval('numbers') FROM generate_series(1, 1500)", "MAXVALUE 1499"),
        ("", "nextval('numbers') FROM generate_series(1, 1500)", "MAXVALUE 1501"),
    ],
)
def test_new_bounds_have_the_effect_of_postgres(comparison, options, use, change):
    comparison.connection.execute(f"CREATE SEQUENCE numbers {options}")
    comparison.reference_connection.execute(f"CREATE TEMPORARY SEQUENCE numbers {options}")
    for statement in [
        f"SELECT {use}",
        f"ALTER SEQUENCE numbers {change}",
        "SELECT currval('numbers')",
        *[NEXTVAL] * 3,
    ]:
        comparison.compare_statement(statement)


@pytest.mark.parametrize("max_value", [60, 600])
def test_bounds_of_an_identity_column_are_checked(comparison, max_value):
    comparison.create_table("items", "id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY")
    comparison.compare_statement("INSERT INTO items SELECT FROM generate_series(1, 100)")
    comparison.compare_statement(f"ALTER TABLE items ALTER id SET MAXVALUE {max_value}")
    comparison.compare_statement("INSERT INTO items DEFAULT VALUES RETURNING id")


def test_the_block_of_another_gateway_counts_as_used(gateway_pair):
    first, second = gateway_pair.owner, gateway_pair.open_session(1)
    execute_statements(first, "CREATE SEQUENCE numbers CYCLE", NEXTVAL)
    assert try_statement(second, NEXTVAL) == [(1001,)]
    assert try_statement(first, "ALTER SEQUENCE numbers MAXVALUE 60") == "22023"
    first.execute("ALTER SEQUENCE numbers MAXVALUE 2010")
    assert [try_statement(session, NEXTVAL) for session in (second, first)] == [
        [(2001,)],
        [(2002,)],
    ]


def test_a_bound_that_is_passed_before_the_commit_is_not_stored(gateway_pair):
    first, second = gateway_pair.owner, gateway_pair.open_session(1)
    execute_statements(
        first, "CREATE SEQUENCE numbers", "BEGIN", "ALTER SEQUENCE numbers MAXVALUE 60"
    )
    second.execute(f"{NEXTVAL} FROM generate_series(1, 100)")
    assert try_statement(first, "COMMIT") == "40001"


@pytest.mark.parametrize(
    "change", ["ALTER SEQUENCE numbers MAXVALUE 999999999", "SELECT setval('numbers', 10)"]
)
def test_unknown_outcome_of_a_change_repeats_no_value(gateway_pair, change):
    draw_values = "SELECT nextval('numbers') FROM generate_series(1, 10)"
    session, writer = gateway_pair.owner, gateway_pair.open_session(0)
    session.execute("CREATE SEQUENCE numbers")
    values = writer.execute(draw_values).fetchall()
    session.execute(f"BEGIN; {change}")
    waiting_draw = gateway_pair.start_statement(writer, draw_values)
    with gateway_pair.block_replay():
        commit = gateway_pair.start_statement(session, "COMMIT")
        session.cancel()
        commit.result()
    # DDL waits until the earlier DDL is in force.
    session.execute("CREATE VIEW later AS SELECT")
    # The draw fails if the replay needs a lock of its transaction.
    if waiting_draw.result() != "40001":
        values += waiting_draw.result()
    values += writer.execute(draw_values).fetchall()
    assert len(set(values)) == len(values)
