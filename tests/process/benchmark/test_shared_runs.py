"""Runs of `nyala bench` that share a loaded table, in sequence or at the same time."""

import fcntl
import json
import os
import signal
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster_control import BUILD_DIRECTORY

SMOKE = ["bench", "--profile=smoke", "--json"]
RUN = [*SMOKE, "--phase=run", "--duration=3", "--quiet-duration=0", "--long-scans=0"]


@pytest.fixture
def cluster(create_cluster):
    cluster = create_cluster(gateways=2)
    for phase in ("create", "load"):
        cluster.run_command(*SMOKE, "--indexes", "--phase", phase)
    return cluster


def run_traffic(cluster, *flags, check=True):
    return json.loads(cluster.run_command(*RUN, *flags, check=check).stdout)


def end_run_early(cluster, signal_number, *flags):
    command = [BUILD_DIRECTORY / "bin/nyala", *RUN[:4], "--dir", cluster.directory, "--interval=1"]
    with subprocess.Popen([*command, *flags], stderr=subprocess.PIPE, text=True) as process:
        next(line for line in process.stderr if line.startswith("1 of "))
        process.send_signal(signal_number)
        process.stderr.read()
    assert process.returncode != 0


def run_parts(cluster, part_count, *flags):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
    flags = [*RUN, *flags, f"--query-parts={part_count}", f"--coordinator={address}"]
    with ThreadPoolExecutor(part_count) as executor:
        results = executor.map(
            lambda index: cluster.run_command(*flags, f"--query-part={index}", check=False),
            range(part_count),
        )
        return [json.loads(result.stdout) for result in results]


def test_each_run_is_checked_against_all_earlier_ones(cluster):
    reports = [
        run_traffic(cluster, *flags)
        for flags in (["--churn=0.1"], ["--via=sql", "--no-checks"], ["--batch-rows=77"])
    ]
    assert reports[1]["checks"]["checked_answers"] == 0
    assert reports[2]["checks"]["compared_rows"] > reports[0]["checks"]["compared_rows"] + 2000
    with cluster.open_connection() as connection:
        # The versions are twice the numbers of the operations, which continue across the runs.
        assert connection.execute("SELECT max(event_seq) FROM shipments").fetchone()[0] > 175_000
        connection.execute("UPDATE shipments SET charge = 0 WHERE shipment_id = 301000")
    assert run_traffic(cluster, "--no-writes", check=False)["checks"]["wrong_rows"] == 1
    assert "had --seed 1" in cluster.run_command(*RUN, "--seed=2", check=False).stderr


def test_run_after_an_interrupted_run_is_checked(cluster):
    end_run_early(cluster, signal.SIGINT, "--write-rate=0")
    assert run_traffic(cluster)["checks"]["compared_rows"] > 300_000


def test_run_after_killed_runs_is_checked(cluster):
    end_run_early(cluster, signal.SIGKILL, "--writers=3", "--churn=0.1")
    end_run_early(cluster, signal.SIGKILL, "--via=sql", "--batch-rows=77")
    assert run_traffic(cluster)["checks"]["compared_rows"] > 300_000


def test_run_beside_another_cannot_be_checked(cluster):
    state_directory = cluster.directory / "bench"
    state_directory.mkdir(exist_ok=True)
    descriptor = os.open(state_directory, os.O_RDONLY)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    assert "pass --no-checks" in cluster.run_command(*RUN, check=False).stderr
    assert run_traffic(cluster, "--no-checks")["queries"]["all"]["count"] == 60
    os.close(descriptor)


def test_processes_share_the_queries(cluster):
    reports = run_parts(cluster, 3, "--query-rate=60", "--portal-rate=60", "--panel-rate=60")
    assert [report.get("query_count") for report in reports] == [None, 180, 180]
    assert reports[0]["passed"]
    assert reports[0]["queries"]["all"]["count"] == 540
    assert all(figures["count"] > 0 for figures in reports[0]["queries"].values())


def test_answers_of_every_part_are_checked(cluster):
    with cluster.open_connection() as connection:
        connection.execute("UPDATE shipments SET charge = 0 WHERE shipment_id >= 250000")
    # With one sample per query type, that of `find_by_code` is left to part 0, and that of
    # `customer_summary` to part 1.
    flags = ["--query-mix=portal", "--query-rate=200", "--checked-answers=1", "--no-table-check"]
    checks = run_parts(cluster, 2, *flags, "--no-writes")[0]["checks"]
    assert (checks["checked_answers"], checks["wrong_answers"]) == (3, 2)
