"""Runs one scenario of docs/reference/benchmark.md and prints its criteria.

Flags that this script does not know go to `nyala bench`, and override the scenario's.
"""

import argparse
import json
import subprocess
import sys
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import scenario_criteria as criteria
from scenario_criteria import SCAN_START_SECONDS, Figure, Report

Flags = dict[str, object]
DISK_BYTES_PER_ROW = 71
HOT_ROW_UPDATES_PER_SECOND = 50_000
UPDATE_FRACTION = 0.95


@dataclass(frozen=True)
class Scenario:
    flags: Flags
    evaluators: Sequence[Callable[[Report], Iterator[Figure]]]
    # If set, a first run with these flags yields the report from which derive_flags adds more.
    calibration_flags: Flags | None = None
    derive_flags: Callable[[Report], Flags] = lambda _: {}


def make_dense_flags(scale: float) -> Flags:
    return {
        "profile": "dense",
        "tservers": max(3, round(6 * scale)),
        "tablets": round(48 * scale),
        "rows": round(30e6 * scale),
        "write-rate": round(250_000 * scale),
        "active-rows": round(2e6 * scale),
        "connections": round(100 * scale),
        "quiet-duration": 30,
        # The scenarios bound what writes add to the cost of reading a row.
        "no-scan-cache": True,
    }


def derive_slow_maintenance(report: Report) -> Flags:
    """Limits flushes and compactions to a tenth of the rate at which they wrote."""
    first, last = report["timeline"][0], report["timeline"][-1]
    written_bytes = sum(
        last["metrics"][name] - first["metrics"][name]
        for name in ("nyala_storage_flush_bytes_total", "nyala_storage_merge_bytes_total")
    )
    seconds = last["end_seconds"] - first["end_seconds"]
    rate = written_bytes / seconds / report["tablet_servers"]["count"]
    return {"traffic-tserver-flag": f"--maintenance-rate-limit={round(rate / 10)}"}


def make_small_memory_scenario(row_count: int) -> Scenario:
    """Has one size at every scale. Each of the three servers holds the whole table."""
    flags = {"rows": row_count, "memory-limit": row_count * DISK_BYTES_PER_ROW // 10}
    queries = {"query-rate": 2, "connections": 10, "checked-answers": 3}
    return Scenario(make_dense_flags(0.25) | flags | queries, [criteria.evaluate_small_memory])


def make_scenarios(scale: float) -> dict[str, Scenario]:
    scan_cost = [criteria.evaluate_scan_cost]
    backpressure = [*scan_cost, criteria.evaluate_backpressure]
    hot_write_rate = round(250_000 * scale + HOT_ROW_UPDATES_PER_SECOND / UPDATE_FRACTION)
    hot_fraction = HOT_ROW_UPDATES_PER_SECOND / UPDATE_FRACTION / hot_write_rate
    limited_memory: Flags = {"memory-limit": "1GiB", "drop-late-writes": True}
    long_scans: Flags = {
        "long-scans": 10,
        "long-scan-start": SCAN_START_SECONDS,
        "long-scan-duration": 300,
        "long-scan-rows": round(30e6 * scale),
    }
    return {
        "steady-state": Scenario(
            {"duration": 1800, "memory-limit": "4GiB"}, [*scan_cost, criteria.evaluate_steady_state]
        ),
        "few-active": Scenario({"active-rows": round(180_000 * scale)}, scan_cost),
        "many-active": Scenario({"active-rows": round(18e6 * scale)}, scan_cost),
        "scattered": Scenario({"scatter-active": True}, scan_cost),
        "hot-row": Scenario({"write-rate": hot_write_rate, "hot-row": hot_fraction}, scan_cost),
        "text-updates": Scenario({"text-updates": True}, scan_cost),
        "churn": Scenario({"churn": 0.1}, scan_cost),
        "slow-compaction": Scenario(
            limited_memory | {"duration": 300}, backpressure, {}, derive_slow_maintenance
        ),
        "write-overload": Scenario(
            limited_memory | {"duration": 90},
            backpressure,
            {"write-rate": 0},
            lambda report: {"write-rate": 3 * report["write_rows_per_second"]},
        ),
        "small-memory-40m": make_small_memory_scenario(40_000_000),
        "small-memory-100m": make_small_memory_scenario(100_000_000),
        "long-scans": Scenario(
            long_scans
            | {"duration": 780, "fault": "kill-each", "fault-start": SCAN_START_SECONDS + 240},
            [criteria.evaluate_long_scans],
        ),
        "abandoned-scans": Scenario(
            long_scans
            | {"duration": 660, "fault": "pause-scans", "fault-start": 300, "fault-duration": 340},
            [criteria.evaluate_abandoned_scans],
        ),
        "follower-reads": Scenario({"follower-reads": True}, [criteria.evaluate_safe_time]),
        "lagging-follower": Scenario(
            {"follower-reads": True, "duration": 120, "fault": "pause", "fault-start": 45},
            [criteria.evaluate_lagging_follower],
        ),
        "cpu-overload": Scenario(
            {"duration": 900, "connections": 100, "drop-late-queries": True}
            | {"fault": "overload", "fault-start": 60, "fault-duration": 600},
            [criteria.evaluate_cpu_overload],
        ),
    }


def run_benchmark(program: str, flags: Flags, extra_arguments: list[str]) -> Report:
    overridden_flags = {argument.partition("=")[0] for argument in extra_arguments}
    arguments = [
        f"--{name}" if value is True else f"--{name}={value}"
        for name, value in flags.items()
        if f"--{name}" not in overridden_flags
    ]
    command = [program, "bench", "--json", *arguments, *extra_arguments]
    print(*command, file=sys.stderr, flush=True)
    # A run that fails its checks exits with status 1, and still prints its report.
    result = subprocess.run(command, stdout=subprocess.PIPE, check=False)
    if not result.stdout:
        sys.exit(f"nyala bench printed no report: exit status {result.returncode}")
    report: Report = json.loads(result.stdout)
    return report


def run_scenario(scenario: Scenario, scale: float, run: Callable[[Flags], Report]) -> Report:
    flags = make_dense_flags(scale) | scenario.flags
    if scenario.calibration_flags is not None:
        flags |= scenario.derive_flags(run(flags | scenario.calibration_flags))
    return run(flags)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("scenario", choices=make_scenarios(1))
    parser.add_argument("--scale", type=float, default=1, help="1 needs 32 cores, 0.25 needs 8")
    parser.add_argument("--program", default="build/release/bin/nyala")
    parser.add_argument("--output", type=Path, help="saves the JSON report")
    parser.add_argument("--input", type=Path, help="evaluates a saved report instead of running")
    options, extra_arguments = parser.parse_known_args()
    scenario = make_scenarios(options.scale)[options.scenario]
    if options.input:
        report = json.loads(options.input.read_text())
    else:
        run = partial(run_benchmark, options.program, extra_arguments=extra_arguments)
        report = run_scenario(scenario, options.scale, run)
    if options.output:
        options.output.write_text(json.dumps(report))
    evaluators = [criteria.evaluate_answers, *scenario.evaluators]
    figures = [figure for evaluate in evaluators for figure in evaluate(report)]
    print(*(figure.format_line() for figure in figures), sep="\n")
    sys.exit(0 if all(figure.is_met() for figure in figures) else 1)


if __name__ == "__main__":
    main()
