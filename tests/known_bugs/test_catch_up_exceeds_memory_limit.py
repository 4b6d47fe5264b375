"""A server with 150 replicas that restarts after missing 20 s of writes takes twice its memory
limit.

journal/bug-catch-up-exceeds-memory-limit.md has the cause.
"""

import os

import nyala
from cluster_control import poll_until
from known_bugs.marks import assert_equal, timing_dependent_bug

LIMIT_MIB = 256
ROW_COUNT = 250
VALUE_BYTES = 2_000_000


@timing_dependent_bug
def test_catch_up_exceeds_memory_limit(create_cluster):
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
    assert poll_until(lambda: cluster.run_command("check", check=False).returncode == 0)
    peaks = {
        name: cluster.read_peak_resident_bytes(name) // 2**20
        for name in ("tserver-0", "tserver-1", "tserver-2")
    }
    print(f"peak resident MiB: {peaks}; limit: {LIMIT_MIB}")
    assert_equal(True, peaks["tserver-2"] <= LIMIT_MIB)
