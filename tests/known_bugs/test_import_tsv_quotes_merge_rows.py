"""Two cells that hold only a quote make the import of a TSV file drop the rows between them, with
exit status 0.

journal/bug-import-tsv-quotes-merge-rows.md has the cause.
"""

from known_bugs.marks import assert_equal, deterministic_bug

DITTO_MARK = '"'
ROWS = list(enumerate(["fragile", DITTO_MARK, "keep dry", DITTO_MARK, "upright"], 1))


@deterministic_bug
def test_import_tsv_quotes_merge_rows(create_cluster):
    cluster = create_cluster(masters=1)
    cursor = cluster.open_connection().cursor()
    for name in ("source", "target"):
        cursor.execute(f"CREATE TABLE {name} (id int PRIMARY KEY, note text)")
    cursor.executemany("INSERT INTO source VALUES (%s, %s)", ROWS)
    path = cluster.scratch_directory / "notes.tsv"
    with cursor.copy("COPY (SELECT * FROM source ORDER BY id) TO STDOUT (HEADER)") as copy:
        path.write_bytes(b"".join(map(bytes, copy)))
    result = cluster.run_command("import", "target", path, check=False)
    print(result.stdout, result.stderr)
    assert_equal(
        [] if result.returncode else ROWS,
        cursor.execute("SELECT * FROM target ORDER BY id").fetchall(),
    )
