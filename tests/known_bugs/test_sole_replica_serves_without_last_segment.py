"""A table with one replica silently lacks acknowledged rows if its server starts without its newest
WAL segment.

journal/bug-sole-replica-serves-without-last-segment.md has the cause.
"""

import os
import struct

import nyala
from known_bugs.marks import assert_equal, timing_dependent_bug

ROW_COUNT = 60


def read_start_position(path):
    with path.open("rb") as segment:
        magic_number, position = struct.unpack("<4s12xQ", segment.read(24).ljust(24))
    return position if magic_number == b"NYWL" else -1


@timing_dependent_bug
def test_sole_replica_serves_without_last_segment(create_cluster):
    cluster = create_cluster(masters=1, tservers=1)
    cluster.open_connection().execute(
        "CREATE TABLE orders (id bigint PRIMARY KEY, payload bytea)"
        " WITH (tablets = 1, replication_factor = 1)"
    )
    table = nyala.connect(cluster.directory, timeout_seconds=15).open_table("orders")
    for row_id in range(ROW_COUNT):
        table.insert({"id": [row_id], "payload": [os.urandom(20_000)]})
    cluster.kill_nodes("tserver-0")
    max(
        cluster.directory.glob("tserver-0/replicas-*/wal/segment-*"), key=read_start_position
    ).unlink()
    cluster.start_nodes("tserver-0", wait=False)
    try:
        assert_equal(ROW_COUNT, table.scan(["id"]).read_all().num_rows)
        return
    except nyala.Error as error:
        print(error)
        assert_equal("refused", "refused")
