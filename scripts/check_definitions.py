"""Checks that no two files define a class or an enum of the same name with external linkage.

Such definitions violate the one-definition rule, and the linker silently picks one's functions.
The check relies on clang-format, which does not indent the members of a namespace.
"""

import re
import sys
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

REPOSITORY_DIRECTORY = Path(__file__).resolve().parent.parent
LINKED_DIRECTORIES = ("src", "tests", "python")
TOKEN_PATTERN = re.compile(
    r"^namespace ?(?P<namespace>[\w:]*) \{$"
    r"|^(?P<end>\}  // namespace)"
    r"|^(?:class|struct|union|enum(?: class)?) (?:\[\[\w+\]\] |alignas\(.*?\) )?"
    r"(?P<type>\w+(?:::\w+)*)(?: final)?\s+(?:: |\{)",
    re.MULTILINE,
)


def list_type_names(source: str) -> Iterator[str]:
    namespaces: list[str] = []
    for token in TOKEN_PATTERN.finditer(source):
        if token["namespace"] is not None:
            namespaces.append(token["namespace"])
        elif token["end"]:
            namespaces.pop()
        elif "" not in namespaces:
            yield "::".join([*namespaces, token["type"]])


def list_violations(root: Path) -> list[str]:
    paths_by_name = defaultdict(set)
    for directory in LINKED_DIRECTORIES:
        for path in (root / directory).rglob("*"):
            if path.suffix in (".cc", ".h"):
                for name in list_type_names(path.read_text()):
                    paths_by_name[name].add(str(path.relative_to(root)))
    return [
        f"{name} has several definitions: {', '.join(sorted(paths))}"
        for name, paths in sorted(paths_by_name.items())
        if len(paths) > 1
    ]


if __name__ == "__main__":
    sys.exit("\n".join(list_violations(REPOSITORY_DIRECTORY)) or 0)
