"""Like a query, a native scan rejects a materialized view that is not populated."""

import nyala
import pytest
from cluster_control import wait_until
from compatibility.test_stored_cluster import create_stopped_cluster

CREATION = "CREATE MATERIALIZED VIEW summary AS SELECT 1 AS id"


def count_rows(table):
    """Returns None if the view is not populated."""
    try:
        return table.scan().read_all().num_rows
    except nyala.Error as error:
        assert "has not been populated" in str(error)
        return None


@pytest.mark.parametrize("has_data", [False, True])
def test_scan_follows_each_refresh(create_cluster, tmp_path, has_data):
    cluster = create_cluster(masters=1, tservers=1, memory_limit="256MiB")
    session = cluster.open_connection()
    session.execute(CREATION + ("" if has_data else " WITH NO DATA"))
    table = nyala.connect(cluster.directory).open_table("summary")
    assert count_rows(table) == (1 if has_data else None)
    refresh = "REFRESH MATERIALIZED VIEW summary"
    for statements, expected in [
        (refresh, 1),
        (f"{refresh} WITH NO DATA", None),
        (f"BEGIN; {refresh}; TABLE summary; ROLLBACK", None),
        (f"{refresh}; {refresh} WITH NO DATA", None),
        (f"{refresh} WITH NO DATA; {refresh}", 1),
        (f"{refresh} WITH NO DATA", None),
    ]:
        session.execute(statements)
        assert count_rows(table) == expected
        assert count_rows(nyala.connect(cluster.directory).open_table("summary")) == expected
    cluster.run_command("check")
    cluster.run_command("backup", tmp_path / "backup")
    restored = create_cluster(masters=1, tservers=1, memory_limit="256MiB")
    restored.run_command("restore", tmp_path / "backup")
    table = nyala.connect(restored.directory).open_table("summary")
    assert count_rows(table) is None
    restored.open_connection().execute(refresh)
    assert count_rows(table) == 1


def test_finalization_marks_an_existing_view(runtime_directory, network_namespace, create_cluster):
    cluster = create_stopped_cluster(create_cluster, "0.6.0")
    cluster.start_cluster()
    cluster.open_connection().execute(f"{CREATION} WITH NO DATA")
    table = nyala.connect(cluster.directory).open_table("summary")
    assert count_rows(table) == 0
    cluster.run_command("upgrade", "finalize")
    wait_until(lambda: count_rows(table) is None)
