"""Import drops the last character of a windows-1255 or windows-1258 file that has no final line
break.

journal/bug-import-drops-last-character.md has the cause.
"""

from known_bugs.marks import assert_equal, deterministic_bug

CITIES = {"windows-1255": "\u05d7\u05d9\u05e4\u05d4", "windows-1258": "Hanoi"}


@deterministic_bug
def test_import_drops_last_character(create_cluster):
    stored_cities = {}
    cluster = create_cluster(masters=1)
    session = cluster.open_connection()
    session.execute("CREATE TABLE t (id int PRIMARY KEY, city text)")
    path = cluster.scratch_directory / "cities.csv"
    for encoding, city in CITIES.items():
        path.write_bytes((f"id,city\r\n1,{city}" + ("")).encode(encoding))
        cluster.run_command("import", "--encoding", encoding, "t", path)
        stored_cities[encoding] = session.execute("SELECT city FROM t").fetchone()[0]
    assert_equal(CITIES, stored_cities)
