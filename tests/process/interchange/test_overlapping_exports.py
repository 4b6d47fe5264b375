"""An export of a consumer's changes never publishes a batch over or after a later one."""

import signal
import subprocess

import pyarrow.parquet as pq
import pytest
from cluster_control import BUILD_DIRECTORY
from process.interchange.table_helpers import create_table


def start_paused_export(cluster, arguments, path):
    """Returns the process once it is stopped with an unpublished file, or None if it has ended."""
    command = [BUILD_DIRECTORY / "bin" / "nyala", *arguments, "--dir", cluster.directory]
    process = subprocess.Popen(command)
    while process.poll() is None:
        if not any(path.parent.glob("*.tmp")):
            continue
        process.send_signal(signal.SIGSTOP)
        if any(path.parent.glob("*.tmp")):
            return process
        process.send_signal(signal.SIGCONT)
    return None


@pytest.mark.parametrize("rival", ["later_batch", "loaded_later_batch", "other_file"])
def test_a_slow_export_publishes_nothing(cluster, connection, tmp_path, rival):
    table = create_table(connection, "id int PRIMARY KEY, status text")
    connection.execute(f"SELECT nyala.create_consumer('{table}', 'sink')")
    path = tmp_path / "changes.parquet"
    arguments = ["export", table, path, "--consumer", "sink"]
    process = None
    while process is None:
        path.unlink(missing_ok=True)
        connection.execute(
            f"INSERT INTO {table} SELECT id, md5(random()::text) FROM generate_series(1, 300000) id"
            " ON CONFLICT (id) DO UPDATE SET status = excluded.status"
        )
        process = start_paused_export(cluster, arguments, path)
    try:
        if rival == "other_file":
            path.write_text("other")
        else:
            cluster.run_command(*arguments)
            path.unlink()
            connection.execute(f"INSERT INTO {table} VALUES (0, 'new')")
            cluster.run_command(*arguments)
            assert pq.read_table(path)["id"].to_pylist() == [0]
        if rival == "loaded_later_batch":
            path.unlink()
        expected_files = {file: file.read_bytes() for file in tmp_path.glob("*.parquet")}
    finally:
        process.send_signal(signal.SIGCONT)
        process.wait()
    assert process.returncode == 1
    assert {file: file.read_bytes() for file in tmp_path.iterdir()} == expected_files
