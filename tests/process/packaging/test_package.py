"""Unpacks the archive outside the checkout and uses it without the toolchain on PATH."""

import json
import os
import subprocess
import sys

import psycopg
from cluster_control import BUILD_DIRECTORY, REPOSITORY_DIRECTORY


def run_program(*arguments, **options):
    return subprocess.check_output(arguments, text=True, timeout=900, **options).strip()


def build_example(name, package):
    build_directory = package.parent / name
    run_program(
        "cmake",
        "-GNinja",
        "-DCMAKE_VISIBILITY_INLINES_HIDDEN=ON",  # As in an activated conda environment.
        f"-B{build_directory}",
        f"-DCMAKE_PREFIX_PATH={package}",
        REPOSITORY_DIRECTORY / f"examples/cpp_{name}",
    )
    run_program("cmake", "--build", build_directory)
    return build_directory / name


def check_transfer_example(run_transfer, dsn):
    with psycopg.connect(dsn, autocommit=True) as connection:
        connection.execute("CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint NOT NULL)")
        connection.execute("INSERT INTO accounts VALUES (1, 80)")
        assert run_transfer() == "an account is missing"
        connection.execute("INSERT INTO accounts VALUES (2, 0)")
        assert run_transfer() == "committed"
        assert connection.execute("TABLE accounts ORDER BY id").fetchall() == [(1, 30), (2, 50)]


def test_archive_runs_the_benchmark_and_the_examples(tmp_path):
    archive = run_program(
        REPOSITORY_DIRECTORY / "scripts" / "package", BUILD_DIRECTORY, tmp_path / "dist"
    )
    run_program("tar", "--extract", "--zstd", "--file", archive, "--directory", tmp_path)
    package, cluster = tmp_path / "nyala", tmp_path / "cluster"
    environment = {"PATH": f"{package}/bin:/usr/bin:/bin", "PYTHONPATH": f"{package}/python"}
    libraries = run_program(
        "ldd",
        *package.glob("bin/*"),
        package / "lib/nyala.so",
        *package.glob("python/nyala/*.so"),
        env=environment,
    )
    assert os.environ["NYALA_TOOLCHAIN"] not in libraries
    assert "--topic" in run_program("nyala", "ingest", "kafka", "--help", env=environment)
    licenses = (package / "share/licenses/INDEX").read_text().split()
    assert {"librdkafka", "simdjson", "cyrus-sasl", "postgresql"} <= set(licenses)

    producer, transfer = (build_example(name, package) for name in ("producer", "transfer"))

    def run_installed(*arguments):
        return run_program(*arguments, env=environment, cwd=tmp_path)

    try:
        run_installed("nyala", "cluster", "start", "--dir", cluster)
        dsn = json.loads(run_installed("nyala", "cluster", "status", "--dir", cluster, "--json"))[
            "dsn"
        ]
        report = run_installed(
            "nyala", "bench", "--profile", "smoke", "--dir", cluster, "--duration", "2", "--json"
        )
        assert json.loads(report)["passed"]

        run_installed(
            "psql",
            dsn,
            "-c",
            "CREATE TABLE trucks (truck_id bigint PRIMARY KEY, speed_kmh double precision, "
            "event_seq bigint, report_count bigint)",
        )
        for _ in range(2):
            assert run_installed(producer, cluster) == "delivered 20 batches"
        check_transfer_example(lambda: run_installed(transfer, cluster), dsn)
        run_installed("nyala", "export", "--dir", cluster, "trucks", "trucks.parquet")
        run_installed("nyala", "import", "--dir", cluster, "trucks", "trucks.parquet")
        summary = run_installed(
            sys.executable, REPOSITORY_DIRECTORY / "examples/analyze_trucks.py", cluster
        )
        assert summary == "100 fast trucks average 94.5 km/h in 2000 reports"
    finally:
        run_installed("nyala", "cluster", "stop", "--dir", cluster)
