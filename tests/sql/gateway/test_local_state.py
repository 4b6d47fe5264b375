"""Features of PostgreSQL that would otherwise depend on the gateway's own files."""

import json
from functools import partial
from pathlib import Path

from cluster_control import wait_until
from sql.write_comparison import fetch_rows, fetch_value, observe_statement

CONTAINER_SIZES = [
    "pg_database_size(current_database())",
    "pg_database_size(oid) FROM pg_database WHERE datname = current_database()",
    "pg_tablespace_size('pg_default')",
    "pg_tablespace_size(oid) FROM pg_tablespace WHERE spcname = 'pg_default'",
]


def includes_table_size(connection, call):
    """A flush between the two queries can make it return False."""
    with connection.transaction(force_rollback=True):
        [(table_size, size)] = fetch_rows(connection, f"SELECT pg_table_size('t'), {call}")
        connection.execute("DROP TABLE t")
        return size - fetch_value(connection, f"SELECT {call}") == table_size > 0


def test_size_functions_describe_the_tablets(create_cluster):
    cluster = create_cluster(masters=1, tservers=1, memory_limit="256MiB")
    query = (
        "SELECT pg_relation_size(oid), pg_relation_size(oid, 'main'), pg_table_size(oid),"
        " pg_total_relation_size(oid), pg_relation_size(oid, 'fsm')"
        " FROM pg_class WHERE relname = '{}'"
    )
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE t (id serial PRIMARY KEY, note text) WITH (tablets = 1)")

        def write_until_flushed():
            connection.execute(
                "INSERT INTO t (note) SELECT repeat(md5(n::text), 30)"
                " FROM generate_series(1, 9999) n"
            )
            return fetch_value(connection, "SELECT pg_relation_size('t')") > 0

        def has_reported_size():
            (table,) = json.loads(cluster.run_command("tables", "--json").stdout)["tables"]
            expected_row = (*[int(table["statistics"]["disk_bytes"])] * 4, 0)
            return fetch_rows(connection, query.format("t")) == [expected_row]

        wait_until(write_until_flushed)
        wait_until(has_reported_size)
        for call in CONTAINER_SIZES:
            wait_until(partial(includes_table_size, connection, call))
        index_query = "SELECT pg_indexes_size('t'), pg_total_relation_size('t_pkey')"
        assert fetch_rows(connection, index_query) == [(0, 0)]
        connection.execute("CREATE TEMP TABLE heap AS SELECT 1 AS id")
        assert fetch_rows(connection, query.format("heap")) == [(8192, 8192, 8192, 8192, 0)]
        assert fetch_value(connection, "SELECT pg_relation_size(0)") is None
        with connection.transaction(force_rollback=True):
            connection.execute("TRUNCATE t; CREATE TABLE new (id int PRIMARY KEY)")
            assert fetch_value(connection, "SELECT pg_table_size('t') + pg_table_size('new')") == 0


def test_a_full_notification_queue_fails_before_the_commit(create_cluster):
    cluster = create_cluster(masters=1, tservers=1)
    directory = Path(cluster.get_node("gateway-0")["data_directory"])
    (directory / "custom.conf").write_text("max_notify_queue_pages = 64\n")
    cluster.stop_nodes("gateway-0")
    cluster.start_nodes("gateway-0")
    with cluster.open_connection() as sender, cluster.open_connection() as listener:
        sender.execute("CREATE TABLE t (id int PRIMARY KEY)")
        listener.execute("LISTEN events")
        listener.execute("BEGIN")
        notification = f"NOTIFY events, '{'x' * 7000}'"
        wait_until(lambda: observe_statement(sender, notification) == "54000")
        for statement in [
            f"INSERT INTO t VALUES (1); {notification}",
            "INSERT INTO t VALUES (1) RETURNING pg_notify('events', repeat('x', 7000))",
        ]:
            assert observe_statement(sender, statement) == "54000"
        sender.execute("INSERT INTO t VALUES (2)")
        assert fetch_rows(sender, "TABLE t") == [(2,)]
