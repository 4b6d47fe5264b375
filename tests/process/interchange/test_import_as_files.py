"""A large import or restore attaches files, which every reader sees."""

from process.interchange.table_helpers import make_table_name
from support.cluster_control import sum_server_counter

ROW_COUNT = 60_000


def count_attached_rows(cluster):
    return sum_server_counter(cluster, "nyala_load_attached_rows_total")


def make_rows(first_id, end_id, prefix):
    return "id,code\n" + "".join(f"{id},{prefix}-{id:0100}\n" for id in range(first_id, end_id))


def test_readers_see_attached_rows(cluster, connection, write_file, tmp_path):
    table = make_table_name()
    connection.execute(f"CREATE TABLE {table} (id int PRIMARY KEY, code text) WITH (tablets = 2)")
    connection.execute(f"CREATE INDEX ON {table} (code)")
    connection.execute(f"INSERT INTO {table} VALUES (-1, 'earlier')")
    totals = f"SELECT count(*), count(*) FILTER (WHERE code LIKE 'new%') FROM {table}"
    assert connection.execute(totals).fetchone() == (1, 0)
    (since,) = connection.execute("SHOW nyala.last_snapshot_timestamp").fetchone()

    attached_count = count_attached_rows(cluster)
    cluster.run_command("import", table, write_file("old.csv", make_rows(0, ROW_COUNT, "old")))
    assert count_attached_rows(cluster) > attached_count
    assert connection.execute(totals).fetchone() == (ROW_COUNT + 1, 0)
    lookup = f"SELECT id FROM {table} WHERE code = %s"
    assert connection.execute(lookup, [f"old-{54_321:0100}"]).fetchall() == [(54_321,)]
    cluster.run_command("export", table, tmp_path / "changes.csv", "--since", since)
    assert len((tmp_path / "changes.csv").read_text().splitlines()) == ROW_COUNT + 1

    # Half of these keys exist.
    overlap = make_rows(ROW_COUNT // 2, ROW_COUNT * 3 // 2, "new")
    cluster.run_command("import", table, write_file("new.csv", overlap))
    expected_totals = (ROW_COUNT * 3 // 2 + 1, ROW_COUNT)
    assert connection.execute(totals).fetchone() == expected_totals

    cluster.run_command("backup", tmp_path / "backup", table)
    connection.execute(f"DROP TABLE {table}")
    attached_count = count_attached_rows(cluster)
    cluster.run_command("restore", tmp_path / "backup")
    assert count_attached_rows(cluster) > attached_count
    assert connection.execute(totals).fetchone() == expected_totals
    connection.execute(f"DROP TABLE {table}")
