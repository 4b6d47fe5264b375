"""A drop without a reservation deletes a write that PostgreSQL would have stored elsewhere.

journal/bugs/open/unreserved-drop-deletes-write.md has the cause.
"""

from known_bugs.marks import assert_equal, deterministic_bug
from sql.statements import execute_statements, try_statement


@deterministic_bug
def test_drop_of_a_column_keeps_a_positional_insert(create_cluster):
    cluster = create_cluster(masters=1, tservers=1, gateways=2, memory_limit="256MiB")
    owner, writer = (cluster.open_connection(f"gateway-{index}") for index in range(2))
    owner.execute("CREATE TABLE t (id int PRIMARY KEY, former int, value int) WITH (tablets = 1)")
    cluster.stop_nodes("tserver-0")
    execute_statements(owner, "BEGIN", "ALTER TABLE t DROP former")
    cluster.start_nodes("tserver-0")
    writer.execute("INSERT INTO t VALUES (1, 5)")
    try_statement(owner, "COMMIT")
    assert_equal(True, 5 in writer.execute("TABLE t").fetchall()[0])


@deterministic_bug
def test_drop_of_65_tables_keeps_a_write_that_another_schema_would_get(create_cluster):
    cluster = create_cluster(masters=1, tservers=1, gateways=2, memory_limit="256MiB")
    owner, writer = (cluster.open_connection(f"gateway-{index}") for index in range(2))
    names = [f"t{index}" for index in range(65)]
    owner.execute("CREATE SCHEMA fallback")
    for name in [*names, "fallback.t64"]:
        owner.execute(f"CREATE TABLE {name} (id int PRIMARY KEY) WITH (tablets = 1)")
    writer.execute("SET search_path = public, fallback")
    execute_statements(owner, "BEGIN", f"DROP TABLE {', '.join(names[:-1])}", "DROP TABLE t64")
    writer.execute("INSERT INTO t64 VALUES (1)")
    try_statement(owner, "COMMIT")
    assert_equal([(1,)], try_statement(writer, "TABLE t64"))
