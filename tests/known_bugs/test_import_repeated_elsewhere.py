"""See journal/bugs/open/import-repeated-elsewhere-duplicates-rows.md."""

import subprocess

import pytest
from cluster_control import BUILD_DIRECTORY
from compatibility.test_import_before_finalization import leave_unfinished_import
from known_bugs.marks import assert_equal, deterministic_bug

ROW_COUNT = 2_000_000


@deterministic_bug
def test_killed_import_is_repeated_on_another_machine(create_cluster, tmp_path, monkeypatch):
    cluster = create_cluster(masters=1, tservers=1, memory_limit="1GiB")
    session = cluster.open_connection()
    session.execute("CREATE TABLE t (id int)")
    path = tmp_path / "rows.csv"
    path.write_text("\n".join(["id", *map(str, range(ROW_COUNT))]))
    arguments = ["import", "t", path, "--no-atomic"]
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "first_machine"))
    command = [BUILD_DIRECTORY / "bin" / "nyala", *arguments, "--dir", cluster.directory]
    with subprocess.Popen(command) as process:
        while process.poll() is None and not session.execute("TABLE t LIMIT 1").fetchall():
            pass
        process.kill()
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "second_machine"))
    cluster.run_command(*arguments)
    assert_equal((ROW_COUNT,), session.execute("SELECT count(*) FROM t").fetchone())


@pytest.mark.slow
@deterministic_bug
def test_import_is_repeated_after_it_overlapped_another(create_cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))
    cluster = create_cluster(masters=1, tservers=1)
    session = cluster.open_connection()
    arguments = leave_unfinished_import(cluster, session, tmp_path)
    # A run gets index 1 if another one has index 0, and that one's success removes its record.
    (record_path,) = tmp_path.glob("nyala/imports/*")
    record_path.rename(record_path.with_suffix(".1"))
    cluster.run_command(*arguments, check=False)
    query = "SELECT count(*) - count(DISTINCT id) FROM imported"
    assert_equal((0,), session.execute(query).fetchone())
