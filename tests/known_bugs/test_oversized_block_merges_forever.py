"""Four legal rows (two of 3 MiB, two of 30 MiB) make an idle tablet merge without end, until the
disk is full.

journal/bug-oversized-block-merges-forever.md has the cause.
"""

import os
from contextlib import suppress

from cluster_control import poll_until
from known_bugs.marks import assert_equal, timing_dependent_bug

MAX_FILE_BYTES = 600 << 20


def get_tablet_file_bytes(cluster):
    size_bytes = 0
    for path in cluster.directory.glob("tserver-0/replicas-*/replicas/*/*"):
        with suppress(FileNotFoundError):
            size_bytes += path.stat().st_size
    return size_bytes


@timing_dependent_bug
def test_oversized_block_merges_forever(create_cluster):
    cluster = create_cluster("--tserver-flag=--threads=4", masters=1)
    session = cluster.open_connection()
    session.execute(
        "CREATE TABLE t (id int PRIMARY KEY, front bytea, back bytea) WITH (tablets = 1)"
    )
    large_row_mib = 30
    for row_id, row_mib in ((4, large_row_mib), (1, 3), (2, large_row_mib), (3, 3)):
        values = [os.urandom(row_mib << 19) for _ in range(2)]
        session.execute("INSERT INTO t VALUES (%s, %b, %b)", [row_id, *values])
    # The first flush is due after 32 to 96 MiB of writes, or else after up to 3 minutes. These change no value.
    for _ in range(11):
        session.execute("UPDATE t SET front = %b, back = %b WHERE id = 3", values)
    poll_until(lambda: get_tablet_file_bytes(cluster) > MAX_FILE_BYTES, timeout=30)
    size_bytes = get_tablet_file_bytes(cluster)
    merge_file_count = len(list(cluster.directory.glob("tserver-0/replicas-*/replicas/*/*.merge")))
    print(f"tablet files: {size_bytes >> 20} MiB, merge_file_count={merge_file_count}")
    assert_equal({"exceeds_600_mib": False}, {"exceeds_600_mib": size_bytes > MAX_FILE_BYTES})
