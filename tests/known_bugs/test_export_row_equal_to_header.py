"""Import refuses an export whose row equals a header in which every name needs quotes.

journal/bugs/open/export-row-equal-to-header.md has the cause.
"""

from known_bugs.marks import assert_equal, deterministic_bug


@deterministic_bug
def test_exported_row_that_equals_a_quoted_header_survives(create_cluster, tmp_path):
    cluster = create_cluster(masters=1, tservers=1)
    path = tmp_path / "rows.csv"
    with cluster.open_connection() as session:
        session.execute('CREATE TABLE names ("last, first" text PRIMARY KEY)')
        session.execute("INSERT INTO names VALUES ('last, first')")
        cluster.run_command("export", "names", path)
        session.execute("DELETE FROM names")
        cluster.run_command("import", "names", path, check=False)
        assert_equal([("last, first",)], session.execute("TABLE names").fetchall())
