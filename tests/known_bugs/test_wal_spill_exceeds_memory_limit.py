"""While a replica is being copied, trimming the WAL takes the other servers far beyond their memory
limit.

journal/bug-wal-spill-exceeds-memory-limit.md has the cause.
"""

import os
import re
import shutil
import time
from pathlib import Path

import nyala
from known_bugs.marks import assert_equal, timing_dependent_bug

LIMIT_MIB = 256


def write_rows(table, row_count):
    for first_id in range(0, row_count, 1000):
        ids = list(range(first_id, first_id + 1000))
        table.upsert({"id": ids, "payload": [os.urandom(1000) for _ in ids]})


def get_peak_mib(cluster, name):
    status = Path(f"/proc/{cluster.get_node(name)['pid']}/status").read_text()
    return int(re.search(r"VmHWM:\s*(\d+)", status)[1]) >> 10


@timing_dependent_bug
def test_wal_spill_exceeds_memory_limit(create_cluster):
    flags = (
        f"--tserver-flag={flag}"
        for flag in ("--threads=4", "--min-copy-rate=1MiB", "--max-copy-rate=1MiB")
    )
    cluster = create_cluster(*flags, masters=1, memory_limit=f"{LIMIT_MIB}MiB")
    session = cluster.open_connection()
    session.execute("CREATE TABLE t (id bigint PRIMARY KEY, payload bytea) WITH (tablets = 1)")
    session.execute("SET nyala.scan_cache = off")
    table = nyala.connect(cluster.directory).open_table("t")
    write_rows(table, 150_000)
    cluster.kill_nodes("tserver-2")
    shutil.rmtree(cluster.directory / "tserver-2")
    cluster.start_nodes("tserver-2", wait=False)
    write_rows(table, 200_000)
    # Segments are released when they are a minute old. The scans keep the block cache full.
    deadline = time.monotonic() + 70
    while time.monotonic() < deadline:
        session.execute("SELECT count(payload) FROM t WHERE payload > 'a'")
        time.sleep(3)
    peak_mib = max(get_peak_mib(cluster, name) for name in ("tserver-0", "tserver-1"))
    spill_file_count = len(list(cluster.directory.glob("tserver-0/replicas-*/wal/spill-*")))
    print(f"peak_mib={peak_mib} limit_mib={LIMIT_MIB} spill_file_count={spill_file_count}")
    assert_equal({"exceeds_limit": False}, {"exceeds_limit": peak_mib > LIMIT_MIB})
