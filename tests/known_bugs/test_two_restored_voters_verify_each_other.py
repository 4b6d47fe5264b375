"""Two voters that both start from older images accept each other as proof, and the table silently
lacks acknowledged rows.

journal/bug-two-restored-voters-verify-each-other.md has the cause.
"""

import signal

import nyala
from faults.disks import restore_images, save_images
from known_bugs.marks import assert_equal, timing_dependent_bug

WRITERS = ["tserver-0", "tserver-1"]
ROW_COUNT = 100


@timing_dependent_bug
def test_two_restored_voters_verify_each_other(create_cluster):
    cluster = create_cluster(masters=1)
    cluster.open_connection().execute(
        "CREATE TABLE orders (id bigint PRIMARY KEY) WITH (tablets = 1)"
    )
    table = nyala.connect(cluster.directory).open_table("orders")
    cluster.stop_nodes("tserver-2")
    table.insert({"id": [0]})
    cluster.send_signal(signal.SIGSTOP, *WRITERS)
    save_images(cluster, *WRITERS)
    cluster.send_signal(signal.SIGCONT, *WRITERS)
    table.insert({"id": list(range(1, ROW_COUNT))})
    cluster.kill_nodes("master-0", *WRITERS)
    restore_images(cluster, *WRITERS)
    cluster.start_nodes("master-0", "tserver-2", *WRITERS, wait=False)
    try:
        assert_equal(ROW_COUNT, table.scan(["id"]).read_all().num_rows)
        return
    except nyala.Error as error:
        print(error)
        assert_equal("refused", "refused")
