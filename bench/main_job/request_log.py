"""Reads the stages of each request from the log of a tablet server with REQUEST_LOG_FLAGS."""

import re
import zlib
from collections import defaultdict
from collections.abc import Iterable
from datetime import datetime
from typing import Any

MAX_REQUEST_COUNT = 10_000
REQUEST_PATTERN = re.compile(r"(\S+ \S+) info slow (\w+): (.*)")
STAGE_PATTERN = re.compile(r"(\w+)_ms=(\S+)")
SNAPSHOT_PATTERN = re.compile(r"debug \w+: snapshot=(\d+)")

# Its end as `time`, each stage in ms, and for a read its `snapshot`.
Request = dict[str, float]


def is_sampled(key: float, stride: int) -> bool:
    """Every server keeps the reads of the same snapshots, and a greater stride keeps a subset."""
    return zlib.crc32(str(key).encode()) % stride == 0


def extract_requests(lines: Iterable[str], since_time: float) -> dict[str, Any]:
    """Returns, by kind of request, about one in `stride` of the `requests`."""
    requests_by_kind: dict[str, list[Request]] = defaultdict(list)
    request: Request = {}
    for line in lines:
        if match := REQUEST_PATTERN.match(line):
            request = {name: float(value) for name, value in STAGE_PATTERN.findall(match[3])}
            request["time"] = datetime.fromisoformat(match[1]).timestamp()
            if request["time"] >= since_time:
                requests_by_kind[match[2]].append(request)
        elif match := SNAPSHOT_PATTERN.search(line):
            request.setdefault("snapshot", int(match[1]))
    result = {}
    for kind, requests in requests_by_kind.items():
        stride = 1 << ((len(requests) - 1) // MAX_REQUEST_COUNT).bit_length()
        kept = [item for item in requests if is_sampled(item.get("snapshot", item["time"]), stride)]
        result[kind] = {"stride": stride, "requests": kept}
    return result
