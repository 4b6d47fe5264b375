"""Checks that each component of src includes only the components before it."""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

COMPONENT_ORDER = (
    "common io sim raft wal replication exec storage protocol server master client tablet tserver"
    " gateway interchange ingest cli workload"
).split()
SOURCE_DIRECTORY = Path(__file__).resolve().parent.parent / "src"


def list_violations(path: Path) -> Iterator[str]:
    relative_path = path.relative_to(SOURCE_DIRECTORY)
    component = relative_path.parts[0]
    if component not in COMPONENT_ORDER:
        yield f"src/{relative_path}: component {component} is missing from COMPONENT_ORDER"
        return
    later_components = COMPONENT_ORDER[COMPONENT_ORDER.index(component) + 1 :]
    for header in re.findall(r'^(?:#include|import) "(.*)"', path.read_text(), re.MULTILINE):
        if header.split("/")[0] in later_components:
            yield f"src/{relative_path}: component {component} must not include {header}"


if __name__ == "__main__":
    # A program's main file assembles components, so it may include any.
    violations = [
        violation
        for path in sorted(SOURCE_DIRECTORY.rglob("*"))
        if path.suffix in (".cc", ".h", ".proto") and not path.name.endswith("_main.cc")
        for violation in list_violations(path)
    ]
    sys.exit("\n".join(violations) or 0)
