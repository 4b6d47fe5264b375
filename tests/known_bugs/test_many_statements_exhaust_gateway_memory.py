"""A transaction of one-row statements takes about 300 bytes of gateway memory for each, and never
spills them.

journal/bug-many-statements-exhaust-gateway-memory.md has the cause.
"""

import re
from pathlib import Path

from known_bugs.marks import assert_equal, timing_dependent_bug

ROW_COUNT = 5_000_000
MAX_RESIDENT_MIB = 768
CONFLICT_CLAUSE = "ON CONFLICT (id) DO UPDATE SET weight = excluded.weight"
LOOP_STATEMENT = (
    f"DO $$ BEGIN FOR g IN 1..{ROW_COUNT} LOOP "
    f"INSERT INTO parcels VALUES (g, 1) {CONFLICT_CLAUSE}; END LOOP; END $$"
)
SINGLE_STATEMENT = (
    f"INSERT INTO parcels SELECT g, 1 FROM generate_series(1, {ROW_COUNT}) g {CONFLICT_CLAUSE}"
)


@timing_dependent_bug
def test_many_statements_exhaust_gateway_memory(create_cluster):
    cluster = create_cluster("--tserver-flag=--threads=4", tservers=1, masters=1)
    session = cluster.open_connection()
    session.execute("CREATE TABLE parcels (id int PRIMARY KEY, weight int)")
    session.execute(LOOP_STATEMENT)
    assert session.execute("SELECT count(*) FROM parcels").fetchone() == (ROW_COUNT,)
    status = Path(f"/proc/{session.info.backend_pid}/status").read_text()
    peak_mib = int(re.search(r"VmHWM:\s+(\d+)", status).group(1)) // 1024
    print(f"peak resident MiB of the backend: {peak_mib}")
    assert_equal(True, peak_mib <= MAX_RESIDENT_MIB)
