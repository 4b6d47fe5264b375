"""Listing and cancelling the statements of all gateways."""

import json

import psycopg
import pytest
from cluster_control import fetch_page, wait_until

QUERY = "SELECT pg_sleep(600), '\x1b[2J é'"


@pytest.fixture
def two_gateways(create_cluster):
    return create_cluster(masters=1, tservers=1, gateways=2, memory_limit="256MiB")


def find_statement(cluster, session):
    listed = json.loads(cluster.run_command("statement", "list", "--json").stdout)["statements"]
    return next((each for each in listed if each["pid"] == session.info.backend_pid), None)


def start_statement(cluster, session, query=QUERY):
    session.pgconn.send_query(query.encode())
    return wait_until(lambda: find_statement(cluster, session))


def read_sqlstate(session):
    results = list(iter(session.pgconn.get_result, None))
    return results[-1].error_field(psycopg.pq.DiagnosticField.SQLSTATE)


def test_the_command_cancels_one_execution_across_a_master_restart(two_gateways):
    session = two_gateways.open_connection("gateway-1")
    statement = start_statement(two_gateways, session)
    assert (statement["user_name"], statement["query"]) == ("postgres", QUERY)
    assert statement["gateway"] == two_gateways.get_node("gateway-1")["address"]
    text = two_gateways.run_command("statement", "list").stdout
    assert statement["id"] in text
    assert "\x1b" not in text

    two_gateways.restart_nodes("master-0")
    wait_until(lambda: find_statement(two_gateways, session))
    two_gateways.run_command("statement", "cancel", statement["id"])
    assert read_sqlstate(session) == b"57014"
    assert start_statement(two_gateways, session)["id"] != statement["id"]
    result = two_gateways.run_command("statement", "cancel", statement["id"], check=False)
    assert "no live gateway runs" in result.stderr


def test_the_functions_follow_the_privileges_of_postgres(two_gateways):
    owner = two_gateways.open_connection("gateway-0")
    owner.execute("""
        CREATE ROLE analyst LOGIN PASSWORD 'secret'; CREATE ROLE other;
        CREATE ROLE monitor IN ROLE pg_read_all_stats, pg_signal_backend""")
    analyst = two_gateways.open_connection("gateway-1", user="analyst", password="secret")
    superuser = two_gateways.open_connection("gateway-1")
    analyst_id = start_statement(two_gateways, analyst)["id"]
    superuser_id = start_statement(two_gateways, superuser)["id"]

    def fetch_query(statement_id):
        query = "SELECT query FROM nyala.list_statements() WHERE id = %s"
        return wait_until(lambda: owner.execute(query, [statement_id]).fetchone())[0]

    def cancel_statement(statement_id):
        return owner.execute("SELECT nyala.cancel_statement(%s)", [statement_id]).fetchone()[0]

    for role, expected_queries, denied_id in [
        ("other", [None, None], analyst_id),
        ("analyst", [QUERY, None], superuser_id),
        ("monitor", [QUERY, QUERY], superuser_id),
    ]:
        owner.execute(f"SET ROLE {role}")
        assert [fetch_query(analyst_id), fetch_query(superuser_id)] == expected_queries
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            cancel_statement(denied_id)
    assert not cancel_statement("absent")
    assert cancel_statement(analyst_id)
    assert read_sqlstate(analyst) == b"57014"


def test_the_password_of_a_role_is_not_listed(small_cluster):
    session = small_cluster.open_connection()
    query = "SELECT pg_sleep(600); ALTER\nUSER nobody Password"
    assert start_statement(small_cluster, session, f"{query}\n'secret'")["query"] == f"{query} ..."


def test_a_password_in_dynamic_sql_is_not_listed(small_cluster):
    for query in [
        r"SELECT pg_sleep(600), E'\nALTER\nROLE nobody\nPASSWORD ''secret\''",
        """DO $$DECLARE value text := 'secret'; BEGIN PERFORM pg_sleep(600);
            EXECUTE format('CREATE ROLE nobody PASSWORD %L', value); END$$""",
    ]:
        session = small_cluster.open_connection()
        assert "secret" not in start_statement(small_cluster, session, query)["query"]


def test_the_http_password_reveals_no_literal(small_cluster):
    session = small_cluster.open_connection()
    statement = start_statement(small_cluster, session)
    address = small_cluster.get_node("master-0")["http_address"]
    _, page = fetch_page(address, "/api/statements", small_cluster.get_status()["http_password"])
    queries = {each["id"]: each["query"] for each in json.loads(page)["statements"]}
    assert queries[statement["id"]] == "SELECT pg_sleep(?), ?"


def test_the_query_of_a_dead_client_stops(small_cluster):
    session = small_cluster.open_connection()
    statement = start_statement(small_cluster, session)
    session.close()
    wait_until(lambda: statement["id"] not in small_cluster.run_command("statement", "list").stdout)
