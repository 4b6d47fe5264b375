"""A table that is restored alone lacks its partitions, and its version column if it has no key.

journal/bugs/open/table-restore-loses-partitions.md has the cause.
"""

import pytest
from known_bugs.marks import assert_equal, deterministic_bug
from sql.statements import try_statement


@deterministic_bug
@pytest.mark.parametrize(
    ("definition", "query"),
    [
        (
            """CREATE TABLE t (id int PRIMARY KEY) PARTITION BY RANGE (id);
            CREATE TABLE part PARTITION OF t FOR VALUES FROM (0) TO (9)""",
            "SELECT count(*) FROM part",
        ),
        (
            "CREATE TABLE t (id int, version int NOT NULL) WITH (version_column = version)",
            "SELECT 'version_column=version' = ANY (reloptions) FROM pg_class WHERE relname = 't'",
        ),
    ],
    ids=["partition", "version_column"],
)
def test_definition_is_restored_with_its_table(create_cluster, tmp_path, definition, query):
    cluster = create_cluster(masters=1, tservers=1, memory_limit="256MiB")
    session = cluster.open_connection()
    session.execute(definition)
    expected_rows = session.execute(query).fetchall()
    cluster.run_command("backup", tmp_path / "backup", "t")
    session.execute("DROP TABLE t")
    cluster.run_command("restore", tmp_path / "backup")
    assert_equal(expected_rows, try_statement(session, query))
