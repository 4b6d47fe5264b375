"""Import stores a repeated CSV header as a row if its quoting or letter case differs from the
first.

journal/bug-import-repeated-header-stored.md has the cause.
"""

from known_bugs.marks import assert_equal, deterministic_bug

SECOND_HEADERS = ['"code","city"', "Code,City"]


@deterministic_bug
def test_import_repeated_header_stored(create_cluster):
    header_rows = []
    cluster = create_cluster(masters=1)
    session = cluster.open_connection()
    session.execute("CREATE TABLE t (code text PRIMARY KEY, city text)")
    path = cluster.scratch_directory / "depots.csv"
    for header in SECOND_HEADERS:
        path.write_text(f"code,city\nOSL,Oslo\n{header}\nBER,Berlin\n")
        cluster.run_command("import", "t", path, check=False)
        header_rows += session.execute(
            "DELETE FROM t WHERE lower(code) = 'code' RETURNING *"
        ).fetchall()
    assert_equal([], header_rows)
