"""Statements on a table with a dropped column."""


def test_copy_ignores_the_default_of_a_dropped_column(create_cluster):
    session = create_cluster(masters=1, tservers=1).open_connection()
    session.execute("CREATE TABLE shipments (id int PRIMARY KEY, note text, a int, b int)")
    session.execute("ALTER TABLE shipments DROP note")
    for key in range(20):
        # Leaves other data in the memory that COPY allocates.
        session.execute("SELECT md5(n::text) FROM generate_series(1, 500) n ORDER BY 1")
        with session.cursor().copy("COPY shipments FROM STDIN") as copy:
            copy.write_row((key, 1, 2))
    assert sorted(session.execute("TABLE shipments")) == [(key, 1, 2) for key in range(20)]
