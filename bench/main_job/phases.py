"""One machine's share of each phase. The results are files, in any directory below the report's.

MACHINE.load.json                           when its part of the load ran
RUN.run.json, RUN.latencies.gz, RUN.echo    of the first client: the report, and every latency
MACHINE.samples.gz, MACHINE.requests.gz     see sampler.py and request_log.py
"""

import gzip
import json
import subprocess
import time
from collections.abc import Sequence
from pathlib import Path

from deployment import UsageError
from machine import Machine
from request_log import extract_requests

POLL_SECONDS = 0.5


def run_benchmark(machine: Machine, flags: Sequence[str]) -> subprocess.CompletedProcess[str]:
    """`flags` override the defaults and the size of the table."""
    deployment = machine.deployment
    defaults = ["--quiet-duration=0", "--long-scans=0", "--no-table-check", "--checked-answers=1"]
    given_names = {flag.partition("=")[0] for flag in flags}
    defaults = [
        flag
        for flag in defaults + deployment.table_flags
        if flag.partition("=")[0] not in given_names
    ]
    arguments = ["bench", "--profile=full", "--json", "--dsn=" + deployment.get_dsn()]
    return machine.run_nyala([*arguments, *defaults, *flags], captures_output=True)


def wait_for_cluster(machine: Machine, timeout_seconds: float) -> None:
    """Waits until every process is live, and every tablet has a leader and all its replicas."""
    deployment = machine.deployment
    deadline = time.monotonic() + timeout_seconds
    while True:
        status = json.loads(machine.run_nyala(["status", "--json"], True).stdout or "{}")
        missing_counts = {
            key: len(names) - sum(node.get("is_live", False) for node in status.get(key, []))
            for key, names in (("servers", deployment.servers), ("gateways", deployment.gateways))
        }
        for key in ("leaderless_count", "under_replicated_count"):
            missing_counts[key] = status.get("health", {}).get(key, 0)
        if max(missing_counts.values()) <= 0:
            return
        if time.monotonic() > deadline:
            raise UsageError(
                f"the cluster is not ready after {timeout_seconds} s: {missing_counts}"
            )
        time.sleep(POLL_SECONDS)


def create_tables(machine: Machine, flags: Sequence[str]) -> None:
    run_benchmark(machine, ["--phase=create", *flags]).check_returncode()


def load_part(machine: Machine, output_directory: Path) -> None:
    """Every server's machine loads an equal part."""
    servers = machine.deployment.servers
    if machine.name not in servers:
        raise UsageError(f"--machine={machine.name} is not a server, so it has no part of the load")
    start_time = time.time()
    flags = [f"--load-parts={len(servers)}", f"--load-part={servers.index(machine.name)}"]
    run_benchmark(machine, ["--phase=load", *flags]).check_returncode()
    times = {"start_time": start_time, "end_time": time.time()}
    (output_directory / f"{machine.name}.load.json").write_text(json.dumps(times))


def run_traffic(
    machine: Machine, run_name: str, flags: Sequence[str], output_directory: Path
) -> int:
    """Runs on all clients at once, and returns the benchmark's exit status."""
    deployment = machine.deployment
    clients = deployment.clients
    if machine.name not in clients:
        raise UsageError(f"--machine={machine.name} is not a client")
    flags = ["--phase=run", *flags, f"--query-parts={len(clients)}"]
    if part_index := clients.index(machine.name):
        address = deployment.get_address(clients[0], "coordinator")
        flags += [f"--query-part={part_index}", f"--coordinator={address}"]
        return run_benchmark(machine, flags).returncode
    latency_path = machine.directory / "latencies.csv"
    flags += [
        "--coordinator=" + deployment.get_listen_address(machine.name, "coordinator"),
        f"--coordinator-credentials={machine.secret_directory}/server",
        f"--state-dir={machine.directory}/bench",
        f"--work-dir={machine.directory}",
        f"--latency-file={latency_path}",
    ]
    probe_command = [str(machine.bundle_directory / "fan_out_echo"), "probe"]
    probe_command += [deployment.get_address(server, "echo") for server in deployment.servers]
    with (
        (output_directory / f"{run_name}.echo").open("w") as echo_file,
        subprocess.Popen(probe_command, stdout=echo_file) as probe,
    ):
        try:
            result = run_benchmark(machine, flags)
        finally:
            probe.kill()
    if result.stdout:
        (output_directory / f"{run_name}.run.json").write_text(result.stdout)
        compressed = gzip.compress(latency_path.read_bytes(), compresslevel=3)
        (output_directory / f"{run_name}.latencies.gz").write_bytes(compressed)
    return result.returncode


def collect_records(machine: Machine, output_directory: Path, since_time: float) -> None:
    """Copies the samples, and a bounded sample of the requests that ended after `since_time`."""
    samples = gzip.compress((machine.directory / "sampler.log").read_bytes())
    (output_directory / f"{machine.name}.samples.gz").write_bytes(samples)
    if machine.name in machine.deployment.servers:
        with (machine.directory / "tserver.log").open(errors="replace") as log:
            requests = json.dumps(extract_requests(log, since_time), separators=(",", ":"))
        path = output_directory / f"{machine.name}.requests.gz"
        path.write_bytes(gzip.compress(requests.encode()))
