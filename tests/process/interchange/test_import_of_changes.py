"""An import applies a file of `nyala export --since`."""

import pytest
from process.interchange.table_helpers import (
    assert_rejected,
    create_table,
    make_table_name,
    read_rows,
)

COLUMNS = "id int PRIMARY KEY, version int NOT NULL, note text"


def export_changes(cluster, connection, table, statements, path):
    connection.execute(f"SELECT count(*) FROM {table}")
    (since,) = connection.execute("SHOW nyala.last_snapshot_timestamp").fetchone()
    connection.execute(statements.format(table))
    cluster.run_command("export", table, path, "--since", since)
    return path


@pytest.mark.parametrize("extension", ["csv", "parquet"])
@pytest.mark.parametrize("option", ["--no-atomic", "--atomic", "--ignore-unknown-columns"])
@pytest.mark.parametrize("columns", [COLUMNS, COLUMNS + ", _change text"], ids=["plain", "clash"])
def test_changes_make_a_copy_equal(cluster, connection, tmp_path, extension, option, columns):
    source, target = (create_table(connection, columns) for _ in range(2))
    for table in (source, target):
        connection.execute(f"INSERT INTO {table} SELECT generate_series(1, 4), 1, 'old'")
    statements = [
        "DELETE FROM {0} WHERE id IN (2, 3); UPDATE {0} SET note = NULL WHERE id = 1",
        "DELETE FROM {0} WHERE id = 1; INSERT INTO {0} VALUES (3, 2, 'new')",
    ]
    paths = [
        export_changes(cluster, connection, source, text, tmp_path / f"{index}.{extension}")
        for index, text in enumerate(statements)
    ]
    # The repetition deletes rows that are absent.
    for _ in range(2):
        cluster.run_command("import", target, *paths, option)
        assert len(read_rows(connection, target)) == 2
        assert read_rows(connection, target) == read_rows(connection, source)


def test_deletion_has_its_version_and_keeps_its_order(cluster, connection, write_file):
    table = make_table_name()
    connection.execute(f"CREATE TABLE {table} ({COLUMNS}) WITH (version_column = version)")
    connection.execute(f"INSERT INTO {table} VALUES (1, 5), (2, 5)")
    lines = ["1,4,delete", "2,5,delete", "3,1,upsert", "3,1,delete", "4,1,delete", "4,2,upsert"]
    path = write_file("rows.csv", "\n".join(["id,version,_change", *lines]))
    cluster.run_command("import", table, path)
    assert read_rows(connection, table) == ["(1,5,)", "(4,2,)"]
    connection.execute(f"DROP TABLE {table}")


def test_labels_are_stored_only_in_a_column_of_their_name(cluster, connection, write_file):
    path = write_file("rows.csv", "id,_change\n1,upsert\n2,delete\n")
    archive = create_table(connection, "id int, _change text")
    cluster.run_command("import", archive, path)
    assert read_rows(connection, archive) == ["(1,upsert)", "(2,delete)"]
    created = make_table_name()
    cluster.run_command("import", "--create", "--key=id", created, path)
    assert read_rows(connection, created) == ["(1)"]


@pytest.mark.parametrize(
    ("columns", "label", "message"),
    [
        ("id int", "delete", "no primary key"),
        ("id int PRIMARY KEY", "replaced", "earlier version"),
        ("id int PRIMARY KEY", "", "expected upsert or delete"),
    ],
)
def test_label_that_cannot_apply_is_rejected(
    cluster, connection, write_file, columns, label, message
):
    table = create_table(connection, columns)
    path = write_file("rows.csv", f"id,_change\n1,upsert\n2,{label}\n")
    assert_rejected(cluster, ["import", table, path, "--ignore-unknown-columns"], "line 3", message)
    assert read_rows(connection, table) == []
