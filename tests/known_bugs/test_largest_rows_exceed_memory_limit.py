"""Eight writers of rows of 30 MB take servers up to a quarter past a memory limit of 256 MiB.

journal/bugs/open/largest-rows-exceed-memory-limit.md has the cause.
"""

import os
from concurrent.futures import ThreadPoolExecutor

import nyala
from known_bugs.marks import assert_equal, timing_dependent_bug

LIMIT_MIB = 256


@timing_dependent_bug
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

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(write_row, range(8)))
    peaks_mib = [cluster.read_peak_resident_bytes(f"tserver-{index}") >> 20 for index in range(3)]
    assert_equal([], [peak_mib for peak_mib in peaks_mib if peak_mib >= LIMIT_MIB])
