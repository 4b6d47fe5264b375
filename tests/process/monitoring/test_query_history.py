"""nyala.read_query_history, and the names in the servers' logs and metrics."""

import re
import socket
import struct
from pathlib import Path

import nyala
import psycopg
import pytest
from cluster_control import fetch_page, wait_until
from psycopg.rows import dict_row

SUMS = """
    SELECT query, min(query_id) AS query_id, min(user_name) AS user_name,
           array_agg(DISTINCT gateway) AS gateways, sum(calls) AS calls, sum(errors) AS errors,
           min(last_sqlstate) AS sqlstate, sum(rows) AS rows, sum(bytes) AS bytes,
           sum(total_ms) AS total_ms, max(max_ms) AS max_ms,
           sum(gateway_cpu_ms) AS gateway_cpu_ms, sum(server_cpu_ms) AS server_cpu_ms,
           min(slowest_server) AS slowest_server
    FROM nyala.read_query_history(%s) GROUP BY query"""


def read_sums(session, since="-infinity"):
    rows = session.cursor(row_factory=dict_row).execute(SUMS, [since])
    return {row["query"]: row for row in rows}


def wait_for_sums(session, query, calls):
    """Returns the sums of all statements, once `query` has at least `calls`."""

    def find_sums():
        sums = read_sums(session)
        return sums if query in sums and sums[query]["calls"] >= calls else None

    return wait_until(find_sums)


def flush_history(session):
    """Returns the sums, which include all earlier statements of the session's gateway."""
    for _ in range(2):
        calls = read_sums(session).get("SELECT ? AS marker", {"calls": 0})["calls"]
        session.execute("SELECT 1 AS marker")
        sums = wait_for_sums(session, "SELECT ? AS marker", calls + 1)
    return sums


def create_items(session):
    session.execute("CREATE TABLE items (id int PRIMARY KEY, name text) WITH (tablets = 2)")
    session.execute("INSERT INTO items SELECT n, 'secret' || n FROM generate_series(1, 5000) n")


def test_statements_are_summed_by_shape_without_literals(small_cluster):
    session = small_cluster.open_connection(prepare_threshold=2)
    create_items(session)
    for key in range(1, 4):
        session.execute(f"SELECT id FROM items WHERE id IN ({', '.join('123'[:key])}) -- secret")
        session.execute("SELECT count(*) FROM items WHERE name LIKE %s", [f"secret{key}%"])
    session.execute("SELECT * FROM items")
    session.execute("SELECT pg_sleep(0.05); SELECT '\\', 'secret' AS escaped")
    session.execute("CREATE ROLE analyst PASSWORD 'secret'")
    with session.transaction():
        session.cursor().executemany("DELETE FROM items WHERE id = %s", [[1], [2], [0]])
    for statement in ("SELECT 1 / (id - 9) FROM items", "SELECT absent", "SELECT secret secret 1"):
        with pytest.raises(psycopg.Error):
            session.execute(statement)
    session.execute("SET standard_conforming_strings = off")
    session.execute("SELECT 'a\\' secret', 2 AS legacy")

    sums = flush_history(session)
    assert not [query for query in sums if "secret" in query]
    expected_counts = {
        "SELECT id FROM items WHERE id IN (?)": (3, 6, 0, None),
        "SELECT count(*) FROM items WHERE name LIKE ?": (3, 3, 0, None),
        "SELECT * FROM items": (1, 5000, 0, None),
        "SELECT pg_sleep(?)": (1, 1, 0, None),
        "SELECT ? AS escaped": (1, 1, 0, None),
        "CREATE ROLE analyst PASSWORD ?": (1, 0, 0, None),
        "DELETE FROM items WHERE id = ?": (3, 2, 0, None),
        "SELECT ? / (id - ?) FROM items": (1, 0, 1, "22012"),
        "SELECT absent": (1, 0, 1, "42703"),
        "(syntax error)": (1, 0, 1, "42601"),
        "SELECT ?": (1, 1, 0, None),
    }
    assert {
        query: (row["calls"], row["rows"], row["errors"], row["sqlstate"])
        for query, row in sums.items()
        if query in expected_counts
    } == expected_counts
    assert sums["SELECT pg_sleep(?)"]["max_ms"] >= 50
    for query in ("SELECT count(*) FROM items WHERE name LIKE ?", "SELECT * FROM items"):
        row = sums[query]
        assert min(row["server_cpu_ms"], row["gateway_cpu_ms"], row["bytes"]) > 0
        assert row["slowest_server"] == small_cluster.get_node("tserver-0")["address"]
        assert row["gateways"] == [small_cluster.get_node("gateway-0")["address"]]
        assert row["user_name"] == "postgres"

    lengths = "SELECT DISTINCT (period_end - period_start)::text FROM nyala.read_query_history"
    assert session.execute(f"{lengths}(now() - '1 hour'::interval)").fetchall() == [("00:01:00",)]
    assert session.execute(f"{lengths}(now() - '1 day'::interval)").fetchall() == [("01:00:00",)]
    assert session.execute(f"{lengths}('2001-01-01', '2001-01-02')").fetchall() == []
    assert session.execute(f"{lengths}('infinity', '-infinity')").fetchall() == []


def test_texts_are_visible_as_in_pg_stat_statements(small_cluster):
    session = small_cluster.open_connection()
    session.execute("CREATE ROLE analyst; CREATE ROLE monitor IN ROLE pg_read_all_stats")
    session.execute("SET ROLE analyst")
    session.execute("SELECT 1 AS own")
    sums = wait_for_sums(session, "SELECT ? AS own", 1)
    hidden = wait_until(lambda: read_sums(session).get("<insufficient privilege>"))
    assert (hidden["query_id"], hidden["user_name"]) == (None, "postgres")
    assert "CREATE ROLE analyst" not in sums
    session.execute("SET ROLE monitor")
    assert {"CREATE ROLE analyst", "SELECT ? AS own"} <= read_sums(session).keys()


def test_abandoned_and_timed_out_statements_are_counted_with_their_server_time(small_cluster):
    session = small_cluster.open_connection()
    session.execute("CREATE TABLE pairs (id int PRIMARY KEY, kind int) WITH (tablets = 1)")
    session.execute("INSERT INTO pairs SELECT n, 1 FROM generate_series(1, 200000) n")
    session.execute("ANALYZE pairs")
    abandoned = small_cluster.open_connection()
    abandoned.pgconn.send_query(b"SELECT pg_sleep(600) AS abandoned")
    sleeping = "SELECT 1 FROM pg_stat_activity WHERE wait_event = 'PgSleep'"
    wait_until(lambda: session.execute(sleeping).fetchone())
    with socket.socket(fileno=abandoned.fileno()) as client:
        client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        client.shutdown(socket.SHUT_RDWR)
        client.detach()
    query = "SELECT pg_sleep(?) AS abandoned"
    row = wait_for_sums(session, query, 1)[query]
    assert (row["errors"], row["sqlstate"]) == (1, "08006")

    def measure_server_cpu_ms():
        metrics = fetch_server_metrics(small_cluster)
        return 1000 * float(re.search(r"^nyala_scan_cpu_seconds_total (.*)", metrics, re.M)[1])

    join = "SELECT count(*) FROM pairs a JOIN pairs b USING (kind) WHERE a.id < b.id"
    start_ms = measure_server_cpu_ms()
    victim = small_cluster.open_connection()
    victim.pgconn.send_query(join.encode())
    wait_until(lambda: measure_server_cpu_ms() > start_ms + 400)
    victim.cancel()
    wait_until(lambda: read_sums(session).get(join, {"server_cpu_ms": 0})["server_cpu_ms"] > 200)
    assert wait_for_sums(session, join, 1)[join]["sqlstate"] == "57014"


def fetch_server_metrics(cluster):
    address = cluster.get_node("tserver-0")["http_address"]
    return fetch_page(address, "/metrics", cluster.get_status()["http_password"])[1]


def test_the_history_outlasts_its_gateway_and_any_master(create_cluster):
    cluster = create_cluster(masters=3, tservers=1, gateways=2, memory_limit="256MiB")
    reader = cluster.open_connection("gateway-0")
    writer = cluster.open_connection("gateway-1")
    cluster.kill_nodes("master-0")
    writer.execute("SELECT 1 AS early")
    wait_for_sums(reader, "SELECT ? AS early", 1)
    cluster.start_nodes("master-0")
    cluster.stop_nodes("master-1")
    for session in (reader, writer):
        session.execute("SELECT 1 AS late")
    wait_for_sums(reader, "SELECT ? AS late", 2)
    cluster.kill_nodes("gateway-1")
    cluster.stop_nodes("master-0", "master-2")
    cluster.stop_cluster()

    cluster.start_nodes("master-0", "master-1", "tserver-0", "gateway-0")
    sums = read_sums(cluster.open_connection("gateway-0"))
    assert (sums["SELECT ? AS early"]["calls"], sums["SELECT ? AS late"]["calls"]) == (1, 2)
    assert len(sums["SELECT ? AS late"]["gateways"]) == 2


def test_servers_name_tables_and_statements(create_cluster):
    cluster = create_cluster(
        "--tserver-flag=--slow-request-ms=0", masters=1, tservers=1, memory_limit="256MiB"
    )
    session = cluster.open_connection()
    create_items(session)
    session.execute("SELECT max(name) FROM items")
    table = nyala.connect(cluster.directory).open_table("items")
    table.upsert({"id": list(range(7)), "name": ["native"] * 7})
    assert sum(len(batch) for batch in table.scan()) == 5001

    sums = wait_for_sums(session, "(native reads of table items)", 1)
    assert sums["(native writes to table items)"]["rows"] == 7
    sums = flush_history(session)
    log = Path(cluster.get_node("tserver-0")["log_path"]).read_text()
    for kind, query in [
        ("read", "SELECT max(name) FROM items"),
        ("write", "INSERT INTO items SELECT n, ? || n FROM generate_series(?) n"),
    ]:
        assert re.search(f'slow {kind}: .* table="items" query_id={sums[query]["query_id"]}', log)
    metrics = fetch_server_metrics(cluster)
    assert 'nyala_table_written_rows_total{table="items"} 5007\n' in metrics
    assert 'nyala_table_read_cpu_seconds_total{table="items"}' in metrics
