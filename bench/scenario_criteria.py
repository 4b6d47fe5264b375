"""The pass criteria of the sustained-load scenarios, computed from a report of `nyala bench`."""

import math
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import takewhile
from statistics import mean, median
from typing import Any

Report = dict[str, Any]
MEBIBYTE = 2**20
REPLICA_COUNT = 3
ACTIVE_ROW_FRACTION = 2 / 30
# One version of each of the 11 columns that updates set.
UPDATED_BYTES_PER_ROW = 11 * 8
SCAN_START_SECONDS = 180


@dataclass(frozen=True)
class Figure:
    name: str
    value: float
    minimum: float = -math.inf
    maximum: float = math.inf

    def is_met(self) -> bool:
        return self.minimum <= self.value <= self.maximum

    def format_line(self) -> str:
        line = f"{self.name:<72}{self.value:>12,.2f}"
        if math.isinf(self.minimum) and math.isinf(self.maximum):
            return line
        bound = f">= {self.minimum:g}" if math.isinf(self.maximum) else f"<= {self.maximum:g}"
        return f"{line}  {bound:<10} {'met' if self.is_met() else 'MISSED'}"


def get_series(
    report: Report, section: str, key: str, start: float = 0, end: float = math.inf
) -> list[float]:
    """Returns one value per 10 s interval that ends after `start` and by `end`, in seconds."""
    return [
        interval[section][key]
        for interval in report["timeline"]
        if start < round(interval["end_seconds"]) <= end
    ]


def evaluate_answers(report: Report) -> Iterator[Figure]:
    checks = report["checks"]
    yield Figure("answers recomputed", checks["checked_answers"], minimum=1)
    yield Figure("rows compared", checks["compared_rows"])
    error_keys = ("wrong_answers", "stale_snapshots", "wrong_write_outcomes", "wrong_rows")
    yield Figure("wrong answers, outcomes and rows", sum(checks[k] for k in error_keys), maximum=0)
    yield Figure("failed queries", checks["failed_queries"], maximum=0)
    yield Figure("rows written per second", report["write_rows_per_second"])
    yield Figure("acknowledgement p99, ms", report["acknowledgements"]["p99_ms"])
    for key in ("p50_ms", "p99_ms"):
        yield Figure(f"status_board {key[:3]}, ms", report["queries"]["status_board"][key])


def evaluate_scan_cost(report: Report) -> Iterator[Figure]:
    busy, quiet = report["tablet_servers"], report["quiet_tablet_servers"]
    yield Figure("scan CPU per row, ns", busy["scan_ns_per_row"])
    ratio = busy["scan_ns_per_row"] / quiet["scan_ns_per_row"]
    yield Figure("scan CPU per row, over quiet", ratio, maximum=1.5)
    busy_ms, quiet_ms = (report[k]["status_board"]["p50_ms"] for k in ("queries", "quiet_queries"))
    yield Figure("status_board p50, over quiet", busy_ms / quiet_ms, maximum=1.5)
    yield Figure("write amplification of the log", busy["log_write_amplification"])
    yield Figure("write amplification of the files", busy["file_write_amplification"])


def evaluate_steady_state(report: Report) -> Iterator[Figure]:
    """The sixths of the run are its five-minute periods."""
    sixth = report["duration_seconds"] / 6

    def compute_growth(section: str, key: str, earlier_index: int) -> float:
        earlier, last = (
            mean(get_series(report, section, key, index * sixth, (index + 1) * sixth))
            for index in (earlier_index, 5)
        )
        return last / earlier

    growth = compute_growth("tablet_servers", "scan_ns_per_row", 1)
    yield Figure("scan CPU per row, last sixth over second", growth, maximum=1.1)
    growth = compute_growth("tablet_servers", "resident_bytes", 4)
    yield Figure("resident memory, last sixth over fifth", growth, maximum=1.1)
    for name in ("data_files", "wal_bytes", "history_bytes"):
        growth = compute_growth("metrics", f"nyala_{name}", 4)
        yield Figure(f"{name}, last sixth over fifth", growth, maximum=1.1)
    tails = get_series(report, "acknowledgements", "p99_ms")
    ratio = max(tails) / median(tails)
    yield Figure("acknowledgement p99, worst 10 s over the median 10 s", ratio, maximum=3)


def evaluate_memory(report: Report, maximum_ratio: float) -> Iterator[Figure]:
    servers, metrics = report["tablet_servers"], report["timeline"][-1]["metrics"]
    limit_bytes = metrics["nyala_memory_limit_bytes"] / servers["count"]
    yield Figure("memory limit, MiB", limit_bytes / MEBIBYTE)
    ratio = servers["peak_server_resident_bytes"] / limit_bytes
    yield Figure("peak resident memory, over the limit", ratio, maximum=maximum_ratio)


def evaluate_backpressure(report: Report) -> Iterator[Figure]:
    yield from evaluate_memory(report, 1)
    metrics = report["timeline"][-1]["metrics"]
    yield Figure("write requests delayed", metrics["nyala_throttled_writes_total"])
    yield Figure("write requests rejected", metrics["nyala_rejected_writes_total"])
    yield Figure("elections", report["tablet_servers"]["elections_won"])


def evaluate_small_memory(report: Report) -> Iterator[Figure]:
    yield from evaluate_memory(report, 1)
    metrics, million_rows = report["timeline"][0]["metrics"], report["rows"] / 1e6
    ratio = metrics["nyala_disk_bytes"] / metrics["nyala_memory_limit_bytes"]
    yield Figure("data files, over the limit", ratio)
    yield Figure("load, s per million rows", 1e6 / report["load_rows_per_second"])
    milliseconds = report["queries"]["all_time"]["p50_ms"]
    yield Figure("all_time p50, ms per million rows", milliseconds / million_rows)
    mebibytes = report["tablet_servers"]["peak_server_resident_bytes"] / MEBIBYTE
    yield Figure("peak resident memory, MiB per million rows", mebibytes / million_rows)


def evaluate_history(report: Report, end: float) -> Iterator[Figure]:
    """No snapshot should be leased in the two minutes up to `end`."""
    window_bytes = max(get_series(report, "metrics", "nyala_history_bytes", end=SCAN_START_SECONDS))
    yield Figure("peak history before the scans, MiB", window_bytes / MEBIBYTE)
    peak_bytes = max(get_series(report, "metrics", "nyala_history_bytes"))
    active_row_count = report["rows"] * ACTIVE_ROW_FRACTION
    lease_bytes = report["checks"]["long_scans"] * active_row_count * UPDATED_BYTES_PER_ROW
    bound = round(1 + REPLICA_COUNT * lease_bytes / window_bytes, 2)
    yield Figure("peak history, over that", peak_bytes / window_bytes, maximum=bound)
    final_bytes = max(get_series(report, "metrics", "nyala_history_bytes", end - 120, end))
    yield Figure("peak history after the scans, over that", final_bytes / window_bytes, maximum=1.1)
    lease_count = max(get_series(report, "metrics", "nyala_snapshot_leases", end - 120, end))
    yield Figure("leases after the scans", lease_count, maximum=0)


def evaluate_long_scans(report: Report) -> Iterator[Figure]:
    yield Figure("long scans", report["checks"]["long_scans"], minimum=10)
    scans = report["long_scans"]
    yield Figure("query p99 before the scans, ms", scans["query_p99_before_ms"])
    ratio = scans["query_p99_during_ms"] / scans["query_p99_before_ms"]
    yield Figure("query p99 during the scans, over that", ratio, maximum=1.25)
    yield from evaluate_history(report, report["duration_seconds"])


def evaluate_abandoned_scans(report: Report) -> Iterator[Figure]:
    checks = report["checks"]
    yield Figure("scans that gave SNAPSHOT_TOO_OLD", checks["expired_long_scans"], minimum=10)
    yield from evaluate_history(report, report["fault"]["end_seconds"])


def evaluate_safe_time(report: Report) -> Iterator[Figure]:
    for name, key in (("idle", "quiet_tablet_servers"), ("busy", "tablet_servers")):
        servers = report[key]
        yield Figure(f"safe-time wait p50, {name} tablets, ms", servers["safe_time_wait_p50_ms"])
        milliseconds = servers["safe_time_wait_p99_ms"]
        yield Figure(f"safe-time wait p99, {name} tablets, ms", milliseconds, maximum=5)


def evaluate_lagging_follower(report: Report) -> Iterator[Figure]:
    fault = report["fault"]
    before = get_series(report, "all_queries", "max_ms", end=fault["start_seconds"])
    yield Figure("slowest query before the pause, ms", max(before))
    after = get_series(report, "all_queries", "max_ms", start=fault["end_seconds"])
    yield Figure("slowest query while the follower catches up, ms", max(after), maximum=250)


def evaluate_cpu_overload(report: Report) -> Iterator[Figure]:
    fault = report["fault"]
    yield Figure("elections", report["tablet_servers"]["elections_won"], maximum=report["tablets"])
    yield Figure("slowest write batch, ms", report["acknowledgements"]["max_ms"])
    yield Figure("slowest query, ms", report["queries"]["all"]["max_ms"])
    normal_ms = median(get_series(report, "all_queries", "p50_ms", end=fault["start_seconds"]))
    medians = get_series(report, "all_queries", "p50_ms", start=fault["end_seconds"])
    seconds = 10 * len(list(takewhile(lambda median_ms: median_ms > 2 * normal_ms, medians)))
    yield Figure("seconds until query p50 is within twice the normal", seconds, maximum=30)
