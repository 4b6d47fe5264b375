"""nyala.huge_code_pages replaces the gateway's code by anonymous copies."""

from pathlib import Path

HUGE_PAGE_BYTES = 2 << 20
HUGE_PAGE_MODES = Path("/sys/kernel/mm/transparent_hugepage/enabled")


def read_session_mappings(cluster):
    with cluster.open_connection() as session:
        return Path(f"/proc/{session.info.backend_pid}/maps").read_text()


def list_anonymous_code_ranges(mappings):
    lines = [line.split() for line in mappings.splitlines()]
    return [
        [int(address, 16) for address in fields[0].split("-")]
        for fields in lines
        if fields[1] == "r-xp" and len(fields) == 5
    ]


def test_moves_the_code_of_postgres_and_the_extension_unless_disabled(create_cluster):
    cluster = create_cluster(masters=1, tservers=1)
    mappings = read_session_mappings(cluster)
    is_supported = (
        HUGE_PAGE_MODES.exists()
        and "[never]" not in HUGE_PAGE_MODES.read_text()
        and not any(name in mappings for name in ("libasan", "libtsan"))
    )
    ranges = list_anonymous_code_ranges(mappings)
    assert len(ranges) == (2 if is_supported else 0)
    assert all(address % HUGE_PAGE_BYTES == 0 for bounds in ranges for address in bounds)

    (cluster.directory / "gateway-0" / "custom.conf").write_text("nyala.huge_code_pages = off\n")
    cluster.restart_nodes("gateway-0")
    assert list_anonymous_code_ranges(read_session_mappings(cluster)) == []
