"""Eight writers of rows of 30 MB take servers up to a quarter past a memory limit of 256 MiB.

journal/bugs/open/largest-rows-exceed-memory-limit.md has the cause.
"""

import os
from concurrent.futures import ThreadPoolExecutor

import nyala
from known_bugs.marks import assert_equal, deterministic_bug

LIMIT_MIB = 256


@deterministic_bug
def test_largest_rows_exceed_memory_limit(create_cluster):
    cluster = create_cluster(masters=1, memory_limit=f"{LIMIT_MIB}MiB")
    cluster.open_connection().execute(
        "CREATE TABLE scans (id bigint PRIMARY KEY, front bytea, back bytea) WITH (tablets = 8)"
    )

    def write_row(row_id):
        table = nyala.connect(cluster.directory, timeout_seconds=240).open_table("scans")
        for _ in range(2):
            sides = {name: [os.urandom(15_000_000)] for name in ("front", "back")}
            table.upsert({"id": [row_id], **sides})

    # The peak depends on which copies of the rows overlap. Usually one round suffices.
    for _ in range(10):
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(write_row, range(8)))
        for name in cluster.list_node_names("tserver"):
            peak_mib = cluster.read_peak_resident_bytes(name) >> 20
            assert_equal(0, max(peak_mib - LIMIT_MIB, 0))
