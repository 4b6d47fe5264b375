"""A restored sequence does not return its last value again."""

import pytest
from process.interchange.table_helpers import make_table_name
from sql.statements import execute_statements, try_statement


@pytest.mark.parametrize(
    ("options", "expected_outcome"),
    [
        ("MAXVALUE 3", "2200H"),
        ("INCREMENT 10 MAXVALUE 25", "2200H"),
        ("INCREMENT -1 MINVALUE -3", "2200H"),
        ("MAXVALUE 4", [(4,)]),
        ("MAXVALUE 3 CYCLE", [(1,)]),
        ("START 8 MAXVALUE 9 CYCLE", [(2,)]),
    ],
)
def test_sequence_continues_after_two_restores(
    cluster, connection, tmp_path, options, expected_outcome
):
    name = make_table_name()
    execute_statements(
        connection,
        f"CREATE TABLE {name} (id int PRIMARY KEY,"
        f" number int GENERATED ALWAYS AS IDENTITY ({options})) WITH (tablets = 1)",
        f"INSERT INTO {name} (id) VALUES (1), (2), (3)",
    )
    for path in (tmp_path / "first", tmp_path / "second"):
        cluster.run_command("backup", path, name)
        connection.execute(f"DROP TABLE {name}")
        cluster.run_command("restore", path, name)
        connection.execute(f"DELETE FROM {name}")
    assert (
        try_statement(connection, f"INSERT INTO {name} VALUES (4) RETURNING number")
        == expected_outcome
    )
