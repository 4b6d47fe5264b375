"""Native writes never bypass a CHECK constraint or a SQL default unless they are asked to."""

import nyala
import pytest
from process.interchange.table_helpers import assert_rejected, create_table, read_rows


def open_table(cluster, name, **options):
    return nyala.connect(cluster.directory, **options).open_table(name)


def test_a_check_rejects_only_the_writes_that_it_applies_to(cluster, connection):
    name = create_table(connection, "id int PRIMARY KEY, speed int CHECK (speed >= 0), note text")
    connection.execute(f"INSERT INTO {name} VALUES (1, 1, 'a'), (2, 2, 'b')")
    table = open_table(cluster, name)
    for write_rows, row in [
        (table.insert, {"id": 3, "speed": -1}),
        (table.upsert, {"id": 3, "note": "c"}),
        (table.update, {"id": 1, "speed": -1}),
    ]:
        with pytest.raises(nyala.Error, match=f'CHECK constraint "{name}_speed_check"'):
            write_rows([row])
    table.update([{"id": 1, "note": "c"}])
    table.delete([{"id": 2}])
    open_table(cluster, name, ignore_sql_rules=True).insert([{"id": 3, "speed": 3}])
    connection.execute(f"ALTER TABLE {name} DROP CONSTRAINT {name}_speed_check")
    open_table(cluster, name).insert([{"id": 4, "speed": -4}])
    assert read_rows(connection, name) == ["(1,1,c)", "(3,3,)", "(4,-4,)"]


def test_a_check_applies_to_a_table_that_was_opened_earlier(cluster, connection):
    name = create_table(connection, "id int PRIMARY KEY, speed int")
    table = open_table(cluster, name)
    table.insert([{"id": 1, "speed": 1}])
    connection.execute(f"ALTER TABLE {name} ADD CHECK (speed >= 0) NOT VALID")
    with pytest.raises(nyala.WriteError, match="CHECK constraint") as raised:
        table.insert([{"id": key, "speed": -1} for key in range(2, 100)])
    assert raised.value.result.counts == {nyala.RowOutcome.NOT_APPLIED: 98}
    assert read_rows(connection, name) == ["(1,1)"]


@pytest.mark.parametrize(
    ("column", "alteration", "expected_rows"),
    [
        ("value numeric(4,1) DEFAULT 7", None, ["(1,7.0)"]),
        ("value int CHECK (value > 0) NOT ENFORCED", None, ["(1,)"]),
        ("other int", "DROP other, ADD value int DEFAULT 7", ["(1,7)"]),
        ("value int DEFAULT 7", "ALTER value DROP DEFAULT, ALTER value SET DEFAULT 7", ["(1,7)"]),
        ("value int DEFAULT random(1, 9)", "ALTER value DROP DEFAULT", ["(1,)"]),
        ("value int DEFAULT random(1, 9)", None, []),
        ("value int DEFAULT 7", "ALTER value SET DEFAULT 8", []),
        ("value int DEFAULT 7", "ALTER value DROP DEFAULT", []),
        ("other int", "ADD value timestamptz DEFAULT now()", []),
    ],
)
def test_an_omitted_column_gets_its_sql_default_or_is_rejected(
    cluster, connection, column, alteration, expected_rows
):
    name = create_table(connection, f"id int PRIMARY KEY DEFAULT random(1, 9), {column}")
    if alteration:
        connection.execute(f"ALTER TABLE {name} {alteration}")
    table = open_table(cluster, name)
    if expected_rows:
        table.upsert([{"id": 1}])
    else:
        with pytest.raises(nyala.Error, match='omits column "value"'):
            table.upsert([{"id": 1}])
    assert read_rows(connection, name) == expected_rows
    table.upsert([{"id": 2, "value": None}])


def test_a_text_stored_column_rejects_only_invalid_text(cluster, connection):
    name = create_table(connection, "id int PRIMARY KEY, speed int")
    old_table = open_table(cluster, name)
    connection.execute(f"ALTER TABLE {name} ADD document jsonb, ADD code char(2) DEFAULT 'a'")
    old_table.upsert([{"id": 1, "speed": 1}])
    table = open_table(cluster, name)
    for write_rows in (table.insert, table.upsert, table.update):
        with pytest.raises(nyala.Error, match='column "document": invalid jsonb'):
            write_rows([{"id": 1, "document": "{"}])
    assert read_rows(connection, name) == ['(1,1,,"a ")']


def test_import_rejects_a_check_unless_it_is_told_to_ignore_it(cluster, connection, tmp_path):
    name = create_table(connection, "id int PRIMARY KEY CHECK (id > 0)")
    path = tmp_path / "rows.csv"
    path.write_text("id\n1\n")
    assert_rejected(cluster, ["import", name, path], f"{name}_id_check", "Nothing was imported")
    cluster.run_command("import", "--ignore-sql-rules", name, path)
    assert read_rows(connection, name) == ["(1)"]
