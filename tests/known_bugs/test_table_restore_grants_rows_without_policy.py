"""A table that is restored alone gets the default privileges of `postgres`, but not its row
security.

journal/bug-table-restore-grants-rows-without-policy.md has the cause.
"""

import psycopg
from known_bugs.marks import assert_equal, deterministic_bug

DEFINITIONS = """
CREATE ROLE tenant_a LOGIN PASSWORD 'secret';
ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO tenant_a;
CREATE TABLE invoices (id int PRIMARY KEY, tenant text);
INSERT INTO invoices VALUES (1, 'tenant_a'), (2, 'tenant_b');
ALTER TABLE invoices ENABLE ROW LEVEL SECURITY;
CREATE POLICY own_rows ON invoices USING (tenant = current_user);
CREATE TABLE salaries (id int PRIMARY KEY, tenant text);
INSERT INTO salaries VALUES (3, 'operator');
REVOKE ALL ON salaries FROM tenant_a
"""


def fetch_foreign_rows(session, table_name):
    try:
        return session.execute(f"SELECT * FROM {table_name} WHERE tenant <> 'tenant_a'").fetchall()
    except psycopg.errors.InsufficientPrivilege:
        return []


@deterministic_bug
def test_table_restore_grants_rows_without_policy(create_cluster):
    cluster = create_cluster()
    session = cluster.open_connection()
    for statement in DEFINITIONS.split(";"):
        session.execute(statement)
    backup_directory = cluster.scratch_directory / "backup"
    cluster.run_command("backup", backup_directory)
    session.execute("DROP TABLE invoices, salaries")
    cluster.run_command("restore", backup_directory, "invoices", "salaries")
    tenant_session = cluster.open_connection(user="tenant_a", password="secret")
    assert_equal(
        [],
        fetch_foreign_rows(tenant_session, "invoices")
        + fetch_foreign_rows(tenant_session, "salaries"),
    )
