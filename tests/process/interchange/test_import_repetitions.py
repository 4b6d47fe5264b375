"""Each import without a key that succeeds leaves one copy of its rows, on whichever machine."""

import os
import shutil
import signal
import subprocess
import threading
import time
from contextlib import closing, contextmanager

import pandas as pd
import pytest
from cluster_control import BUILD_DIRECTORY
from process.interchange.table_helpers import assert_rejected, create_table
from sql.tcp_proxy import TcpProxy

ROW_COUNT = 1_000_000
REPETITION_NOTICE = "repeats an unfinished import"


class Import:
    """The import of one file into a new table, which starts on the first of two machines."""

    def __init__(self, cluster, connection, directory, extension="csv"):
        self.cluster, self.connection = cluster, connection
        self.cluster_flags = ["--dir", cluster.directory]
        self.table = create_table(connection, "id int")
        self.paths = [directory / machine / f"rows.{extension}" for machine in ("first", "second")]
        for path in self.paths:
            path.parent.mkdir()
        frame = pd.DataFrame({"id": range(ROW_COUNT)})
        (frame.to_csv if extension == "csv" else frame.to_parquet)(self.paths[0], index=False)
        shutil.copyfile(*self.paths)

    def count_rows(self):
        return self.connection.execute(f"SELECT count(*) FROM {self.table}").fetchone()[0]

    def start_process(self, *options, machine=0):
        path = self.paths[machine]
        command = [BUILD_DIRECTORY / "bin" / "nyala", "import", self.table, path, *options]
        return subprocess.Popen(
            [*command, *self.cluster_flags],
            env={**os.environ, "XDG_STATE_HOME": str(path.parent)},
            stderr=subprocess.PIPE,
            text=True,
        )

    def get_arguments(self, *options):
        """Returns those for the second machine."""
        return ["import", self.table, self.paths[1], *options]

    @contextmanager
    def suspend_unfinished_run(self):
        """Yields a stopped process that has stored some rows, and kills it afterwards."""
        while True:
            with self.start_process("--no-atomic") as process:
                try:
                    while process.poll() is None and not self.count_rows():
                        pass
                    process.send_signal(signal.SIGSTOP)
                    if process.returncode is None:
                        os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
                    if self.count_rows() < ROW_COUNT:
                        assert process.poll() is None
                        yield process
                        return
                    process.send_signal(signal.SIGCONT)
                    assert process.wait() == 0
                finally:
                    process.kill()
            self.connection.execute(f"TRUNCATE {self.table}")

    def kill_unfinished_run(self):
        with self.suspend_unfinished_run():
            pass


@pytest.fixture
def rows_import(cluster, connection, tmp_path):
    return Import(cluster, connection, tmp_path)


@pytest.mark.parametrize(("extension", "option"), [("csv", "--no-atomic"), ("parquet", "--atomic")])
def test_killed_import_is_repeated_on_another_machine(
    cluster, connection, tmp_path, extension, option
):
    rows_import = Import(cluster, connection, tmp_path, extension)
    rows_import.kill_unfinished_run()
    assert REPETITION_NOTICE in cluster.run_command(*rows_import.get_arguments(option)).stderr
    assert rows_import.count_rows() == ROW_COUNT
    assert REPETITION_NOTICE not in cluster.run_command(*rows_import.get_arguments(option)).stderr
    assert rows_import.count_rows() == 2 * ROW_COUNT


def test_suspended_run_fails_after_its_repetition(cluster, rows_import):
    with rows_import.suspend_unfinished_run() as process:
        cluster.run_command(*rows_import.get_arguments("--no-atomic"))
        process.send_signal(signal.SIGCONT)
        assert "has continued this one" in process.communicate()[1]
        assert process.returncode == 1
    assert rows_import.count_rows() == ROW_COUNT


@pytest.mark.parametrize("option", ["--atomic", "--no-atomic"])
def test_concurrent_imports_store_a_copy_for_each_success(rows_import, option):
    processes = [rows_import.start_process(option, machine=machine) for machine in (0, 1)]
    errors = [process.communicate()[1] for process in processes]
    failures = [error for error, process in zip(errors, processes, strict=True) if process.poll()]
    assert len(failures) <= (option == "--no-atomic")
    assert all("is running" in error for error in failures)
    assert rows_import.count_rows() == (2 - len(failures)) * ROW_COUNT


def test_other_contents_are_no_repetition(cluster, rows_import):
    rows_import.kill_unfinished_run()
    rows_import.paths[1].write_text(
        rows_import.paths[1].read_text().replace("999999\n", "-99999\n")
    )
    assert REPETITION_NOTICE not in cluster.run_command(*rows_import.get_arguments()).stderr
    assert rows_import.count_rows() > ROW_COUNT


def test_repetition_after_a_rewrite_needs_an_option(cluster, connection, rows_import):
    rows_import.kill_unfinished_run()
    connection.execute(f"ALTER TABLE {rows_import.table} ALTER id TYPE bigint")
    row_count = rows_import.count_rows()
    assert_rejected(cluster, rows_import.get_arguments(), "was rewritten", "--append")
    cluster.run_command(*rows_import.get_arguments("--append"))
    cluster.run_command(*rows_import.get_arguments())
    assert rows_import.count_rows() == row_count + 2 * ROW_COUNT


@pytest.mark.slow
def test_record_survives_a_restart(create_cluster, tmp_path):
    cluster = create_cluster(masters=1, tservers=1)
    rows_import = Import(cluster, cluster.open_connection(), tmp_path)
    rows_import.kill_unfinished_run()
    cluster.stop_cluster()
    cluster.start_cluster()
    rows_import.connection = cluster.open_connection()
    cluster.run_command(*rows_import.get_arguments())
    assert rows_import.count_rows() == ROW_COUNT


@pytest.mark.slow
def test_delayed_renewal_of_a_killed_run_adds_no_rows(create_cluster, tmp_path):
    cluster = create_cluster(masters=1, tservers=1)
    rows_import = Import(cluster, cluster.open_connection(), tmp_path)
    delay_end = threading.Event()
    with closing(TcpProxy(cluster.get_node("master-0")["address"])) as proxy:
        credentials = cluster.get_status()["credentials_directory"]
        rows_import.cluster_flags = ["--masters", proxy.address, "--credentials", credentials]
        with rows_import.suspend_unfinished_run() as process:
            # The run renews its record every second, and cannot finish.
            cluster.pause_nodes("tserver-0")
            process.send_signal(signal.SIGCONT)
            time.sleep(2.5)
            proxy.on_request = lambda data: delay_end.wait(60)
            time.sleep(1.2)
        cluster.resume_nodes("tserver-0")
        # The repetition watches the record for 5 s.
        threading.Timer(3, delay_end.set).start()
        cluster.run_command(*rows_import.get_arguments("--atomic"))
    assert rows_import.count_rows() == ROW_COUNT
