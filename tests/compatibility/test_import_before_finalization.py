"""An import recognizes the rewrite of its table, before and after an upgrade is finalized."""

import subprocess

import pytest
from cluster_control import BUILD_DIRECTORY
from compatibility.test_stored_cluster import create_stopped_cluster
from process.interchange.table_helpers import assert_rejected

pytestmark = pytest.mark.slow

ROW_COUNT = 1_000_000
COUNT_QUERY = "SELECT count(*) FROM imported"


def leave_unfinished_import(cluster, session, directory):
    """Returns the arguments of a killed import. `directory` must be XDG_STATE_HOME."""
    session.execute("CREATE TABLE imported (id int)")
    path = directory / "rows.csv"
    path.write_text("\n".join(["id", *map(str, range(ROW_COUNT))]))
    arguments = ["import", "imported", path, "--no-atomic"]
    command = [BUILD_DIRECTORY / "bin" / "nyala", *arguments, "--dir", cluster.directory]
    # Only an import that has ended leaves no record.
    while not any(directory.glob("nyala/imports/*")):
        session.execute("TRUNCATE imported")
        with subprocess.Popen(command) as process:
            while process.poll() is None and not session.execute(COUNT_QUERY).fetchone()[0]:
                pass
            process.kill()
        assert process.returncode <= 0
    return arguments


def test_a_repetition_after_a_rewrite_is_rejected(
    network_namespace, create_cluster, tmp_path, monkeypatch
):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))
    cluster = create_stopped_cluster(create_cluster, "0.6.0")
    cluster.start_cluster()
    session = cluster.open_connection()
    arguments = leave_unfinished_import(cluster, session, tmp_path)

    # Another table that takes the name has no row of that import.
    session.execute("ALTER TABLE imported RENAME TO renamed; CREATE TABLE imported (id int)")
    session.execute("INSERT INTO imported VALUES (-1)")
    cluster.run_command(*arguments)
    assert session.execute(COUNT_QUERY).fetchone() == (ROW_COUNT + 1,)
    session.execute("DROP TABLE imported; ALTER TABLE renamed RENAME TO imported")

    session.execute("ALTER TABLE imported ALTER id TYPE bigint")
    assert_rejected(cluster, arguments, "was rewritten after an unfinished import")
    cluster.run_command("upgrade", "finalize")
    assert_rejected(cluster, arguments, "was rewritten after an unfinished import")
    session.execute("TRUNCATE imported")
    cluster.run_command(*arguments)
    assert session.execute(COUNT_QUERY).fetchone() == (ROW_COUNT,)
    assert not any(tmp_path.glob("nyala/imports/*"))
