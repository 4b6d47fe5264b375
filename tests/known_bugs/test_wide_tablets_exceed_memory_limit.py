"""An empty table with 1,000 columns and 3,000 tablets takes a server far beyond its memory limit,
also at a restart.

journal/bug-wide-tablets-exceed-memory-limit.md has the cause.
"""

from contextlib import suppress

import psycopg
from cluster_control import poll_until
from known_bugs.marks import assert_equal, timing_dependent_bug

LIMIT_MIB = 256
COLUMN_COUNT = 1000


@timing_dependent_bug
def test_wide_tablets_exceed_memory_limit(create_cluster):
    cluster = create_cluster(
        "--tserver-flag=--threads=4", tservers=1, masters=1, memory_limit=f"{LIMIT_MIB}MiB"
    )
    columns = ", ".join(f"value_{index} bigint" for index in range(COLUMN_COUNT))
    with suppress(psycopg.errors.ProgramLimitExceeded, psycopg.errors.InsufficientResources):
        cluster.open_connection().execute(
            f"CREATE TABLE readings ({columns}, PRIMARY KEY (value_0)) WITH (tablets = 3000)"
        )
    peaks = {"creation": cluster.read_peak_resident_bytes() // 2**20}
    cluster.stop_nodes("tserver-0")
    cluster.start_nodes("tserver-0")
    assert poll_until(lambda: cluster.run_command("check", check=False).returncode == 0)
    peaks["restart"] = cluster.read_peak_resident_bytes() // 2**20
    print(f"peak resident MiB: {peaks}; limit: {LIMIT_MIB}")
    assert_equal({}, {phase: peak for phase, peak in peaks.items() if peak > LIMIT_MIB})
