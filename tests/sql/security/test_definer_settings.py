"""A caller's settings do not weaken the checks that another role has defined."""

import pytest
from sql.statements import try_statement


@pytest.fixture
def customer(session, open_session, schema_name):
    """A session of a role that has the name of the test's schema, and no privilege on a table."""
    session.execute(f"""
        CREATE ROLE {schema_name} LOGIN PASSWORD 'secret';
        GRANT USAGE ON SCHEMA {schema_name} TO PUBLIC;
        CREATE TABLE accounts (id int PRIMARY KEY, balance int, is_frozen boolean);
        INSERT INTO accounts VALUES (1, 100, false)
    """)
    with open_session(user=schema_name, password="secret") as connection:
        yield connection
    session.execute(f"DROP ROLE {schema_name}")


def test_an_earlier_snapshot_does_not_apply_to_checks_of_another_role(session, customer):
    session.execute("""
        CREATE FUNCTION get_is_frozen() RETURNS boolean SECURITY DEFINER
            RETURN (SELECT is_frozen FROM accounts);
        CREATE TABLE orders (id int PRIMARY KEY);
        CREATE VIEW open_orders AS SELECT * FROM orders WHERE NOT (SELECT is_frozen FROM accounts);
        INSERT INTO orders VALUES (1);
        GRANT SELECT ON accounts TO PUBLIC; GRANT DELETE ON open_orders TO PUBLIC
    """)
    customer.execute("TABLE accounts")
    (timestamp,) = customer.execute("SHOW nyala.last_snapshot_timestamp").fetchone()
    session.execute("UPDATE accounts SET is_frozen = true")
    for connection in (session, customer):
        connection.execute(f"SET nyala.snapshot_timestamp = '{timestamp}'")
    for statement in ["SELECT get_is_frozen()", "DELETE FROM open_orders"]:
        assert try_statement(customer, statement) == "42501", statement
    assert try_statement(customer, "SELECT is_frozen FROM accounts") == [(False,)]
    assert try_statement(session, "SELECT get_is_frozen()") == [(False,)]
    session.execute(f"ALTER FUNCTION get_is_frozen SET nyala.snapshot_timestamp = '{timestamp}'")
    assert try_statement(customer, "SELECT get_is_frozen()") == [(False,)]


@pytest.mark.parametrize(
    "transaction",
    [
        "BEGIN; SELECT redeem_coupon(); SET nyala.atomic_commit = off",
        "BEGIN; SET nyala.atomic_commit = off; SELECT redeem_coupon()",
    ],
)
def test_the_writes_of_a_security_definer_commit_atomically(session, customer, transaction):
    session.execute("""
        CREATE TABLE redemptions (code int PRIMARY KEY);
        CREATE FUNCTION redeem_coupon() RETURNS void SECURITY DEFINER LANGUAGE plpgsql AS $$ BEGIN
            INSERT INTO accounts VALUES (1, 10)
                ON CONFLICT (id) DO UPDATE SET balance = accounts.balance + 10;
            INSERT INTO redemptions VALUES (7);
        END $$
    """)
    customer.execute(transaction)
    session.execute("SELECT redeem_coupon()")
    assert try_statement(customer, "COMMIT") in ("23505", "40001")
    assert try_statement(session, "SELECT balance FROM accounts") == [(110,)]
