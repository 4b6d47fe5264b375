"""The latencies of one run, from the report of `nyala bench` and the echo beside it."""

import json
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import Any

# Three times in ms: when half, 90% and all of the servers had answered.
EchoRound = list[float]


def get_percentile(values: Iterable[float], percent: float) -> float:
    ordered = sorted(values)
    return ordered[min(len(ordered) - 1, int(len(ordered) * percent / 100))] if ordered else 0


def format_number(value: float) -> str:
    return f"{value:,.0f}" if abs(value) >= 10 else f"{value:.2g}"


def format_percentiles(values: Sequence[float]) -> str:
    return "/".join(format_number(get_percentile(values, percent)) for percent in (50, 99))


def format_latency(figures: dict[str, float]) -> str:
    return f"{format_number(figures['p50_ms'])}/{format_number(figures['p99_ms'])}"


def format_table(rows: Sequence[Sequence[str]]) -> Iterator[str]:
    for row in (rows[0], ["---"] * len(rows[0]), *rows[1:]):
        yield f"| {' | '.join(row)} |"
    yield ""


class Run:
    def __init__(self, report_path: Path) -> None:
        self.name = report_path.name.removesuffix(".run.json")
        self.latency_path = report_path.with_name(f"{self.name}.latencies.gz")
        self.report: dict[str, Any] = json.loads(report_path.read_text())
        self.start_time: float = self.report["start_unix_seconds"]
        self.end_time: float = self.start_time + self.report["duration_seconds"]
        lines = report_path.with_name(f"{self.name}.echo").read_text().splitlines()
        rows = ([float(field) for field in line.split()] for line in lines)
        answer_times = (
            [time for time in row[1:] if time >= 0] for row in rows if self.contains_time(row[0])
        )
        # When half, 90% and all of the servers had answered.
        self.echo_rounds = [
            [get_percentile(times, percent) for percent in (50, 90, 100)]
            for times in answer_times
            if times
        ]

    def contains_time(self, unix_time: float) -> bool:
        return self.start_time <= unix_time <= self.end_time

    def format_summary(self) -> Iterator[str]:
        report = self.report
        checks = {name: count for name, count in report["checks"].items() if count}
        yield (
            f"{report['duration_seconds']:.0f} s from Unix time {self.start_time:.0f}: "
            f"{report['write_rows_per_second']:,} rows/s and "
            f"{report['completed_queries_per_second']:,.0f} completed queries/s. "
            f"{'Passed' if report['passed'] else 'FAILED'}: {checks} {report['errors'] or ''}"
        )
        yield ""
        operations = {"write batch": report["acknowledgements"], **report["queries"]}
        operations["rejection"] = report["rejections"]
        rows = [["Request", "Count", "p50/p99 ms", "Slowest"]]
        rows += [
            [name, f"{figures['count']:,}", format_latency(figures), f"{figures['max_ms']:,.0f}"]
            for name, figures in operations.items()
            if figures["count"]
        ]
        for index, name in enumerate(("half", "90%", "all")):
            times = [echo_round[index] for echo_round in self.echo_rounds]
            figures = [format_percentiles(times), f"{max(times, default=0):,.0f}"]
            rows.append([f"echo of {name}", f"{len(times):,}", *figures])
        yield from format_table(rows)
        for key in ("acknowledgements", "status_board", "all_queries"):
            latencies = "; ".join(format_latency(interval[key]) for interval in report["timeline"])
            yield f"- `{key}` per {report['timeline'][0]['end_seconds']:g} s: {latencies}"
        if "neighbors" in report:
            yield f"- Neighbors: {json.dumps(report['neighbors'])}"
        yield ""
