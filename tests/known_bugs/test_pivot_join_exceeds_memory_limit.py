"""One pivot query over a joined dimension of 150,000 rows takes every tablet server to three times
--memory-limit at the same moment. DISTINCT ON with two keys and 600,000 groups takes them to more
than twice the limit.

journal/bug-pivot-join-exceeds-memory-limit.md has the cause.
"""

import re
import time
from pathlib import Path

from known_bugs.marks import assert_equal, timing_dependent_bug

MEMORY_LIMIT_MIB = 256
JOIN = "FROM shipments s JOIN customers c ON c.id = s.customer"
PIVOT_COLUMNS = ", ".join(
    f"sum(s.weight) FILTER (WHERE c.region = {region})" for region in range(24)
)
QUERY = f"SELECT {PIVOT_COLUMNS} {JOIN}"


def get_peak_resident_mib(pid):
    return int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) // 1024


@timing_dependent_bug
def test_pivot_join_exceeds_memory_limit(create_cluster):
    cluster = create_cluster(
        "--tserver-flag=--threads=4", masters=1, memory_limit=f"{MEMORY_LIMIT_MIB}MiB"
    )
    session = cluster.open_connection()
    session.execute("CREATE TABLE customers (id int PRIMARY KEY, region int)")
    session.execute("CREATE TABLE shipments (id int PRIMARY KEY, customer int, weight int)")
    session.execute("INSERT INTO customers SELECT n, n % 24 FROM generate_series(1, 150000) n")
    session.execute(
        "INSERT INTO shipments SELECT n, n % 150000, n % 100 FROM generate_series(1, 600000) n"
    )
    time.sleep(6)  # The planner's row counts are a few seconds old.
    session.execute("ANALYZE customers, shipments")
    session.execute(QUERY)
    peaks_mib = [
        get_peak_resident_mib(cluster.get_node(f"tserver-{index}")["pid"]) for index in range(3)
    ]
    assert_equal([], [f"{peak_mib} MiB" for peak_mib in peaks_mib if peak_mib > MEMORY_LIMIT_MIB])
