"""No DDL makes the catalog or one of its entries too large to be delivered."""

import shutil

from cluster_control import read_peak_resident_bytes
from sql.statements import execute_statements, try_statement


def test_many_changes_of_a_large_table_make_a_small_entry(create_cluster):
    cluster = create_cluster(masters=1, tservers=1)
    execute_statements(
        cluster.open_connection(),
        "CREATE TABLE forms (id int PRIMARY KEY, body text DEFAULT repeat('x', 1000000))"
        " PARTITION BY RANGE (id) WITH (tablets = 1)",
        "ALTER TABLE forms " + ", ".join(f"ADD field_{index} int" for index in range(300)),
        """DO $$ BEGIN
            FOR bound IN 1..150 LOOP
                PERFORM nyala.add_range_partition('forms', bound - 1, bound);
                PERFORM nyala.drop_range_partition('forms', bound - 1, bound) WHERE bound > 1;
            END LOOP;
        END $$""",
    )
    cluster.stop_cluster()
    cluster.start_cluster()
    session = cluster.open_connection()
    assert try_statement(session, "SELECT field_299 FROM forms") == []
    assert try_statement(session, "SELECT * FROM nyala.list_range_partitions('forms')") == [
        ("0", "1")
    ]


def test_many_ranges_of_a_large_table_get_their_tablets(create_cluster):
    session = create_cluster(masters=1, tservers=1).open_connection()
    execute_statements(
        session,
        "CREATE TABLE forms (id int PRIMARY KEY, body text) PARTITION BY RANGE (id)"
        " WITH (tablets = 1)",
        f"ALTER TABLE forms ADD CHECK (body <> '{'x' * 1_000_000}') NOT VALID",
        "SELECT nyala.add_range_partition('forms', id, id + 1) FROM generate_series(1, 300) id",
    )
    assert (
        try_statement(session, "INSERT INTO forms SELECT generate_series(1, 300)") == "INSERT 0 300"
    )


def test_the_definitions_of_all_tables_are_limited(create_cluster):
    session = create_cluster(masters=1, tservers=1).open_connection()
    statement = (
        "CREATE TABLE forms_{} (id int PRIMARY KEY, body text DEFAULT repeat('x', 7000000))"
        " PARTITION BY RANGE (id)"
    )
    outcomes = [try_statement(session, statement.format(index)) for index in range(18)]
    assert outcomes == ["CREATE TABLE"] * 17 + ["54000"]
    assert try_statement(session, "DROP TABLE forms_0") == "DROP TABLE"
    assert try_statement(session, statement.format(17)) == "CREATE TABLE"
    # A worker that fetches all definitions at once is silent for so long that it can be evicted.
    [(worker_pid,)] = session.execute(
        "SELECT pid FROM pg_stat_activity WHERE backend_type = 'nyala catalog worker'"
    )
    assert read_peak_resident_bytes(worker_pid) < 2 * 17 * 7_000_000


def test_a_role_without_rights_cannot_fill_the_log(create_cluster):
    cluster = create_cluster(masters=1, tservers=1)
    cluster.open_connection().execute("CREATE ROLE visitor LOGIN PASSWORD 'secret'")
    long_text = "x" * (3 << 20)
    statement = f"ALTER ROLE visitor /* {long_text} */ SET work_mem = '8MB'"

    def run_as_visitor(text):
        with cluster.open_connection(user="visitor", password="secret") as visitor:
            visitor.execute("CREATE TEMPORARY TABLE scratch (note text)")
            return try_statement(visitor, text)

    assert run_as_visitor(statement) == "ALTER ROLE"
    cluster.stop_nodes("gateway-0")
    cluster.start_nodes("gateway-0")
    assert run_as_visitor(statement) == "54000"
    assert run_as_visitor(f"ALTER ROLE visitor SET search_path = '{long_text}'") == "54000"
    assert run_as_visitor("ALTER ROLE visitor PASSWORD 'secret'") == "ALTER ROLE"
    cluster.open_connection().execute("GRANT CREATE ON SCHEMA public TO visitor")
    assert run_as_visitor(statement) == "ALTER ROLE"


def test_a_master_joins_although_the_catalog_exceeds_a_message(create_cluster):
    cluster = create_cluster(tservers=1)
    session = cluster.open_connection()
    for _ in range(38):
        session.execute(f"ALTER ROLE postgres /* {'x' * (7 << 20)} */ SET work_mem = '8MB'")
    cluster.stop_nodes("master-2")
    shutil.rmtree(cluster.directory / "master-2")
    cluster.start_nodes("master-2")
    cluster.stop_nodes("master-1")
    assert try_statement(session, "CREATE ROLE analyst") == "CREATE ROLE"
