"""The gateway's PostgreSQL without the extension, on a Unix socket in a temporary directory."""

import os
import pwd
import shutil
import signal
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import psycopg
from cluster_control import Cluster, wait_until


class PostgresServer:
    def __init__(self, program_path: Path, directory: str, settings: dict[str, str]):
        # PostgreSQL requires an unprivileged account.
        user_id = os.geteuid() or pwd.getpwnam("nobody").pw_uid
        os.chown(directory, user_id, -1)
        self.directory = directory
        self.dsn = f"host={directory} user=postgres"
        self._options = {
            "user": user_id,
            "cwd": directory,
            "env": {"LC_ALL": "C", "PGDATA": directory},
        }
        settings = {"dynamic_library_path": f"$libdir:{directory}", **settings}
        self._command = [program_path, "-F", "-k", directory, "--listen_addresses="]
        self._command += [f"--{name}={value}" for name, value in settings.items()]
        flags = ["--no-sync", "--username=postgres", "--wal-segsize=1", "--encoding=UTF8"]
        subprocess.check_output([program_path.with_name("initdb"), *flags], **self._options)
        # The gateway's copy of PostgreSQL omits the libraries of replication.
        library_directory = subprocess.check_output(["pg_config", "--pkglibdir"], text=True).strip()
        for name in "pgoutput.so", "libpqwalreceiver.so", "libpq.so.5":
            shutil.copy(f"{library_directory}/{name}", directory)

    def become_standby(self, primary: "PostgresServer") -> None:
        """Replaces the data with a copy of `primary`. Both servers must be stopped."""
        subprocess.run(["cp", "-a", f"{primary.directory}/.", self.directory], check=True)
        Path(self.directory, "standby.signal").touch()
        self._command += [f"--primary_conninfo={primary.dsn}", "--hot_standby_feedback=on"]

    def start_server(self) -> None:
        self._process = subprocess.Popen(self._command, **self._options)
        wait_until(lambda: psycopg.pq.PGconn.ping(self.dsn.encode()) == psycopg.pq.Ping.OK)

    def stop_server(self, signal_number: int = signal.SIGQUIT) -> None:
        """SIGQUIT exits without a checkpoint, as in a crash. SIGINT shuts down gracefully."""
        self._process.send_signal(signal_number)
        self._process.wait()


@contextmanager
def run_postgres_server(cluster: Cluster, **settings: str) -> Iterator[PostgresServer]:
    with cluster.open_connection() as connection:
        (command_line,) = connection.execute("SELECT pg_read_file('postmaster.opts')").fetchone()
    with tempfile.TemporaryDirectory(dir="/tmp") as directory:
        server = PostgresServer(Path(command_line.split(' "')[0].strip()), directory, settings)
        try:
            server.start_server()
            yield server
        finally:
            server.stop_server()
