"""Statements on a table with a dropped column."""


def test_copy_ignores_the_default_of_a_dropped_column(create_cluster):
    cluster = create_cluster(masters=1, tservers=1)
    with cluster.open_connection() as owner:
        owner.execute("CREATE TABLE shipments (id int PRIMARY KEY, a int, note text, b int)")
        owner.execute("ALTER TABLE shipments DROP note")
    session = cluster.open_connection()
    for key in range(20):
        # Leaves other data in the memory that COPY allocates.
        session.execute("SELECT md5(n::text) FROM generate_series(1, 500) n ORDER BY 1")
        with session.cursor().copy("COPY shipments (id, a, b) FROM STDIN") as copy:
            copy.write_row((key, 1, 2))
    assert sorted(session.execute("TABLE shipments")) == [(key, 1, 2) for key in range(20)]
