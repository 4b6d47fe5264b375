"""A cut-off gateway that knows no table lets a dropped role log in, if two servers have joined its
only tablet server.

journal/bug-gateway-without-tablets-admits-dropped-role.md has the cause.
"""

import os
import signal
import subprocess
import time
from contextlib import ExitStack

import psycopg
import pytest
from cluster_control import BUILD_DIRECTORY, poll_until
from known_bugs.marks import assert_equal, timing_dependent_bug

NAMESPACE_VARIABLE = "NYALA_CASE_PARENT_NETWORK_NAMESPACE"
SERVER_GROUP_ID = 61_000


def block_master(cluster, sender):
    port = cluster.get_node("master-0")["address"].rsplit(":", 1)[1]
    rule = f"meta {sender} tcp dport {port} drop\n"
    table = (
        f"table ip faults {{\nchain output {{\ntype filter hook output priority 0;\n{rule}}}\n}}\n"
    )
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)


def add_tablet_server(cluster, exit_stack, port):
    process = exit_stack.enter_context(
        subprocess.Popen(
            [
                BUILD_DIRECTORY / "bin" / "nyala-tserver",
                f"--data-directory={cluster.scratch_directory}/{port}",
                f"--listen=127.0.0.1:{port}",
                f"--masters={cluster.get_node('master-0')['address']}",
                f"--credentials={cluster.directory}/credentials/server",
                "--memory-limit=256MiB",
            ],
            stderr=subprocess.DEVNULL,
        )
    )
    exit_stack.callback(process.kill)
    poll_until(lambda: f"127.0.0.1:{port} " in cluster.run_command("status", check=False).stdout)


@timing_dependent_bug
@pytest.mark.usefixtures("network_namespace")
def test_gateway_without_tablets_admits_dropped_role(create_cluster):
    cluster = create_cluster(masters=1, tservers=1, gateways=2)
    with ExitStack() as exit_stack:
        cluster.stop_nodes("tserver-0")
        os.setgid(SERVER_GROUP_ID)
        cluster.start_nodes("tserver-0")
        os.setgid(0)
        session = cluster.open_connection()
        session.execute("CREATE ROLE contractor LOGIN PASSWORD 'x'")
        time.sleep(2)
        # The gateways share a user ID, so gateway-1's worker is paused until gateway-0 no longer needs the master.
        (worker_id,) = (
            cluster.open_connection("gateway-1")
            .execute("SELECT pid FROM pg_stat_activity WHERE backend_type = 'nyala catalog worker'")
            .fetchone()
        )
        os.kill(worker_id, signal.SIGSTOP)
        try:
            block_master(cluster, f"skgid {SERVER_GROUP_ID}")
            time.sleep(2)
            for port in (7001, 7002):
                add_tablet_server(cluster, exit_stack, port)
            session.execute("DROP ROLE contractor")
            block_master(cluster, f"skuid {os.stat(f'/proc/{worker_id}').st_uid}")
        finally:
            os.kill(worker_id, signal.SIGCONT)
        try:
            contractor = cluster.open_connection("gateway-1", user="contractor", password="x")
            assert_equal(
                "refused",
                contractor.execute(
                    "SELECT rolname FROM pg_roles WHERE rolname = current_user"
                ).fetchall(),
            )
            return
        except psycopg.OperationalError as error:
            print(error)
            assert_equal("refused", "refused")
