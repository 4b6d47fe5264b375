"""See journal/bugs/open/title-above-text-names-columns.md."""

from known_bugs.marks import assert_equal, deterministic_bug
from sql.statements import try_statement


@deterministic_bug
def test_a_title_above_text_names_no_column(create_cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))
    cluster = create_cluster(masters=1, tservers=1)
    path = tmp_path / "stops.csv"
    path.write_text("Bus stops,Europe\ncode,city\nOSL,Oslo\nRIX,Riga\n")
    cluster.run_command("import", "--create", "t", path)
    rows = try_statement(cluster.open_connection(), "SELECT city FROM t ORDER BY 1")
    assert_equal([("Oslo",), ("Riga",)], rows)
