"""The slow-request log of tablet servers and gateways."""

import re

from cluster_control import wait_until

CAUSES = {"loop_lag", "sync", "cpu_wait", "stolen_cpu"}


def wait_for_fields(cluster, node_name, kind):
    """Returns the names of the times in the node's first "slow `kind`" line."""

    def find_line():
        with open(cluster.get_node(node_name)["log_path"]) as log:
            return next((line for line in log if f"slow {kind}:" in line), None)

    return set(re.findall(r"(\w+)_ms=\d", wait_until(find_line)))


def test_logs_the_stages_of_reads_and_writes_above_the_threshold(create_cluster):
    cluster = create_cluster("--tserver-flag=--slow-request-ms=0", masters=1, tservers=1)
    cluster.configure_gateway("nyala.slow_request_threshold = 0")
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE t (id int PRIMARY KEY)")
        connection.execute("INSERT INTO t VALUES (1)")
        connection.execute("SELECT count(*) FROM t")
    read_stages = {"total", "snapshot_wait", "queue_wait", "scan", "scan_cpu", "page_load"}
    write_stages = {"total", "throttle", "queue_wait", "commit"}
    assert wait_for_fields(cluster, "tserver-0", "read") == read_stages | CAUSES
    assert wait_for_fields(cluster, "tserver-0", "write") == write_stages | CAUSES
    assert wait_for_fields(cluster, "gateway-0", "call") == {"total", "server", "network"}
