"""An ordinary session makes its gateway skip DDL that another gateway acknowledged, and keep
serving.

journal/bug-local-session-makes-gateway-skip-ddl.md has the cause.
"""

from concurrent.futures import ThreadPoolExecutor

import nyala
from known_bugs.marks import assert_equal, timing_dependent_bug
from sql.statements import execute_statements, try_statement

ATTEMPT_COUNT = 5
LOCK_WAIT_QUERY = "SELECT FROM pg_locks WHERE NOT granted"


def commit_during_ddl(cluster, executor, session, statement):
    """Commits `session` while
    gateway-1's replay of `statement` waits for it. Returns the statement's result."""
    observer = cluster.open_connection("gateway-1")
    result = executor.submit(try_statement, cluster.open_connection(), statement)
    while not result.done() and not observer.execute(LOCK_WAIT_QUERY).fetchall():
        pass
    try_statement(session, "COMMIT")
    return result.result()


def remove_role(cluster, executor, index):
    """Returns whether the role's reassigned table still exists for native clients."""
    first, second = cluster.open_connection(), cluster.open_connection("gateway-1")
    role, table = f"employee_{index}", f"orders_{index}"
    execute_statements(
        first,
        f"CREATE ROLE {role} LOGIN PASSWORD 'secret'",
        f"CREATE TABLE {table} (id int PRIMARY KEY)",
        f"INSERT INTO {table} VALUES (1)",
        f"ALTER TABLE {table} OWNER TO {role}",
    )
    with cluster.open_connection("gateway-1", user=role, password="secret") as employee:
        execute_statements(
            employee, "CREATE TEMPORARY TABLE scratch (id int)", "BEGIN", "DROP TABLE scratch"
        )
        result = commit_during_ddl(
            cluster, executor, employee, f"REASSIGN OWNED BY {role} TO postgres"
        )
    if result == "REASSIGN OWNED":
        second.execute(f"DROP OWNED BY {role}")
    return table in nyala.connect(cluster.directory).list_tables()


def add_column(cluster):
    """Returns the table's row count on gateway-1."""
    first, second = cluster.open_connection(), cluster.open_connection("gateway-1")
    execute_statements(
        first, "CREATE TABLE trucks (id int PRIMARY KEY)", "INSERT INTO trucks VALUES (1)"
    )
    try_statement(second, "CREATE TEMPORARY TABLE saved AS SELECT array_agg(trucks) FROM trucks")
    try_statement(first, "ALTER TABLE trucks ADD distance int DEFAULT 0")
    return try_statement(cluster.open_connection("gateway-1"), "SELECT count(*) FROM trucks")


def revoke_privileges(cluster, executor):
    """Returns whether the role can read the table on gateway-1 after an acknowledged REVOKE."""
    execute_statements(
        cluster.open_connection(),
        "CREATE ROLE analyst LOGIN PASSWORD 'secret'",
        "CREATE TABLE salaries (id int PRIMARY KEY)",
        "GRANT ALL ON salaries TO analyst",
    )
    analyst = cluster.open_connection("gateway-1", user="analyst", password="secret")
    analyst.execute("BEGIN")
    try_statement(
        analyst,
        "SELECT pg_restore_relation_stats('schemaname', 'public', 'relname', 'salaries', "
        "'relpages', 5)",
    )
    result = commit_during_ddl(cluster, executor, analyst, "REVOKE ALL ON salaries FROM analyst")
    return result == "REVOKE" and try_statement(analyst, "SELECT * FROM salaries") == []


@timing_dependent_bug
def test_local_session_makes_gateway_skip_ddl(create_cluster):
    cluster = create_cluster(gateways=2)
    with ThreadPoolExecutor() as executor:
        deleted_count = sum(
            not remove_role(cluster, executor, index) for index in range(ATTEMPT_COUNT)
        )
        assert_equal(
            {"deleted tables": 0, "rows after ADD COLUMN": [(1,)], "readable after REVOKE": False},
            {
                "deleted tables": deleted_count,
                "rows after ADD COLUMN": add_column(cluster),
                "readable after REVOKE": revoke_privileges(cluster, executor),
            },
        )
