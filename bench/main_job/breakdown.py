"""The tables of where the time goes, as Markdown.

The machines' clocks differ, so a server's part of a request is its own duration, from arrival to
response. The clocks only select the samples of a phase.
"""

import csv
import gzip
import json
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from pathlib import Path
from statistics import mean

from deployment import Deployment
from request_log import Request, is_sampled
from run_summary import (
    Run,
    format_latency,
    format_number,
    format_percentiles,
    format_table,
    get_percentile,
)

CPU_SHARES = {
    "user %": ("user", "nice"),
    "kernel %": ("system", "irq", "softirq"),
    "disk wait %": ("iowait",),
    "stolen %": ("steal",),
    "idle %": ("idle",),
}
# The label, the counter, and the factor for its rate.
RATES = (
    ("threads waiting for a core", "core_wait_seconds", 1),
    ("received MB/s", "received_bytes", 1e-6),
    ("sent MB/s", "sent_bytes", 1e-6),
    ("retransmitted segments/s", "retransmitted_segments", 1),
    ("disk writes MB/s", "disk_written_bytes", 1e-6),
    ("disk reads MB/s", "disk_read_bytes", 1e-6),
    ("elections won/s", "nyala_raft_elections_won_total", 1),
    ("reads/s", "nyala_scan_seconds_count", 1),
)
GAUGES = (
    ("leaders", "nyala_tablet_leaders", 1),
    ("slow", "nyala_slow_server", 1),
    ("stored GB", "nyala_disk_bytes", 1e-9),
)
MIN_PRINTED_VALUE = 0.005

Sample = dict[str, float]
# A server's name, and its part of a request.
Part = tuple[str, Request]


def get_rates(samples: Sequence[Sample]) -> Sample:
    """Returns the increase per second of each counter. One that falls has restarted."""
    increases: Sample = defaultdict(float)
    seconds: Sample = defaultdict(float)
    previous: dict[str, Sample] = {}
    for sample in samples:
        for name, value in sample.items():
            if name in previous and value >= previous[name][name]:
                increases[name] += value - previous[name][name]
                seconds[name] += sample["time"] - previous[name]["time"]
            previous[name] = sample
    return {name: increase / seconds[name] for name, increase in increases.items()}


def summarize_samples(samples: Sequence[Sample], includes_metrics: bool) -> Sample:
    rates = get_rates(samples)
    if not rates:
        return {}
    core_count = sum(rate for name, rate in rates.items() if name.startswith("cpu:"))
    figures = {
        label: 100 * sum(rates[f"cpu:{state}"] for state in states) / core_count
        for label, states in CPU_SHARES.items()
    }
    for name, rate in sorted(rates.items()):
        if name.startswith("thread:"):
            figures[f"cores of `{name.removeprefix('thread:')}`"] = rate
        elif includes_metrics and name.endswith(("_total", "_sum", "_count")):
            figures[f"`{name}`/s"] = rate
    figures |= {label: rates[name] * factor for label, name, factor in RATES if name in rates}
    for label, name, factor in GAUGES:
        if values := [sample[name] for sample in samples if name in sample]:
            figures[label] = values[-1] * factor
    return figures


def format_stages(parts: Sequence[Part]) -> str:
    names = [name for name in parts[0][1] if name not in ("time", "snapshot", "total")]
    means = {name: mean(part.get(name, 0) for _, part in parts) for name in ("total", *names)}
    stages = ", ".join(f"{format_number(means[name])} `{name}`" for name in names)
    return f"{format_number(means['total'])} ms: {stages}"


def describe_slowest(parts: Sequence[Part]) -> str:
    counts = Counter(server for server, _ in parts).most_common(4)
    shares = ", ".join(f"{server} {100 * count / len(parts):.0f}%" for server, count in counts)
    return f"{format_stages(parts)}. On {shares}"


def format_marks(values: Sequence[float], unit: str) -> str:
    half, most, last = map(format_number, values)
    return (
        f"{half}, {most} and {last} {unit}; a long tail of {format_number(values[2] - values[1])}"
    )


class Breakdown:
    def __init__(self, deployment: Deployment, directory: Path, includes_metrics: bool) -> None:
        self.deployment = deployment
        self.directory = directory
        self.includes_metrics = includes_metrics
        self.samples: dict[str, list[Sample]] = {
            # A sampler that was killed may have left half a line.
            name: [
                json.loads(line)
                for line in text.splitlines()
                if line.count("{") == 1 and line[-1] == "}"
            ]
            for name, text in self.read_files(".samples.gz")
        }
        self.requests = {name: json.loads(text) for name, text in self.read_files(".requests.gz")}

    def read_files(self, suffix: str) -> Iterator[tuple[str, str]]:
        for path in sorted(self.directory.rglob("*" + suffix)):
            data = gzip.decompress(path.read_bytes()) if path.suffix == ".gz" else path.read_bytes()
            yield path.name.removesuffix(suffix), data.decode()

    def format_machines(self, start_time: float, end_time: float) -> Iterator[str]:
        deployment = self.deployment
        groups = (deployment.servers, deployment.gateways, deployment.clients)
        figures = {
            name: summarize_samples(
                [sample for sample in samples if start_time <= sample["time"] <= end_time],
                self.includes_metrics,
            )
            for name, samples in self.samples.items()
        }
        rows = [["Median, 90% and greatest", "Servers", "Gateways", "Clients"]]
        for label in {label: None for machine in figures.values() for label in machine}:
            cells = []
            for group in groups:
                values = {
                    name: figures[name][label] for name in group if label in figures.get(name, {})
                }
                if max(values.values(), default=0) < MIN_PRINTED_VALUE:
                    cells.append("")
                    continue
                marks = (get_percentile(values.values(), percent) for percent in (50, 90, 100))
                greatest_name = max(values, key=values.__getitem__)
                cells.append(f"{'; '.join(map(format_number, marks))} ({greatest_name})")
            if any(cells) or label in CPU_SHARES:
                rows.append([label, *cells])
        yield from format_table(rows)

    def format_load(self, link_bytes_per_second: float | None) -> Iterator[str]:
        parts = {name: json.loads(text) for name, text in self.read_files(".load.json")}
        if not parts:
            return
        start_time = min(part["start_time"] for part in parts.values())
        seconds = {name: part["end_time"] - start_time for name, part in parts.items()}
        marks = [get_percentile(seconds.values(), percent) for percent in (50, 90, 100)]
        rows = [["", "Load"], ["Half, 90% and all loaders had finished", format_marks(marks, "s")]]
        rows.append(["The last were", ", ".join(sorted(seconds, key=seconds.__getitem__)[-4:])])
        sizes = [
            next(
                (
                    size
                    for sample in samples
                    if sample["time"] > start_time + marks[2]
                    and (size := sample.get("nyala_disk_bytes"))
                ),
                0,
            )
            for samples in self.samples.values()
        ]
        if link_bytes_per_second and (size := get_percentile(filter(None, sizes), 50)):
            limit = (
                f"{format_number(size / link_bytes_per_second)} s: {size / 1e9:.2g} GB per server"
            )
            rows.append(["Limit", f"{limit} at {link_bytes_per_second / 1e6:g} MB/s"])
        yield from ("## Load", "", *format_table(rows), "Up to the 90%:", "")
        yield from self.format_machines(start_time, start_time + marks[1])

    def list_parts(self, run: Run, kinds: Sequence[str]) -> list[Part]:
        """Returns the logged requests of `run`, fastest first."""
        parts = [
            (server, request)
            for server, requests_by_kind in self.requests.items()
            for kind in kinds
            for request in requests_by_kind.get(kind, {}).get("requests", [])
            if run.contains_time(request["time"])
        ]
        return sorted(parts, key=lambda part: part[1]["total"])

    def describe_writes(self, run: Run) -> list[str]:
        parts = self.list_parts(run, ["write"])
        if not parts:
            return ["Not logged"] * 3
        # The slowest of N parts is typically at this percentile of all.
        last_percent = 100 * 0.5 ** (1 / len(self.deployment.servers))
        totals = [request["total"] for _, request in parts]
        marks = [get_percentile(totals, percent) for percent in (50, 90, max(90, last_percent))]
        return [
            format_marks(marks, "ms"),
            format_stages(parts[: len(parts) * 9 // 10 + 1]),
            "The slowest 1% of the parts: " + describe_slowest(parts[len(parts) * 99 // 100 :]),
        ]

    def describe_queries(self, run: Run, operation: str) -> list[str]:
        """A query's parts are the reads at its snapshot, including those of other queries."""
        kinds = {kind for requests in self.requests.values() for kind in requests} - {"write"}
        stride = max(
            (
                requests[kind]["stride"]
                for requests in self.requests.values()
                for kind in kinds & set(requests)
            ),
            default=1,
        )
        parts_by_snapshot = defaultdict(list)
        for part in self.list_parts(run, sorted(kinds)):
            parts_by_snapshot[part[1].get("snapshot")].append(part)
        with gzip.open(run.latency_path, "rt") as latency_file:
            samples = sorted(
                (float(row["latency_ms"]), int(row["snapshot"]))
                for row in csv.DictReader(latency_file)
                if row["operation"] == operation and is_sampled(int(row["snapshot"]), stride)
            )
        queries = [parts for _, snapshot in samples if (parts := parts_by_snapshot[snapshot])]
        if not queries:
            return ["Not logged"] * 3
        slowest = queries[len(queries) * 99 // 100 :]

        def format_fan_out(subset: Sequence[Sequence[Part]]) -> str:
            totals = [[request["total"] for _, request in parts] for parts in subset]
            marks = [
                get_percentile((get_percentile(times, percent) for times in totals), 50)
                for percent in (50, 90, 100)
            ]
            return format_marks(marks, "ms")

        return [
            f"{format_fan_out(queries)}. In the slowest 1%: {format_fan_out(slowest)}. "
            f"{len(queries)} of {len(samples)} queries had reads, "
            f"{mean(map(len, queries)):.0f} each",
            format_stages(
                [part for parts in queries for part in parts[: len(parts) * 9 // 10 or 1]]
            ),
            f"{describe_slowest([parts[-1] for parts in queries])}. "
            f"In the slowest 1%: {describe_slowest([parts[-1] for parts in slowest])}",
        ]

    def format_run(self, run: Run, operation: str) -> Iterator[str]:
        yield from (f"## {run.name}", "", *run.format_summary())
        report = run.report
        labels = ["Time, p50/p99 ms"]
        writes = [format_latency(report["acknowledgements"])]
        queries = [format_latency(report["queries"][operation])]
        for label, index in (("every server must answer", 2), ("a tenth need not", 1)):
            labels.append(f"Limit, if {label}")
            for column, round_trip_count in ((writes, 2), (queries, 1)):
                limits = [round_trip_count * times[0] + times[index] for times in run.echo_rounds]
                column.append(format_percentiles(limits))
        labels.append("How the limit was counted")
        writes.append("The query's, and the echo's half for replication")
        queries.append("The echo's half for the timestamp, and then its last or its 90%")
        labels += [
            "Half, 90% and all servers had finished",
            "Up to the 90%",
            "Why the last were last",
        ]
        writes += self.describe_writes(run)
        queries += self.describe_queries(run, operation)
        yield from format_table(
            [["", "Write batch", f"`{operation}`"], *zip(labels, writes, queries, strict=True)]
        )
        yield from self.format_machines(run.start_time, run.end_time)

    def format_report(self, operation: str, link_bytes_per_second: float | None) -> str:
        lines = list(self.format_load(link_bytes_per_second))
        runs = map(Run, self.directory.rglob("*.run.json"))
        for run in sorted(runs, key=lambda run: run.start_time):
            lines += self.format_run(run, operation)
        return "\n".join(lines)
