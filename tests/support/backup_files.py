"""Reads the points of a local backup."""

import json
import re
from pathlib import Path

from cluster_control import run_nyala

MANIFEST_HEADER_BYTES = 16


def read_last_manifest(directory: Path) -> dict:
    path = max(directory.glob("point-*/MANIFEST"), default=directory / "MANIFEST")
    return json.loads(path.read_bytes()[MANIFEST_HEADER_BYTES:])


def parse_point(output: str) -> dict:
    """Returns the fields of the last line that `nyala backup` has printed."""
    pattern = (
        r"with (?P<row_count>\d+) rows at snapshot (?P<snapshot>\d+) \((?P<time>.*)\): "
        r"(?P<added_bytes>\d+) bytes, (?P<base_count>\d+) tables in full"
    )
    fields = re.search(pattern, output.splitlines()[-1]).groupdict()
    return {name: value if name == "time" else int(value) for name, value in fields.items()}


def list_snapshots(location: Path | str) -> list[int]:
    lines = run_nyala("backup", location, "--list").stdout.splitlines()[1:]
    return [int(line.split()[2]) for line in lines]
