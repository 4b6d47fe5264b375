"""Runs `nyala bench` and `nyala demo` as a user does."""

import json
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster_control import BUILD_DIRECTORY, REPOSITORY_DIRECTORY, run_nyala

SMOKE = ["bench", "--profile", "smoke", "--json", "--duration", "6"]


@pytest.mark.parametrize(
    "flags",
    [
        [],
        ["--via", "sql", "--writers", "4"],
        ["--via", "sql", "--writers", "4", "--commit-each-statement"],
        ["--via", "sql", "--writers", "4", "--atomic-commit", "off"],
        ["--hot-row", "0.5", "--text-updates", "--follower-reads", "--fault", "kill-each"],
        ["--scatter-active", "--churn", "0.2", "--memory-limit", "256MiB", "--rows", "1500000"],
        ["--query-mix", "portal", "--dashboard-rate", "10", "--text-updates"],
        ["--fault", "kill"],
        ["--fault", "pause"],
        ["--fault", "stutter"],
        ["--fault", "busy-server"],
        ["--fault", "wipe"],
        ["--fault", "kill-all"],
        ["--fault", "restart-each"],
        ["--fault", "lose", "--fault-scope", "rack", "--tservers", "6"],
        ["--stall-fraction", "0.1", "--round-trip-ms", "3", "--fault", "lose"],
        ["--query-mix", "panels", "--panels", "400", "--query-rate", "200", "--gateways", "2"],
    ],
    ids=" ".join,
)
def test_smoke_profile_gives_no_wrong_answer(tmp_path, flags):
    result = run_nyala(*SMOKE, "--work-dir", tmp_path, *flags)
    report = json.loads(result.stdout)
    assert report["passed"]
    assert report["checks"]["checked_answers"] >= 12
    assert report["checks"]["compared_rows"] > 300_000
    assert report["acknowledgements"]["count"] == 300
    assert report.get("aborted_commits") == (0 if "sql" in flags else None)
    assert list(tmp_path.iterdir()) == []


def test_round_trip_delays_every_request_to_a_tablet_server(tmp_path):
    flags = ["--round-trip-ms=40", f"--programs={BUILD_DIRECTORY}/bin", "--interval=2"]
    report = json.loads(run_nyala(*SMOKE, "--work-dir", tmp_path, *flags).stdout)
    assert report["queries"]["track"]["p50_ms"] >= 40
    assert report["acknowledgements"]["p50_ms"] >= 80, "the leader's and the follower's"
    assert [interval["end_seconds"] for interval in report["timeline"]] == [2, 4, 6]
    assert [interval["all_queries"]["count"] for interval in report["timeline"]] == [40] * 3


def test_overloaded_run_drops_its_late_queries(tmp_path):
    flags = ["--query-rate=1000", "--connections=1", "--round-trip-ms=10", "--drop-late-queries"]
    report = json.loads(run_nyala(*SMOKE, "--work-dir", tmp_path, *flags).stdout)
    assert report["checks"]["dropped_queries"] + report["queries"]["all"]["count"] == 6000
    assert report["completed_queries_per_second"] <= 100


@pytest.mark.parametrize(
    "kinds", ["distinct:2,join,sort,deep-page", "stalled-client,load,update", "backup"]
)
def test_neighbors_complete_their_work_and_are_checked(tmp_path, kinds):
    flags = ["--neighbor", kinds, "--neighbor-start=1", "--neighbor-rows=20000", "--duration=12"]
    report = json.loads(run_nyala(*SMOKE[:-2], "--work-dir", tmp_path, *flags).stdout)
    assert report["passed"]
    for kind, _, count in (text.partition(":") for text in kinds.split(",")):
        assert report["neighbors"][kind]["sessions"] == int(count or 1)
        assert (report["neighbors"][kind]["count"] > 0) == (kind != "stalled-client")
    assert list(tmp_path.iterdir()) == []


def test_cold_profile_reads_from_the_disk(tmp_path):
    flags = "--rows 2000000 --active-rows 200000 --tablets 4 --memory-limit 256MiB --duration 3"
    flags += " --quiet-duration 1 --long-scan-duration 1 --write-rate 2000"
    result = run_nyala(
        "bench", "--profile", "cold", "--json", "--work-dir", tmp_path, *flags.split()
    )
    report = json.loads(result.stdout)
    assert report["passed"]
    assert report["tablet_servers"]["count"] == 1
    assert report["tablet_servers"]["file_reads_per_operation"] > 0


def test_load_rejects_another_table_named_shipments(create_cluster):
    cluster = create_cluster(masters=1, tservers=1)
    cluster.open_connection().execute("CREATE TABLE shipments (shipment_id bigint PRIMARY KEY)")
    result = cluster.run_command(*SMOKE, "--phase", "load", check=False)
    assert "shipments is not the benchmark's: its column 2" in result.stderr


def test_portal_checks_detect_a_changed_row(create_cluster):
    cluster = create_cluster()
    arguments = [*SMOKE, "--query-mix", "portal", "--no-table-check"]
    for phase in ("create", "load"):
        cluster.run_command(*arguments, "--phase", phase)
    with cluster.open_connection() as connection:
        connection.execute("UPDATE shipments SET charge = 0 WHERE shipment_id >= 250000")
    result = cluster.run_command(*arguments, "--phase", "run", check=False)
    report = json.loads(result.stdout)
    assert report["queries"]["status_board"]["count"] == 0
    assert report["checks"]["wrong_answers"] >= 2


def test_checks_detect_a_row_changed_behind_the_writers(create_cluster):
    cluster = create_cluster()
    for phase in ("create", "load"):
        cluster.run_command(*SMOKE, "--phase", phase)
    with cluster.open_connection() as connection:
        connection.execute("UPDATE shipments SET weight_kg = 0 WHERE shipment_id > 299900")
    result = cluster.run_command(*SMOKE, "--phase", "run", check=False)
    assert result.returncode == 1
    checks = json.loads(result.stdout)["checks"]
    assert checks["wrong_answers"] > 0
    assert checks["wrong_rows"] == 99


def test_processes_share_the_writes_and_check_their_own_rows(create_cluster, tmp_path):
    cluster = create_cluster()
    for phase in ("create", "load"):
        cluster.run_command(*SMOKE, "--phase", phase)

    def run_part(part_index):
        flags = "--phase run --query-rate 0 --long-scans 0 --writers 2 --write-parts 2".split()
        flags += ["--write-part", str(part_index), "--latency-file", tmp_path / f"{part_index}.csv"]
        return json.loads(cluster.run_command(*SMOKE, *flags).stdout)

    with ThreadPoolExecutor() as executor:
        reports = list(executor.map(run_part, range(2)))
    with cluster.open_connection() as connection:
        (row_count,) = connection.execute("SELECT count(*) FROM shipments").fetchone()
    assert sum(report["checks"]["compared_rows"] for report in reports) == row_count
    assert (tmp_path / "0.csv").read_text().count("write,") == 150


def test_demo_shows_a_dashboard_and_leaves_a_usable_cluster(tmp_path):
    directory = tmp_path / "demo"
    try:
        result = run_nyala("demo", "--dir", directory, "--duration", "2")
        assert result.stdout.count("in_transit") >= 2
        command = next(line for line in result.stdout.splitlines() if line.startswith("SQL:"))
        assert "postgres:" not in command, "other users can read a password in the arguments"
        output = subprocess.check_output(
            command.removeprefix("SQL:") + " -Atc 'SELECT count(*) FROM depots'", shell=True
        )
        assert output == b"500\n"
    finally:
        run_nyala("cluster", "stop", "--dir", directory)


def test_scenario_script_prints_the_criteria_of_a_run(tmp_path):
    command = [sys.executable, REPOSITORY_DIRECTORY / "bench" / "run_scenario.py", "churn"]
    command += ["--scale=0.02", f"--program={BUILD_DIRECTORY}/bin/nyala", f"--work-dir={tmp_path}"]
    command += ["--duration=2", "--quiet-duration=1", "--query-rate=20"]
    output = subprocess.run(command, capture_output=True, text=True).stdout
    assert re.search(r"wrong answers, outcomes and rows +0\.00 +<= 0 +met", output)
    assert float(re.search(r"write amplification of the log +(\S+)", output)[1]) > 0
