"""An exported CSV file cannot be imported if a row has the same text as the quoted column names.

journal/bug-export-row-equal-to-header.md has the cause.
"""

from known_bugs.marks import assert_equal, deterministic_bug


@deterministic_bug
def test_export_row_equal_to_header(create_cluster):
    cluster = create_cluster(masters=1)
    session = cluster.open_connection()
    for name in ("source", "target"):
        session.execute(f'CREATE TABLE {name} ("Order ID" text PRIMARY KEY, "Ship To" text)')
    session.execute("INSERT INTO source VALUES ('A1', 'Oslo')")
    session.execute("INSERT INTO source VALUES ('Order ID', 'Ship To')")
    path = cluster.scratch_directory / "orders.csv"
    cluster.run_command("export", "source", path)
    print(cluster.run_command("import", "target", path, check=False).stderr)
    assert_equal(
        *tuple(
            session.execute(f"TABLE {name} ORDER BY 1").fetchall() for name in ("source", "target")
        )
    )
