"""A whole restore replays its DDL log, whatever that or the new cluster's own log holds."""

import nyala
from cluster_control import run_nyala

OPTIONS = {"masters": 1, "tservers": 1}


def test_large_migrations_do_not_exhaust_the_lock_table(create_cluster):
    source, target = create_cluster(**OPTIONS), create_cluster(**OPTIONS)
    session = source.open_connection()
    for version in range(20):
        session.execute(
            "".join(f"CREATE VIEW view_{version}_{index} AS SELECT 1;" for index in range(400))
        )
    source.run_command("backup", source.scratch_directory / "backup")
    target.stop_nodes("gateway-0")
    (target.directory / "gateway-0" / "custom.conf").write_text(
        "max_connections = 10\nmax_locks_per_transaction = 32\nshared_buffers = 8MB\n"
    )
    target.start_nodes("gateway-0")
    run_nyala(
        "restore", source.scratch_directory / "backup", "--dir", target.directory, timeout=180
    )
    assert target.open_connection().execute("TABLE view_19_399").fetchall() == [(1,)]


def test_a_dropped_native_table_leaves_nothing_in_the_way(create_cluster):
    source, target = create_cluster(**OPTIONS), create_cluster(**OPTIONS)
    source.open_connection().execute("""
        CREATE ROLE alice; CREATE SCHEMA sales AUTHORIZATION alice;
        CREATE SEQUENCE numbers START 5; GRANT ALL ON numbers TO alice; SET ROLE alice;
        CREATE TABLE sales.orders (id int PRIMARY KEY DEFAULT nextval('numbers'));
        INSERT INTO sales.orders DEFAULT VALUES
    """)
    backup_directory = source.scratch_directory / "backup"
    source.run_command("backup", backup_directory)
    target.run_command("restore", backup_directory, "sales.orders")
    nyala.connect(target.directory).drop_table("sales.orders")
    target.run_command("restore", backup_directory)
    session = target.open_connection()
    assert session.execute("TABLE sales.orders").fetchall() == [(5,)]
    assert session.execute("SELECT nextval('numbers') > 5").fetchall() == [(True,)]
    assert "skipped a statement" not in (target.directory / "gateway-0" / "gateway.log").read_text()
