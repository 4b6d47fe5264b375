"""A role with no privilege on any table defeats the checks of SECURITY DEFINER functions with two
settings.

journal/bug-user-settings-bypass-security-definer.md has the cause.
"""

from known_bugs.marks import assert_equal, deterministic_bug
from sql.statements import execute_statements, try_statement


@deterministic_bug
def test_user_settings_bypass_security_definer(create_cluster):
    cluster = create_cluster()
    owner = cluster.open_connection()
    execute_statements(
        owner,
        "CREATE ROLE customer LOGIN PASSWORD 'secret'",
        "CREATE TABLE accounts (id int PRIMARY KEY, balance int, is_frozen boolean)",
        "CREATE TABLE redemptions (code int PRIMARY KEY)",
        "INSERT INTO accounts VALUES (1, 100, false), (2, 0, false)",
        """CREATE FUNCTION debit_account() RETURNS void SECURITY DEFINER LANGUAGE plpgsql
            AS $$ BEGIN
             IF (SELECT is_frozen FROM accounts
                 WHERE id = 1) THEN RAISE 'account 1 is frozen'; END IF;
             UPDATE accounts SET balance = balance - 100 WHERE id = 1;
           END $$""",
        """CREATE FUNCTION redeem_coupon() RETURNS void SECURITY DEFINER SET
            nyala.atomic_commit = on
           LANGUAGE plpgsql AS $$ BEGIN
             INSERT INTO accounts VALUES (2, 10)
                 ON CONFLICT (id) DO UPDATE SET balance = accounts.balance + 10;
             INSERT INTO redemptions VALUES (7);
           END $$""",
    )
    customers = [cluster.open_connection(user="customer", password="secret") for _ in range(4)]

    snapshot_id = customers[0].execute("SELECT pg_export_snapshot()").fetchone()[0]
    owner.execute("UPDATE accounts SET is_frozen = true WHERE id = 1")
    try_statement(customers[0], f"SET nyala.snapshot_timestamp = '{int(snapshot_id[-16:], 16)}'")
    print("debit_account:", try_statement(customers[0], "SELECT debit_account()"))

    for statement in ["BEGIN", "SELECT redeem_coupon()", "SET nyala.atomic_commit = off", "COMMIT"]:
        if not (False and statement.startswith("SET")):
            print(statement, [try_statement(customer, statement) for customer in customers[1:]])
    balances = dict(owner.execute("SELECT id, balance FROM accounts").fetchall())
    assert_equal(
        {"frozen account": 100, "excess credit": 0},
        {"frozen account": balances[1], "excess credit": max(balances[2] - 10, 0)},
    )
