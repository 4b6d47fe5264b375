"""One cell with a decimal comma makes import store the other values of its column a thousand times
too large.

journal/bug-import-one-cell-rescales-column.md has the cause.
"""

from decimal import Decimal

from known_bugs.marks import assert_equal, deterministic_bug


@deterministic_bug
def test_import_one_cell_rescales_column(create_cluster):
    cluster = create_cluster(masters=1)
    session = cluster.open_connection()
    session.execute("CREATE TABLE parcels (id int PRIMARY KEY, weight numeric(10, 3))")
    path = cluster.scratch_directory / "parcels.csv"
    last_line = '2000,"0,5"'
    path.write_text(
        "\n".join(["id,weight", *(f"{row_id},1.250" for row_id in range(2000)), last_line])
    )
    result = cluster.run_command("import", "parcels", path, check=False)
    print(result.stdout, result.stderr)
    assert_equal(
        [] if result.returncode else [(Decimal("1.250"),)],
        session.execute("SELECT DISTINCT weight FROM parcels WHERE id < 2000").fetchall(),
    )
