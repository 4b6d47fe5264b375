"""No role can keep a more privileged one from revoking its access."""

import pytest
from sql.statements import try_statement

OWN_SETTING = "ALTER ROLE CURRENT_USER SET work_mem = '8MB'"


@pytest.fixture
def holder(gateway_pair):
    """A session of a role that owns and may create nothing."""
    gateway_pair.owner.execute(f"""
        CREATE TABLE t (id int PRIMARY KEY) WITH (tablets = 1); CREATE SEQUENCE numbers;
        GRANT ALL ON t, numbers TO {gateway_pair.name}
    """)
    with gateway_pair.open_role_session(0) as session:
        yield session
        session.close()


@pytest.mark.parametrize("later_statement", ["SELECT", "SELECT pg_sleep(600)"])
def test_any_ddl_ends_the_transaction_of_a_role_without_rights(
    gateway_pair, holder, later_statement
):
    holder.execute(f"BEGIN; {OWN_SETTING}; SAVEPOINT s")
    gateway_pair.start_statement(holder, later_statement)
    gateway_pair.owner.execute("SET lock_timeout = '120s'")
    assert try_statement(gateway_pair.owner, "CREATE VIEW v AS SELECT") == "CREATE VIEW"


@pytest.mark.parametrize(
    "ddl", ["TRUNCATE t", "SELECT setval('numbers', 5)", "CREATE VIEW v AS SELECT"]
)
def test_only_a_revocation_ends_the_ddl_of_a_privileged_role(gateway_pair, holder, ddl):
    owner, name = gateway_pair.owner, gateway_pair.name
    if ddl.startswith("CREATE"):
        owner.execute(f"GRANT CREATE ON SCHEMA {name} TO {name}")
    holder.execute(f"BEGIN; {ddl}")
    owner.execute("SET lock_timeout = '4s'")
    assert try_statement(owner, "CREATE VIEW w AS SELECT") == "55P03"
    assert try_statement(holder, "SELECT 1") == [(1,)]
    owner.execute("SET lock_timeout = '120s'")
    assert try_statement(owner, f"REVOKE ALL ON t FROM {name}") == "REVOKE"


def test_a_role_cannot_end_the_ddl_of_a_superuser(gateway_pair, holder):
    gateway_pair.owner.execute("BEGIN; CREATE VIEW v AS SELECT")
    holder.execute("SET lock_timeout = '4s'")
    assert try_statement(holder, OWN_SETTING) == "55P03"
    assert try_statement(gateway_pair.owner, "COMMIT") == "COMMIT"
