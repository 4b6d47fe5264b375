"""A transaction with DDL and writes commits although its gateway has cached outdated routes."""

from sql.statements import try_statement


def test_migration_writes_a_table_that_another_gateway_has_truncated(gateway_pair):
    owner, session = gateway_pair.owner, gateway_pair.open_session(1)
    # The session's catalog checks refresh the routes of one of these tables.
    names = [f"t_{index}" for index in range(6)]
    for name in names:
        owner.execute(f"CREATE TABLE {name} (id int PRIMARY KEY, value int) WITH (tablets = 1)")
    for name in names:
        owner.execute(f"TRUNCATE {name}")
        session.execute(f"""
            INSERT INTO {name} VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET value = 1;
            CREATE VIEW {name}_view AS SELECT
        """)
        assert try_statement(session, f"TABLE {name}") == [(1, 1)]
