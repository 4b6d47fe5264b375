"""A gateway does not go on serving DDL that a recovery of the masters has lost."""

import re
import subprocess

import psycopg
from cluster_control import wait_until
from process.cluster.test_recovered_catalog import (
    LOST_MASTERS,
    connect_to_new_gateway,
    read_survivor_command,
)
from sql.statements import try_statement


def test_gateway_with_lost_ddl_stops(create_cluster):
    cluster = create_cluster(tservers=1)
    session = cluster.open_connection()
    command = [*read_survivor_command(cluster), "--recover-incarnation"]
    cluster.stop_nodes("master-1")
    session.execute("CREATE SEQUENCE lost")
    for name in LOST_MASTERS:
        cluster.wipe_node(name)
    refusal = subprocess.run([*command, "0"], capture_output=True, text=True).stderr
    dsn = cluster.get_dsn().encode()
    with subprocess.Popen([*command, re.search(r"expected=(\d+)", refusal)[1]]) as survivor:
        try:
            wait_until(lambda: psycopg.pq.PGconn.ping(dsn) == psycopg.pq.Ping.NO_RESPONSE)
            log_text = (cluster.directory / "gateway-0" / "gateway.log").read_text()
            assert "the recovery of the masters has lost" in log_text
            session = connect_to_new_gateway(cluster)
            assert try_statement(session, "SELECT nextval('lost')") == "42P01"
        finally:
            survivor.kill()
