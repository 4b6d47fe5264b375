"""A file system that does not report its free space, like a lost network mount."""

import nyala
from cluster_control import wait_until
from faults.preload import start_with_library
from process.cluster.checked_load import get_cluster_status, wait_until_healthy

# The event loop calls statvfs, which local file systems answer from memory.
HANGING_SOURCE = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <unistd.h>

int statvfs(const char* path, void* result) {
  while (access(TRIGGER_PATH, F_OK) == 0) usleep(10000);
  return ((int (*)(const char*, void*))dlsym(RTLD_NEXT, "statvfs"))(path, result);
}
"""


def test_tablets_continue_while_a_query_for_free_space_hangs(create_cluster):
    cluster = create_cluster(masters=1)
    trigger_path = cluster.scratch_directory / "hang"
    cluster.stop_nodes("tserver-0")
    definition = f'#define TRIGGER_PATH "{trigger_path}"'
    start_with_library(cluster, "tserver-0", definition + HANGING_SOURCE)
    cluster.open_connection().execute("CREATE TABLE orders (id bigint PRIMARY KEY)")
    wait_until_healthy(cluster)
    orders = nyala.connect(cluster.directory, timeout_seconds=120).open_table("orders")
    trigger_path.touch()
    try:
        wait_until(lambda: get_cluster_status(cluster)["health"]["under_replicated_count"])
        orders.insert({"id": range(100)})
        assert orders.scan().read_all().num_rows == 100
    finally:
        trigger_path.unlink()
    wait_until_healthy(cluster)
