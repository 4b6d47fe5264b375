"""A server with many replicas stays within its memory limit while it catches up."""

import os

import nyala
from cluster_control import wait_until

LIMIT_MIB = 256
ROW_COUNT = 250
VALUE_BYTES = 2_000_000


def test_catch_up_stays_within_memory_limit(create_cluster):
    cluster = create_cluster(
        "--tserver-flag=--threads=4", masters=1, memory_limit=f"{LIMIT_MIB}MiB"
    )
    cluster.open_connection().execute(
        "CREATE TABLE photos (id bigint PRIMARY KEY, image bytea) WITH (tablets = 150)"
    )
    table = nyala.connect(cluster.directory).open_table("photos")
    cluster.kill_nodes("tserver-2")
    for row_id in range(ROW_COUNT):
        table.upsert({"id": [row_id], "image": [os.urandom(VALUE_BYTES)]})
    cluster.start_nodes("tserver-2")
    wait_until(lambda: cluster.run_command("check", check=False).returncode == 0)
    peaks = {
        name: cluster.read_peak_resident_bytes(name) // 2**20
        for name in ("tserver-0", "tserver-1", "tserver-2")
    }
    assert max(peaks.values()) <= LIMIT_MIB, peaks
