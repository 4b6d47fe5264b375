"""Assertions on the memory use of processes."""

import re
from pathlib import Path


def assert_peak_resident_within(process_id: int, limit_mib: int) -> None:
    """Asserts nothing under a sanitizer, which multiplies the resident size."""
    if re.search(r"lib[at]san", Path(f"/proc/{process_id}/maps").read_text()):
        return
    status = Path(f"/proc/{process_id}/status").read_text()
    peak_mib = int(re.search(r"VmHWM:\s+(\d+) kB", status)[1]) / 1024
    print(f"process_id={process_id} peak_mib={peak_mib:.0f} limit_mib={limit_mib}")
    assert peak_mib < limit_mib, f"peak_mib={peak_mib:.0f} limit_mib={limit_mib}"


def assert_nodes_within(cluster, limit_mib: int, *names: str) -> None:
    """Checks the nodes `names`, or else tserver-0."""
    for name in names or ["tserver-0"]:
        assert_peak_resident_within(cluster.get_node(name)["pid"], limit_mib)
