"""Runs checked queries on thousands of connections to the gateways of a new local cluster.

Nine of ten queries read one row by its key, and the others repeat an aggregation. Latencies count
from when a query was due. The second half of the run is reported.
"""

import argparse
import re
import signal
import statistics
import subprocess
import tempfile
import time
from pathlib import Path

import psycopg
from interface_rates import make_assertion, run_cluster

ROW_COUNT = 1_000_000
DEPOT_COUNT = 500
THREADS_PER_GATEWAY = 4
# The time limit of pgbench includes its logins, so its alarm signal is sent explicitly.
MAX_SECONDS = 3600
SCRIPTS = {
    "lookup.sql@9": (
        f"\\set key random(1, {ROW_COUNT})\nSELECT * FROM trucks WHERE id = :key \\gset\n"
        + make_assertion(f":id = :key AND :depot = :key % {DEPOT_COUNT}")
    ),
    "aggregation.sql@1": (
        f"\\set key random(0, {DEPOT_COUNT - 1})\n"
        "SELECT count(*) FROM trucks WHERE depot = :key \\gset\n"
        + make_assertion(f":count = {ROW_COUNT // DEPOT_COUNT}")
    ),
}


def count_sessions(dsn: str) -> int:
    with psycopg.connect(dsn) as connection:
        query = "SELECT FROM pg_stat_activity WHERE application_name = 'pgbench'"
        return connection.execute(query).rowcount


def read_private_bytes(postmaster_id: int) -> int:
    """Returns the anonymous memory of a gateway's processes, without what they share."""
    children = Path(f"/proc/{postmaster_id}/task/{postmaster_id}/children").read_text().split()
    texts = (Path(f"/proc/{child}/smaps_rollup").read_text() for child in children)
    return sum(int(re.findall(r"Pss_Anon: +(\d+)", text)[0]) << 10 for text in texts)


def read_latencies(directory: Path, start_time: float, end_time: float) -> list[float]:
    """Returns the milliseconds of the queries that ended between the two Unix times."""
    lines = (line.split() for path in directory.glob("log.*") for line in path.open())
    return [
        int(fields[2]) / 1000
        for fields in lines
        if start_time <= int(fields[4]) + int(fields[5]) / 1e6 < end_time
    ]


def run_queries(options: argparse.Namespace, directory: Path, dsns: list[str], pid: int) -> None:
    connection_count = -(-options.connections // len(dsns))
    command = ["pgbench", "-n", "-Mprepared", "--log", f"--log-prefix={directory}/log"]
    command += [f"-c{connection_count}", f"-j{THREADS_PER_GATEWAY}", f"-T{MAX_SECONDS}"]
    command.append(f"-R{options.rate / len(dsns)}")
    for name, script in SCRIPTS.items():
        (directory / name.partition("@")[0]).write_text(script)
        command.append(f"-f{directory / name}")
    start_time = time.time()
    processes = [subprocess.Popen([*command, dsn], stdout=subprocess.DEVNULL) for dsn in dsns]
    while sum(map(count_sessions, dsns)) < options.connections:
        if any(process.poll() is not None for process in processes):
            raise RuntimeError("pgbench has ended before all connections were open")
        time.sleep(0.5)
    connect_time = time.time()
    print(f"{options.connections} connections opened in {connect_time - start_time:.0f} s")
    time.sleep(options.seconds / 3)
    print(f"{read_private_bytes(pid) / connection_count / 1e6:.1f} MB per connection")
    time.sleep(max(connect_time + options.seconds - time.time(), 0))
    for process in processes:
        process.send_signal(signal.SIGALRM)
    if any([process.wait() for process in processes]):
        raise RuntimeError("a query has failed or given a wrong answer")
    interval = (connect_time + options.seconds / 2, connect_time + options.seconds)
    latencies = read_latencies(directory, *interval)
    percentiles = statistics.quantiles(latencies, n=100)
    print(
        f"{len(latencies) / (interval[1] - interval[0]):.0f} queries/s, "
        f"p50/p99/max {percentiles[49]:.1f}/{percentiles[98]:.1f}/{max(latencies):.0f} ms"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--connections", type=int, default=10_000)
    parser.add_argument("--gateways", type=int, default=6)
    parser.add_argument("--rate", type=int, default=10_000, help="queries per second in all")
    parser.add_argument("--seconds", type=int, default=30)
    options = parser.parse_args()
    flags = (f"--gateways={options.gateways}", "--memory-limit=2GiB")
    with (
        tempfile.TemporaryDirectory() as directory,
        run_cluster(Path(directory, "cluster"), 3, *flags) as status,
    ):
        with psycopg.connect(status["dsn"], autocommit=True) as connection:
            connection.execute("CREATE TABLE trucks (id int PRIMARY KEY, depot int)")
            connection.execute(
                f"INSERT INTO trucks SELECT i, i % {DEPOT_COUNT} "
                f"FROM generate_series(1, {ROW_COUNT}) i"
            )
        gateways = [node for node in status["nodes"] if node["role"] == "gateway"]
        dsns = [re.sub("@.*/", f"@{node['address']}/", status["dsn"]) for node in gateways]
        run_queries(options, Path(directory), dsns, gateways[0]["pid"])


if __name__ == "__main__":
    main()
