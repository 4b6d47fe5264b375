"""Records a history on a running cluster, or checks one. Run `python -m history` in tests/."""

import argparse
import random
import signal
import sys
import uuid
from collections import Counter
from pathlib import Path

from history.checker import find_violations, summarize_history
from history.record import load_history
from history.schema import DEFAULT_HISTORY_WINDOW_SECONDS

_MAX_PRINTED_VIOLATIONS_PER_CHECK = 5


def run_record(arguments: argparse.Namespace) -> int:
    # Checking needs neither psycopg nor the built package.
    from history.recorder import Recorder, RecorderOptions
    from history.session import Target

    table = f"history_{uuid.uuid4().hex[:8]}"
    recorder = Recorder(
        Target(arguments.masters, arguments.credentials, arguments.dsn, table),
        RecorderOptions(
            output_path=arguments.output,
            duration_seconds=arguments.duration,
            seed=arguments.seed,
            tablet_count=arguments.tablets,
            preloaded_row_count=arguments.preloaded_rows,
            delay_seconds=arguments.delay,
            outage_timeout_seconds=arguments.outage_timeout,
            history_window_seconds=arguments.history_window,
            changes_catalog=arguments.change_catalog,
            runs_transactions=arguments.transactions,
            runs_ddl_transactions=arguments.ddl_transactions,
            runs_dashboards=arguments.dashboards,
            probe_dsn=arguments.probe_dsn or arguments.dsn,
        ),
    )
    signal.signal(signal.SIGTERM, lambda *_: recorder.should_stop.set())
    recorder.record_history()
    return 0


def run_stress(arguments: argparse.Namespace) -> int:
    from history.stress import run_random_faults

    run_random_faults(arguments.dir, arguments.seed, arguments.duration)
    return check_file(arguments.dir / "history.jsonl")


def check_file(path: Path) -> int:
    history = load_history(path)
    print(summarize_history(history))
    counts: Counter[str] = Counter()
    for violation in find_violations(history):
        counts[violation.check.value] += 1
        if counts[violation.check.value] <= _MAX_PRINTED_VIOLATIONS_PER_CHECK:
            print(f"{violation.check}: {violation.message}")
    print(f"FAILED: {dict(counts)}" if counts else "PASSED")
    return 1 if counts else 0


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m history", description=__doc__)
    commands = parser.add_subparsers(required=True)

    record = commands.add_parser("record", help="create a table and record clients that use it")
    record.set_defaults(run_command=run_record)
    record.add_argument("--masters", required=True, help="host:port,...")
    record.add_argument("--credentials", default="", help="the admin credentials directory")
    record.add_argument("--dsn", help="the gateways; without it, no client uses SQL")
    record.add_argument("--duration", type=float, required=True, help="seconds, or until SIGTERM")
    record.add_argument("--output", type=Path, required=True, help="the JSON-lines file")
    record.add_argument("--seed", type=int, default=random.randrange(2**32))
    record.add_argument("--tablets", type=int, default=12)
    record.add_argument("--preloaded-rows", type=int, default=1536, help="32 KiB each")
    record.add_argument("--delay", type=float, default=0.01, help="seconds between operations")
    record.add_argument(
        "--outage-timeout", type=float, default=180, help="seconds, for setup and the final reads"
    )
    record.add_argument(
        "--history-window",
        type=int,
        default=DEFAULT_HISTORY_WINDOW_SECONDS,
        help="seconds; needs --dsn",
    )
    record.add_argument(
        "--change-catalog", action="store_true", help="also run DDL continuously; needs --dsn"
    )
    record.add_argument(
        "--transactions", action="store_true", help="also run transactions; needs --dsn"
    )
    record.add_argument(
        "--ddl-transactions",
        action="store_true",
        help="also run DDL in transactions, and probe every gateway",
    )
    record.add_argument(
        "--dashboards", action="store_true", help="also repeat aggregates and top-N; needs --dsn"
    )
    record.add_argument("--probe-dsn", help="the gateways to probe, by default those of --dsn")

    check = commands.add_parser("check", help="exit with 1 if a history violates a guarantee")
    check.set_defaults(run_command=lambda arguments: check_file(arguments.file))
    check.add_argument("file", type=Path)

    stress = commands.add_parser("stress", help="record and check a local cluster under faults")
    stress.set_defaults(run_command=run_stress)
    stress.add_argument("--dir", type=Path, required=True, help="a new directory for the cluster")
    stress.add_argument("--duration", type=float, required=True, help="seconds")
    stress.add_argument("--seed", type=int, required=True, help="selects the cluster and faults")
    return parser.parse_args()


if __name__ == "__main__":
    parsed_arguments = parse_arguments()
    sys.exit(parsed_arguments.run_command(parsed_arguments))
