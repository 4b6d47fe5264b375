"""Checks that each component of src includes only the components before it."""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

COMPONENT_ORDER = (
    "common io sim raft wal replication exec storage protocol server master client tablet tserver"
    " gateway interchange cli workload"
).split()
GATEWAY_ORDER = [f"gateway/{name}" for name in ("transaction", "sequence", "read", "write", "ddl")]
SOURCE_DIRECTORY = Path(__file__).resolve().parent.parent / "src"


def find_position(order: list[str], path: str) -> int | None:
    return next((index for index, name in enumerate(order) if path.startswith(f"{name}/")), None)


def list_violations(path: Path) -> Iterator[str]:
    name = str(path.relative_to(SOURCE_DIRECTORY))
    if find_position(COMPONENT_ORDER, name) is None:
        yield f"src/{name}: its component is missing from COMPONENT_ORDER"
    for header in re.findall(r'^#include "(.*)"', path.read_text(), re.MULTILINE):
        for order in (COMPONENT_ORDER, GATEWAY_ORDER):
            source, target = find_position(order, name), find_position(order, header)
            if source is not None and target is not None and target > source:
                yield f"src/{name}: {order[source]} must not include {header}"


if __name__ == "__main__":
    # A program's main file assembles components, so it may include any.
    violations = [
        violation
        for path in sorted(SOURCE_DIRECTORY.rglob("*"))
        if path.suffix in (".cc", ".h") and not path.name.endswith("_main.cc")
        for violation in list_violations(path)
    ]
    sys.exit("\n".join(violations) or 0)
