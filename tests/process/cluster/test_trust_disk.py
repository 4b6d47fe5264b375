"""One `nyala trust-disk` ends the wait for disks that were replaced during a power loss."""

import shutil

import pytest
from process.cluster.checked_load import wait_until_healthy
from process.cluster.test_unresponsive_servers import count_orders, wait_for_log


@pytest.mark.parametrize("replaced_names", [["tserver-2"], ["tserver-2", "master-2"]], ids=len)
def test_one_command_restores_service(create_cluster, runtime_directory, replaced_names):
    cluster = create_cluster()
    with cluster.open_connection() as session:
        session.execute("CREATE TABLE orders (id bigint PRIMARY KEY) WITH (tablets = 3)")
        session.execute("INSERT INTO orders SELECT generate_series(1, 100)")
    wait_until_healthy(cluster)
    cluster.kill_nodes(*cluster.list_node_names())
    shutil.rmtree(runtime_directory)
    for name in replaced_names:
        cluster.wipe_node(name)
    server_names = [*cluster.list_node_names("master"), *cluster.list_node_names("tserver")]
    cluster.start_nodes(*server_names, wait=False)
    for name in set(cluster.list_node_names("master")) - set(replaced_names):
        wait_for_log(cluster, name, "or for `nyala trust-disk`")
    cluster.run_command("trust-disk", "--accept-data-loss")
    assert count_orders(cluster) == 100
    wait_until_healthy(cluster)
