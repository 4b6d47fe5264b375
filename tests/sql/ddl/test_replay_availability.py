"""A slow or failing replay costs no more availability than it must."""

import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import psycopg
import pytest
from cluster_control import poll_until, wait_until
from sql.statements import try_statement

STALL_TIMEOUT_SECONDS = 15


def count_evictions(cluster):
    return Path(cluster.get_node("master-0")["log_path"]).read_text().count("evicting a gateway")


def test_ddl_that_waits_for_a_tablet_does_not_evict_its_gateway(create_cluster):
    cluster = create_cluster(masters=1, gateways=2)
    reader, other = cluster.open_connection("gateway-0"), cluster.open_connection("gateway-1")
    reader.execute("""
        CREATE TABLE orders (id int PRIMARY KEY);
        CREATE TABLE scratch (id int PRIMARY KEY) WITH (replication_factor = 1, tablets = 12)
    """)
    cluster.kill_nodes("tserver-0")
    with ThreadPoolExecutor() as executor:
        try:
            waiting = cluster.open_connection("gateway-0")
            executor.submit(try_statement, waiting, "ALTER TABLE scratch ADD note text")
            wait_until(lambda: try_statement(other, "SELECT note FROM scratch WHERE false") == [])
            executor.submit(try_statement, other, "CREATE ROLE analyst")
            assert not poll_until(lambda: count_evictions(cluster), STALL_TIMEOUT_SECONDS + 3)
            assert try_statement(reader, "TABLE orders") == []
        finally:
            cluster.start_nodes("tserver-0")


@pytest.mark.usefixtures("mount_namespace")
def test_a_gateway_with_a_full_disk_delays_ddl_once(create_cluster):
    cluster = create_cluster(tservers=1, masters=1, gateways=2)
    directory = cluster.directory / "gateway-1"
    cluster.stop_nodes("gateway-1")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1g", "tmpfs", directory], check=True)
    try:
        cluster.start_nodes("gateway-1")
        used_bytes = shutil.disk_usage(directory).used
        subprocess.run(
            ["mount", "-o", f"remount,size={used_bytes + (8 << 20)}", directory], check=True
        )
        with suppress(OSError):
            (directory / "padding").write_bytes(bytes(16 << 20))
        session = cluster.open_connection("gateway-0")
        for index in range(4):
            session.execute(f"CREATE TABLE t{index} (id int PRIMARY KEY)")
        assert count_evictions(cluster) == 1

        subprocess.run(["mount", "-o", "remount,size=1g", directory], check=True)

        def read_last_table():
            with suppress(psycopg.OperationalError), cluster.open_connection("gateway-1") as reader:
                return try_statement(reader, "TABLE t3")

        wait_until(lambda: read_last_table() == [])
    finally:
        cluster.kill_nodes("gateway-1")
        subprocess.run(["umount", "--lazy", directory], check=True)
