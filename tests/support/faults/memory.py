"""Assertions on the memory use of nodes."""


def assert_nodes_within(cluster, limit_mib: int, *names: str) -> None:
    """Checks the peak resident size of the nodes `names`, or else of tserver-0."""
    peaks_mib = {
        name: cluster.read_peak_resident_bytes(name) >> 20 for name in names or ["tserver-0"]
    }
    print(f"peaks_mib={peaks_mib} limit_mib={limit_mib}")
    assert max(peaks_mib.values()) < limit_mib, peaks_mib
