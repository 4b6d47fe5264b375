"""Faults that look like harmless ones, and the reverse.

journal/bugs/open/limits-of-disk-checks.md,
journal/bugs/fixed/replication/restored-sole-voter-loses-writes.md,
journal/bugs/open/former-identity-blocks-masters-after-power-loss.md and
journal/bugs/open/lost-majority-keeps-running.md say why.
"""

import shutil
from contextlib import suppress

import nyala
from cluster_control import poll_until, wait_until
from faults.disks import restore_images, save_images
from known_bugs.marks import assert_equal, deterministic_bug
from process.cluster.checked_load import get_cluster_status, wait_until_healthy


@deterministic_bug
def test_a_majority_serves_after_a_graceful_reboot(create_cluster, runtime_directory):
    cluster = create_cluster(masters=1)
    cluster.open_connection().execute("CREATE TABLE orders (id bigint PRIMARY KEY)")
    wait_until_healthy(cluster)
    cluster.stop_nodes("tserver-0", "tserver-1")
    shutil.rmtree(runtime_directory)

    def is_available():
        return get_cluster_status(cluster)["health"]["unavailable_count"] == 0

    assert poll_until(lambda: not is_available())
    cluster.start_nodes("tserver-1", wait=False)
    assert_equal(True, poll_until(is_available, timeout=8))


@deterministic_bug
def test_a_recent_image_of_a_single_voter_is_rejected_after_a_reboot(
    create_cluster, runtime_directory
):
    cluster = create_cluster("--master-flag=--replication-factor=1", masters=1, tservers=1)
    cluster.open_connection().execute("CREATE TABLE orders (id bigint PRIMARY KEY)")
    orders = nyala.connect(cluster.directory).open_table("orders")
    cluster.kill_nodes("master-0")
    cluster.pause_nodes("tserver-0")
    save_images(cluster, "tserver-0")
    cluster.resume_nodes("tserver-0")
    orders.insert({"id": [1]})
    restore_images(cluster, "tserver-0")
    shutil.rmtree(runtime_directory)
    cluster.start_nodes("master-0", "tserver-0", wait=False)
    try:
        row_count = orders.scan().read_all().num_rows
    except nyala.Error:
        return
    assert_equal(1, row_count)


def create_orders(cluster):
    """Returns a table with one row, whose route the client has cached."""
    cluster.open_connection().execute(
        "CREATE TABLE orders (id bigint PRIMARY KEY) WITH (tablets = 1)"
    )
    orders = nyala.connect(cluster.directory, timeout_seconds=90).open_table("orders")
    orders.insert({"id": [1]})
    wait_until_healthy(cluster)
    return orders


@deterministic_bug
def test_abandoned_servers_do_not_serve_without_the_masters_and_the_survivor(create_cluster):
    cluster = create_cluster("--master-flag=--repair-grace-seconds=1", masters=1)
    orders = create_orders(cluster)
    cluster.kill_nodes("tserver-0", "tserver-1")
    wait_until(lambda: get_cluster_status(cluster)["health"]["unavailable_count"])

    def recover_tablets():
        cluster.run_command("recover", "--accept-data-loss", check=False)
        return get_cluster_status(cluster)["health"]["unavailable_count"] == 0

    wait_until(recover_tablets)
    cluster.open_connection().execute("INSERT INTO orders VALUES (2)")
    cluster.kill_nodes("master-0", "tserver-2")
    cluster.start_nodes("tserver-0", "tserver-1", wait=False)
    with suppress(nyala.Error):
        assert_equal(2, orders.scan().read_all().num_rows)


@deterministic_bug
def test_the_cluster_resumes_after_a_disk_was_replaced_in_a_power_loss(
    create_cluster, runtime_directory
):
    cluster = create_cluster(masters=1, gateways=0)
    cluster.stop_cluster()
    shutil.rmtree(runtime_directory)
    cluster.wipe_node("tserver-0")
    cluster.start_nodes(*cluster.list_node_names(), wait=False)
    assert_equal(0, cluster.run_command("tables", check=False).returncode)
