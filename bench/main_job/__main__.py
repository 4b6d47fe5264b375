"""Runs the main job on one machine or on many, and prints where its time goes.

Each command acts only on the machine that runs it. docs/reference/main-job.md has the sequence.
It needs Python 3.11, and no other package. Flags after `--` go to the program that a command runs.
"""

import argparse
import subprocess
import sys
import tempfile
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import phases
from breakdown import Breakdown
from deployment import Deployment, UsageError, create_bundle, load_deployment
from machine import REQUEST_LOG_FLAGS, Machine
from run_summary import Run

BUILD_DIRECTORY = Path(__file__).resolve().parents[2] / "build/release"
READY_TIMEOUT_SECONDS = 180

Options = argparse.Namespace


def prepare_bundle(options: Options) -> None:
    roles = [options.servers, options.masters, options.gateways, options.clients]
    hosts = {text.partition("=")[0]: text.rpartition("=")[2] for texts in roles for text in texts}
    names = [[text.partition("=")[0] for text in texts] for texts in roles]
    packages = {text.partition("=")[0]: text.rpartition("=")[2] for text in options.packages}
    table_flags = [f"--rows={options.rows}", f"--tablets={options.tablets}"]
    # The share of the rows that is active in production.
    table_flags.append(f"--active-rows={max(1, options.rows * 6 // 1000)}")
    deployment = Deployment(
        hosts=hosts,
        servers=names[0],
        masters=names[1],
        gateways=names[2],
        clients=names[3],
        rack_count=options.racks,
        base_port=options.base_port,
        data_directory=str(options.data_directory.absolute()),
        memory_limit=options.memory_limit,
        table_flags=table_flags,
        packages=list(packages),
    )
    create_bundle(options.bundle, deployment, list(map(Path, packages.values())), options.build)


def start_machine(machine: Machine, options: Options) -> None:
    flags = [*options.flags, *(REQUEST_LOG_FLAGS if options.log_requests else [])]
    machine.start_processes(options.package or machine.deployment.packages[0], flags)


def run_traffic(machine: Machine, options: Options) -> int:
    status = phases.run_traffic(machine, options.run, options.flags, options.output)
    if (report_path := options.output / f"{options.run}.run.json").exists():
        print("\n".join(Run(report_path).format_summary()))
    return status


def run_psql(machine: Machine, options: Options) -> int:
    program = machine.install_package(machine.deployment.packages[0]) / "psql"
    command = [program, machine.deployment.get_dsn(), *options.flags]
    return subprocess.call(command, env=machine.make_environment())


def print_report(options: Options) -> None:
    breakdown = Breakdown(load_deployment(options.bundle), options.output, options.metrics)
    print(breakdown.format_report(options.query, options.link_rate and options.link_rate * 1e6))


def run_local_job(options: Options) -> int:
    """Runs every command for machines that are all on this one's loopback address."""
    with tempfile.TemporaryDirectory(prefix="nyala-main-job-") as directory_name:
        directory = Path(directory_name)
        options.bundle, options.data_directory = directory / "bundle", directory / "data"
        options.output = directory
        options.servers = [f"server{index}=127.0.0.1" for index in range(options.server_count)]
        options.gateways = [f"gateway{index}=127.0.0.1" for index in range(options.gateway_count)]
        options.masters, options.clients = options.servers[:3], options.gateways
        options.packages = [
            f"driver={options.build}",
            f"measured={options.package or options.build}",
        ]
        prepare_bundle(options)
        deployment = load_deployment(options.bundle)
        machines = {name: Machine(options.bundle, name) for name in deployment.hosts}

        def run_on(names: Sequence[str], action: Callable[[Machine], object]) -> list[object]:
            with ThreadPoolExecutor(len(names)) as executor:
                return list(executor.map(action, (machines[name] for name in names)))

        flags = [*REQUEST_LOG_FLAGS, f"--threads={options.threads}"]
        try:
            run_on(list(machines), lambda machine: machine.start_processes("measured", flags))
            phases.wait_for_cluster(machines[deployment.clients[0]], READY_TIMEOUT_SECONDS)
            phases.create_tables(machines[deployment.clients[0]], options.flags)
            run_on(deployment.servers, lambda machine: phases.load_part(machine, directory))
            statuses = run_on(
                deployment.clients,
                lambda machine: phases.run_traffic(machine, "Traffic", options.flags, directory),
            )
        finally:
            run_on(list(machines), Machine.stop_processes)
        run_on(list(machines), lambda machine: phases.collect_records(machine, directory, 0))
        print_report(options)
    return int(any(statuses))


def add_size_arguments(parser: argparse.ArgumentParser, row_count: int, memory_limit: str) -> None:
    parser.add_argument("--rows", type=int, default=row_count)
    parser.add_argument("--tablets", type=int, default=3000)
    parser.add_argument("--racks", type=int, default=3)
    parser.add_argument("--memory-limit", default=memory_limit, help="of each tablet server")
    parser.add_argument("--base-port", type=int, default=7000, help="the first of 8 per machine")
    parser.add_argument(
        "--build", type=Path, default=BUILD_DIRECTORY, help="has bin/nyala and bench/fan_out_echo"
    )


def add_report_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--query", default="status_board", help="the query type to break down")
    parser.add_argument("--link-rate", type=float, help="MB/s per machine, for the load's limit")
    parser.add_argument("--metrics", action="store_true", help="add the rate of every counter")


def create_parser() -> argparse.ArgumentParser:
    root = argparse.ArgumentParser(prog="main_job", description=__doc__)
    commands = root.add_subparsers(required=True)

    def add_command(
        name: str, summary: str, action: Callable[[Options], int | None]
    ) -> argparse.ArgumentParser:
        parser = commands.add_parser(name, help=summary, description=summary)
        parser.set_defaults(action=action)
        if name != "local":
            parser.add_argument("--bundle", type=Path, required=True)
        if name in ("load", "traffic", "collect", "report"):
            parser.add_argument("--output", type=Path, required=True, help="directory of results")
        return parser

    def add_machine_command(
        name: str, summary: str, action: Callable[[Machine, Options], int | None]
    ) -> argparse.ArgumentParser:
        parser = add_command(
            name, summary, lambda options: action(Machine(options.bundle, options.machine), options)
        )
        parser.add_argument("--machine", required=True, help="the name of this machine")
        return parser

    parser = add_command("local", "run every step on this machine", run_local_job)
    parser.add_argument("--servers", dest="server_count", type=int, default=60)
    parser.add_argument("--gateways", dest="gateway_count", type=int, default=1)
    parser.add_argument("--threads", type=int, default=2, help="of each tablet server")
    parser.add_argument("--package", help="the release to measure (default: that of --build)")
    add_size_arguments(parser, 30_000_000, "1GiB")
    add_report_arguments(parser)

    parser = add_command("prepare", "write the bundle that every machine needs", prepare_bundle)
    for role in ("servers", "masters", "gateways", "clients"):
        parser.add_argument(f"--{role}", nargs="+", required=True, metavar="NAME[=HOST]")
    parser.add_argument("--packages", nargs="+", required=True, metavar="NAME=PATH")
    parser.add_argument("--data-directory", type=Path, required=True, help="on each machine")
    add_size_arguments(parser, 3_000_000_000, "12GiB")

    parser = add_machine_command("start", "start or restart the processes", start_machine)
    parser.add_argument("--package", help="the default is the first")
    parser.add_argument("--log-requests", action="store_true", help="costs CPU time at high rates")
    add_machine_command("stop", "kill the processes", lambda machine, _: machine.stop_processes())
    parser = add_machine_command(
        "wait",
        "wait until the cluster is healthy",
        lambda machine, options: phases.wait_for_cluster(machine, options.timeout),
    )
    parser.add_argument("--timeout", type=float, default=READY_TIMEOUT_SECONDS)
    add_machine_command(
        "create",
        "create the tables, on one machine",
        lambda machine, options: phases.create_tables(machine, options.flags),
    )
    add_machine_command(
        "load",
        "load the table, on all servers",
        lambda machine, options: phases.load_part(machine, options.output),
    )
    parser = add_machine_command("traffic", "run `nyala bench`, on all clients", run_traffic)
    parser.add_argument("--run", required=True, help="a name for the results")
    add_machine_command(
        "nyala",
        "run a command as the administrator",
        lambda machine, options: machine.run_nyala(options.flags).returncode,
    )
    add_machine_command("psql", "run psql", run_psql)
    parser = add_machine_command(
        "collect",
        "write the samples and logged requests, on all machines",
        lambda machine, options: phases.collect_records(machine, options.output, options.since),
    )
    parser.add_argument("--since", type=float, default=0, help="Unix time of the first request")
    add_report_arguments(add_command("report", "print the collected results", print_report))
    return root


def main() -> None:
    arguments = [*sys.argv[1:], "--"]
    separator_index = arguments.index("--")
    options = create_parser().parse_args(arguments[:separator_index])
    options.flags = arguments[separator_index + 1 : -1]
    if "output" in options:
        options.output.mkdir(parents=True, exist_ok=True)
    try:
        sys.exit(options.action(options))
    except (UsageError, OSError, subprocess.CalledProcessError) as error:
        sys.exit(f"main_job: {error}")


if __name__ == "__main__":
    main()
