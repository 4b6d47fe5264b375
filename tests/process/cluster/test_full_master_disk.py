"""A master on a full file system."""

import psycopg
import pytest
from faults.disks import fill_disk, mount_small_disks


def test_a_gateway_restarts_and_serves_reads(mount_namespace, create_cluster):
    cluster = create_cluster(masters=1, tservers=1)
    with mount_small_disks(cluster, "100m", "master-0"):
        session = cluster.open_connection()
        session.execute("CREATE TABLE orders (id bigserial PRIMARY KEY)")
        session.execute("INSERT INTO orders DEFAULT VALUES")
        fill_disk(cluster.directory / "master-0")
        with pytest.raises(psycopg.Error, match="DISK_FULL"):
            session.execute(
                "SELECT max(nextval('orders_id_seq')) FROM generate_series(1, 5e6::int)"
            )
        for stop_nodes in (cluster.stop_nodes, cluster.kill_nodes):
            stop_nodes("gateway-0")
            cluster.start_nodes("gateway-0")
            assert cluster.open_connection().execute("TABLE orders").fetchall() == [(1,)]
