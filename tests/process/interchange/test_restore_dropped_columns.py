"""Dropped columns do not count against the column limit of a restored table."""


def test_a_table_that_has_had_over_1000_columns_is_restored(create_cluster):
    cluster = create_cluster(masters=1, tservers=1)
    session = cluster.open_connection()
    columns = ", ".join(f"old_{index} real" for index in range(600))
    session.execute(f"CREATE TABLE features (id int PRIMARY KEY, {columns}) WITH (tablets = 1)")
    for action in ("DROP old_{}", "ADD new_{} int"):
        session.execute(f"ALTER TABLE features {', '.join(map(action.format, range(500)))}")
    session.execute("INSERT INTO features (id, new_499) VALUES (1, 2)")
    cluster.run_command("backup", cluster.scratch_directory / "backup")
    session.execute("DROP TABLE features")
    cluster.run_command("restore", cluster.scratch_directory / "backup", "features")
    assert session.execute("SELECT id, new_499 FROM features").fetchall() == [(1, 2)]
