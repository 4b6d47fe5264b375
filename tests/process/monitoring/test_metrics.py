"""The metrics of gateways, and those that the console, the alerts and the dashboard use."""

import json
import re

import psycopg
import pytest
from cluster_control import REPOSITORY_DIRECTORY, fetch_page, wait_until


def parse_metrics(page):
    return {name: float(value) for name, value in re.findall(r"(?m)^(\w+)\S* (\S+)$", page)}


def fetch_server_metrics(cluster, name):
    password = cluster.get_status()["http_password"]
    address = cluster.get_node(name)["http_address"]
    return parse_metrics(fetch_page(address, "/metrics", password)[1])


def test_every_used_metric_exists(small_cluster, gateway):
    texts = [
        (REPOSITORY_DIRECTORY / path).read_text()
        for path in (
            "examples/monitoring/dashboard.json",
            "examples/monitoring/alerts.yml",
            "src/master/console/console.js",
        )
    ]
    assert json.loads(texts[0])["panels"]
    wait_until(lambda: "nyala_gateway_is_ready" in gateway.fetch_metrics())
    exported = parse_metrics(gateway.fetch_metrics())
    for name in ("master-0", "tserver-0"):
        exported |= fetch_server_metrics(small_cluster, name)
    for text in texts:
        names = set(re.findall(r"\bnyala_\w+", text))
        assert len(names) > 10
        assert [name for name in names if not {name, f"{name}_count"} & exported.keys()] == []


def test_a_gateway_counts_statements_errors_and_sessions(gateway):
    session = gateway.open_connection()
    session.execute("SELECT pg_sleep(0.3)")
    with pytest.raises(psycopg.errors.DivisionByZero):
        session.execute("SELECT 1 / 0")
    expected = {"statement_seconds_count": 2, "errors_total": 1, "sessions": 1}

    def fetch_value(name):
        return parse_metrics(gateway.fetch_metrics()).get(f"nyala_gateway_{name}")

    wait_until(lambda: {name: fetch_value(name) for name in expected} == expected)
    wait_until(lambda: fetch_value("statement_seconds_sum") >= 0.3)
    assert fetch_page(gateway.http_address, "/metrics")[0] == 401


def test_a_gateway_counts_the_hits_and_the_memory_of_its_views(gateway):
    session = gateway.open_connection()
    session.execute("CREATE TABLE events (id int PRIMARY KEY)")
    session.execute("INSERT INTO events SELECT generate_series(1, 70000)")

    def fetch_metrics_after_query():
        assert session.execute("SELECT count(*) FROM events").fetchone() == (70000,)
        return parse_metrics(gateway.fetch_metrics())

    names = ("hits_total", "misses_total", "rounds_total", "round_wait_seconds_sum", "bytes")
    for name in names:
        wait_until(lambda name=name: fetch_metrics_after_query().get(f"nyala_gateway_view_{name}"))
    assert fetch_metrics_after_query()["nyala_gateway_views"] == 1
    for name in ("calls_total", "cpu_ratio", "delay_seconds_count"):
        wait_until(
            lambda name=name: fetch_metrics_after_query().get(f"nyala_gateway_scan_thread_{name}")
        )


def test_written_rows_omit_marks_and_skipped_rows(small_cluster):
    session = small_cluster.open_connection()
    session.execute("CREATE TABLE items (id int PRIMARY KEY, n int)")
    insertion = "INSERT INTO items SELECT generate_series(1, 10), 0 ON CONFLICT DO NOTHING"
    for statement in (insertion, insertion, "BEGIN", "UPDATE items SET n = 1 RETURNING *", "END"):
        session.execute(statement)
    assert fetch_server_metrics(small_cluster, "tserver-0")["nyala_written_rows_total"] == 20


def test_a_distributed_query_counts_the_rows_that_it_filters_out(small_cluster):
    session = small_cluster.open_connection()
    session.execute("CREATE TABLE trucks (id int PRIMARY KEY, speed int) WITH (tablets = 2)")
    session.execute("INSERT INTO trucks SELECT n, n FROM generate_series(1, 10000) n")
    session.execute("SET nyala.distributed_query_rows = 0")
    query = (
        "SELECT count(*) FROM trucks a JOIN trucks b ON a.id = b.speed + 100"
        " WHERE a.speed % 100 = 0 AND b.speed % 50 = 0"
    )
    assert "NyalaQuery" in str(session.execute(f"EXPLAIN {query}").fetchall())

    def fetch_row_count():
        return fetch_server_metrics(small_cluster, "tserver-0")["nyala_scanned_rows_total"]

    initial_count = fetch_row_count()
    assert session.execute(query).fetchone() == (99,)
    assert fetch_row_count() - initial_count >= 20000
