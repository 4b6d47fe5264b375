"""Gateways use the DDL queue also while an upgrade is not finalized."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster_control import run_nyala, wait_until
from compatibility.test_stored_cluster import create_stopped_cluster
from sql.ddl.test_ddl_queue import make_busy_loop
from sql.proxied_gateway import reserve_port
from sql.statements import try_statement

pytestmark = pytest.mark.slow


def run_ddl_beside_migration(cluster, port):
    """Returns the outcome of DDL at `port` while a transaction with DDL works on gateway-0."""
    statements = f"BEGIN; DROP TABLE held; SET application_name = 'busy'; {make_busy_loop(600)}"
    is_busy = "SELECT FROM pg_stat_activity WHERE application_name = 'busy'"
    with (
        cluster.open_connection("gateway-0") as observer,
        cluster.open_connection("gateway-0") as holder,
        cluster.open_connection("gateway-0", port=port, options="-c lock_timeout=500ms") as other,
        ThreadPoolExecutor() as executor,
    ):
        migration = executor.submit(try_statement, holder, statements)
        try:
            wait_until(lambda: observer.execute(is_busy).fetchall())
            return try_statement(other, "CREATE OR REPLACE VIEW queued AS SELECT")
        finally:
            holder.cancel()
            migration.result()


def test_ddl_is_queued_before_finalization(network_namespace, create_cluster, tmp_path):
    cluster = create_stopped_cluster(create_cluster, "0.6.0")
    cluster.start_cluster()
    cluster.open_connection("gateway-0").execute("CREATE TABLE held (id int)")
    credentials = cluster.directory / "credentials"
    directory_flag = f"--data-directory={tmp_path}/gateway"
    try:
        with reserve_port() as port:
            run_nyala(
                *("gateway", "start", directory_flag, f"--port={port}"),
                f"--masters={','.join(cluster.get_status()['masters'])}",
                f"--credentials={credentials}/admin",
                f"--password-file={credentials}/gateway_password",
            )
        assert run_ddl_beside_migration(cluster, port) == "55P03"
    finally:
        run_nyala("gateway", "stop", directory_flag)
