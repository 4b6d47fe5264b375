"""--max-copy-rate=1MiB, "bytes per second that replica copies never exceed", gives copies of 8
MiB/s without a warning.

journal/bug-max-copy-rate-below-default-minimum-is-ignored.md has the cause.
"""

import os
import shutil
import time
from contextlib import suppress

import nyala
from cluster_control import poll_until
from known_bugs.marks import assert_equal, timing_dependent_bug


def get_copied_bytes(cluster):
    size_bytes = 0
    for path in cluster.directory.glob("tserver-2/replicas-*/replicas/*/*"):
        with suppress(FileNotFoundError):
            size_bytes += path.stat().st_size
    return size_bytes


@timing_dependent_bug
def test_max_copy_rate_below_default_minimum_is_ignored(create_cluster):
    flags = ["--threads=4", "--max-copy-rate=1MiB", *([])]
    cluster = create_cluster(*(f"--tserver-flag={flag}" for flag in flags), masters=1)
    cluster.open_connection().execute(
        "CREATE TABLE t (id bigint PRIMARY KEY, payload bytea) WITH (tablets = 1)"
    )
    ids = list(range(60_000))
    nyala.connect(cluster.directory).open_table("t").upsert(
        {"id": ids, "payload": [os.urandom(1000) for _ in ids]}
    )
    cluster.kill_nodes("tserver-2")
    shutil.rmtree(cluster.directory / "tserver-2")
    cluster.start_nodes("tserver-2", wait=False)
    initial_bytes = poll_until(lambda: get_copied_bytes(cluster))
    start_time = time.monotonic()
    time.sleep(5)
    mib_per_second = (
        (get_copied_bytes(cluster) - initial_bytes) / (time.monotonic() - start_time) / 2**20
    )
    print(f"mib_per_second={mib_per_second:.1f}")
    assert_equal(
        {"exceeds_2_mib_per_second": False}, {"exceeds_2_mib_per_second": mib_per_second > 2}
    )
