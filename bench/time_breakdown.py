"""Runs the main job on a new local cluster, and prints where its time goes as JSON.

Usage: python bench/time_breakdown.py [--rows N] [--tservers N] [--tablets N] [--duration S]

It needs root and Linux's `perf`. The tablet servers log the stages of every request, which costs
CPU time. The log's timestamps have a resolution of 1 ms.
"""

import argparse
import csv
import json
import re
import signal
import subprocess
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field
from datetime import datetime
from pathlib import Path
from typing import Any

import numpy as np
from interface_rates import BUILD_DIRECTORY, run_cluster, run_program

CLUSTER_FLAGS = [
    "--memory-limit=1536MiB",
    "--tserver-flag=--log-level=debug",
    "--tserver-flag=--slow-request-ms=0",
]
REQUEST_PATTERN = re.compile(r"(\S+ \S+) info slow (read|write): (.*)")
SNAPSHOT_PATTERN = re.compile(r"debug read: snapshot=(\d+)")
# The first pattern that matches a sample's kernel stack gives its category.
STACK_CATEGORIES = {
    "network": r"tcp_|sock_|net_rx",
    "files": r"ext4_|blk_|jbd2|filemap_",
    "idle": r"do_idle",
    "scheduling": r"futex|epoll|schedule|eventfd",
    "other_kernel": r"ffff",
}

type Report = dict[str, Any]


@dataclass
class Request:
    """One tablet server's part of a query or a write batch."""

    server_name: str
    end_seconds: float
    fields: dict[str, float]
    snapshot: int = 0


@dataclass
class Phase:
    start_seconds: float = field(default_factory=time.time)
    end_seconds: float = 0
    report: Report = field(default_factory=dict)


def get_percentiles(values: Sequence[float], *percents: int) -> list[float]:
    return [round(float(value), 2) for value in np.percentile(values, percents)]


def read_scheduler_seconds(process_id: int) -> Any:
    """Returns how long the process's threads have run, and have waited for a core."""
    paths = Path(f"/proc/{process_id}/task").glob("*/schedstat")
    return sum(np.array(path.read_text().split()[:2], float) for path in paths) / 1e9


def read_written_bytes(process_id: int) -> int:
    lines = Path(f"/proc/{process_id}/io").read_text().splitlines()
    return int(dict(line.split(": ") for line in lines)["write_bytes"])


def summarize_samples(profile_path: Path, server_ids: set[int]) -> Report:
    """Returns the percentage of all cores' samples in each category."""
    counts: Counter[str] = Counter()
    samples = run_program("perf", "script", "-i", profile_path, "-F", "pid,ip,sym")
    for sample in samples.strip().split("\n\n"):
        process_id = int(sample.split()[0])
        owner = "tservers" if process_id in server_ids else "others"
        matches = (name for name, regex in STACK_CATEGORIES.items() if re.search(regex, sample))
        counts[f"{owner}.{next(matches, 'user')}"] += 1
    return {name: round(100 * count / counts.total(), 1) for name, count in counts.most_common()}


@contextmanager
def measure_phase(directory: Path, servers: list[Report]) -> Iterator[Phase]:
    process_ids = [server["pid"] for server in servers]
    profile_path = directory / "perf.data"
    profiler = subprocess.Popen(
        ["perf", "record", "-ag", "--kernel-callchains", "-e", "cpu-clock", "-F", "49"]
        + ["--no-buildid", "-o", str(profile_path)]
    )
    first_seconds = np.array([read_scheduler_seconds(process_id) for process_id in process_ids])
    first_bytes = sum(map(read_written_bytes, process_ids))
    phase = Phase()
    try:
        yield phase
        phase.end_seconds = time.time()
        last_seconds = np.array([read_scheduler_seconds(process_id) for process_id in process_ids])
        written_bytes = sum(map(read_written_bytes, process_ids)) - first_bytes
    finally:
        profiler.send_signal(signal.SIGINT)
        profiler.wait()
    seconds = phase.end_seconds - phase.start_seconds
    running_threads, queued_threads = ((last_seconds - first_seconds) / seconds).T
    phase.report = {
        "seconds": round(seconds, 1),
        "tserver_cores": round(running_threads.sum(), 1),
        "tserver_cores_min_median_max": get_percentiles(running_threads, 0, 50, 100),
        "tserver_threads_waiting_for_core": round(queued_threads.sum(), 1),
        "written_megabytes_per_second": round(written_bytes / seconds / 1e6),
        "cpu_percent": summarize_samples(profile_path, set(process_ids)),
    }


def read_requests(servers: list[Report], kind: str, phase: Phase) -> list[Request]:
    requests = []
    for server in servers:
        request = None
        for line in Path(server["log_path"]).read_text().splitlines():
            if (match := REQUEST_PATTERN.match(line)) and match[2] == kind:
                pairs = (pair.split("=") for pair in match[3].split())
                end_seconds = datetime.fromisoformat(match[1]).timestamp()
                request = Request(server["name"], end_seconds, {k: float(v) for k, v in pairs})
                if phase.start_seconds <= end_seconds <= phase.end_seconds:
                    requests.append(request)
            elif request and (match := SNAPSHOT_PATTERN.search(line)):
                request.snapshot = int(match[1])
    return requests


def get_mean_fields(requests: list[Request]) -> Report:
    names = requests[0].fields
    return {name: round(np.mean([item.fields[name] for item in requests]), 2) for name in names}


def summarize_stages(requests: list[Request]) -> Report:
    requests = sorted(requests, key=lambda request: request.fields["total_ms"])
    totals = [request.fields["total_ms"] for request in requests]
    slowest = requests[len(requests) * 99 // 100 :]
    return {
        "count": len(requests),
        "total_ms_p50_p90_p99": get_percentiles(totals, 50, 90, 99),
        "fastest_90_percent": get_mean_fields(requests[: len(requests) * 9 // 10]),
        "slowest_percent": get_mean_fields(slowest),
        "slowest_percent_servers": Counter(item.server_name for item in slowest).most_common(3),
    }


def summarize_fan_out(queries: list[dict[str, str]], reads: list[Request]) -> Report:
    """Returns when half, 90% and all of the servers had answered, in ms after a query was due."""
    reads_by_snapshot = defaultdict(list)
    for read in sorted(reads, key=lambda read: read.end_seconds):
        reads_by_snapshot[read.snapshot].append(read)
    times, early_reads, last_reads = [], [], []
    for query in sorted(queries, key=lambda query: float(query["latency_ms"])):
        if parts := reads_by_snapshot[int(query["snapshot"])]:
            ends = [1e3 * (part.end_seconds - float(query["due_unix_seconds"])) for part in parts]
            times.append([*get_percentiles(ends, 50, 90, 100), float(query["latency_ms"])])
            early_reads += parts[: max(1, len(parts) * 9 // 10)]
            last_reads.append(parts[-1])
    slowest_index = len(times) * 99 // 100
    return {
        "count": len(times),
        "median_half_90_last_answer_ms": np.median(times, axis=0).round(1).tolist(),
        "slowest_half_90_last_answer_ms": np.mean(times[slowest_index:], axis=0).round(1).tolist(),
        "first_90_percent": get_mean_fields(early_reads),
        "last": get_mean_fields(last_reads),
        "last_of_slowest": get_mean_fields(last_reads[slowest_index:]),
        "last_servers": Counter(read.server_name for read in last_reads).most_common(3),
    }


def measure_load(directory: Path, servers: list[Report], command: list[str]) -> Report:
    run_program(*command, "--phase=create")
    with measure_phase(directory, servers) as phase:
        run_program(*command, "--phase=load")
    writes = read_requests(servers, "write", phase)
    ends = {write.server_name: write.end_seconds - phase.start_seconds for write in writes}
    return phase.report | {
        "half_90_last_seconds": get_percentiles(list(ends.values()), 50, 90, 100),
        "writes": summarize_stages(writes),
    }


def measure_traffic(directory: Path, servers: list[Report], command: list[str]) -> Report:
    latency_path = directory / "latencies.csv"
    flags = ["--phase=run", "--checked-answers=1", "--no-table-check", "--quiet-duration=5"]
    with subprocess.Popen(
        [*command, *flags, f"--latency-file={latency_path}"],
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
    ) as benchmark:
        assert benchmark.stdout and benchmark.stderr
        next(line for line in benchmark.stderr if line.startswith("0 of "))
        with measure_phase(directory, servers) as phase:
            next(line for line in benchmark.stderr if line.startswith("checking the answers"))
        result = json.load(benchmark.stdout)
    with latency_path.open() as latency_file:
        samples = list(csv.DictReader(latency_file))
    snapshot_counts = Counter(sample["snapshot"] for sample in samples)
    reads = read_requests(servers, "read", phase)
    queries = defaultdict(list)
    for sample in samples:
        # A read is attributed to a query by its snapshot.
        if snapshot_counts[sample["snapshot"]] == 1:
            queries[sample["operation"]].append(sample)
    return phase.report | {
        "benchmark": {name: value for name, value in result.items() if name != "timeline"},
        "writes": summarize_stages(read_requests(servers, "write", phase)),
        "status_board": summarize_fan_out(queries["status_board"], reads),
        "top_customers": summarize_fan_out(queries["top_customers"], reads),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=50_000_000)
    parser.add_argument("--tservers", type=int, default=60)
    parser.add_argument("--tablets", type=int, default=3000)
    parser.add_argument("--duration", type=int, default=60)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        command = [str(BUILD_DIRECTORY / "bin/nyala"), "bench", f"--dir={directory / 'cluster'}"]
        command += ["--json", "--profile=wide", "--query-rate=20", f"--rows={options.rows}"]
        command += [f"--tablets={options.tablets}", f"--duration={options.duration}"]
        with run_cluster(directory / "cluster", options.tservers, *CLUSTER_FLAGS) as status:
            servers = [node for node in status["nodes"] if node["role"] == "tserver"]
            report = {"load": measure_load(directory, servers, command)}
            report["traffic"] = measure_traffic(directory, servers, command)
    print(json.dumps(report))


if __name__ == "__main__":
    main()
