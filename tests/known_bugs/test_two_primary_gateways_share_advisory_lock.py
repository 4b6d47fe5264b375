"""A second gateway starts with --primary without an error. Two sessions then hold one exclusive
advisory lock, and a listener misses a notification. `nyala status` lists no problem.

journal/bug-two-primary-gateways-share-advisory-lock.md has the cause.
"""

import socket

import psycopg
from cluster_control import run_nyala
from known_bugs.marks import assert_equal, timing_dependent_bug


def find_free_port():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return listener.getsockname()[1]


@timing_dependent_bug
def test_two_primary_gateways_share_advisory_lock(create_cluster):
    cluster = create_cluster(masters=1)
    status, port = cluster.get_status(), find_free_port()
    directory, password_path = (
        cluster.scratch_directory / "gateway",
        cluster.scratch_directory / "password",
    )
    password_path.write_text(psycopg.conninfo.conninfo_to_dict(status["dsn"])["password"])
    first = cluster.open_connection()
    first.execute("SELECT pg_advisory_lock(1)")
    first.execute("LISTEN jobs")
    try:
        if run_nyala(
            "gateway",
            "start",
            "--data-directory",
            directory,
            "--masters",
            ",".join(status["masters"]),
            "--password-file",
            password_path,
            "--credentials",
            status["credentials_directory"],
            "--port",
            port,
            *(["--primary"]),
            check=False,
        ).returncode:
            assert_equal("refused", "refused")
            return
        second = psycopg.connect(status["dsn"], port=port, autocommit=True)
        is_granted_twice = second.execute("SELECT pg_try_advisory_lock(1)").fetchone()[0]
        second.execute("NOTIFY jobs")
        notification_count = len(list(first.notifies(timeout=2)))
        print(cluster.run_command("status", check=False).stdout.splitlines()[-1])
        assert_equal(
            {"is_granted_twice": False, "notification_count": 1},
            {"is_granted_twice": is_granted_twice, "notification_count": notification_count},
        )
        return
    except psycopg.errors.FeatureNotSupported:
        assert_equal("0A000", "0A000")
    finally:
        run_nyala("gateway", "stop", "--data-directory", directory, check=False)
