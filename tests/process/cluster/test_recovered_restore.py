"""A recovery of the masters treats restored sequences like any others."""

import subprocess

from cluster_control import run_nyala
from process.cluster.test_recovered_catalog import read_survivor_command, recover_masters
from sql.statements import try_statement


def test_restored_sequence_returns_no_value_until_setval(create_cluster):
    source = create_cluster(masters=1, tservers=1)
    session = source.open_connection()
    # The sequence's position in this log is beyond the end of the restored cluster's.
    for index in range(30):
        session.execute(f"CREATE ROLE analyst_{index}")
    session.execute("CREATE SEQUENCE numbers")
    session.execute("SELECT setval('numbers', 5)")
    source.run_command("backup", source.scratch_directory / "backup")

    cluster = create_cluster(tservers=1)
    cluster.stop_nodes("master-0")
    cluster.run_command("restore", source.scratch_directory / "backup")
    cluster.start_nodes("master-0")
    command = read_survivor_command(cluster)
    cluster.stop_nodes("master-1")
    assert try_statement(cluster.open_connection(), "SELECT nextval('numbers')") == [(6,)]
    with recover_masters(cluster, command) as session:
        assert try_statement(session, "SELECT nextval('numbers')") == "55000"


def test_backup_after_a_recovery_keeps_sequences_stopped(create_cluster):
    source = create_cluster(tservers=1)
    session = source.open_connection()
    source.stop_nodes("master-0")
    session.execute("CREATE SEQUENCE numbers; CREATE SEQUENCE confirmed")
    session.execute("CREATE TABLE invoices (code text PRIMARY KEY DEFAULT nextval('numbers'))")
    source.start_nodes("master-0")
    command = read_survivor_command(source)
    source.stop_nodes("master-1")
    session.execute("SELECT nextval('numbers')")
    with recover_masters(source, command) as session:
        session.execute("SELECT setval('confirmed', 5)")
        source.run_command("backup", source.scratch_directory / "backup")
        source.run_command("backup", source.scratch_directory / "tables", "invoices")
        reader = source.scratch_directory / "reader"
        authority = source.directory / "credentials"
        run_nyala("credentials", "issue", authority, "--role", "read-only", "--output", reader)
        flags = ["--masters", ",".join(source.get_status()["masters"]), "--credentials", reader]
        run_nyala("backup", *flags, source.scratch_directory / "reader-tables", "invoices")

    for name in ("tables", "reader-tables"):
        cluster = create_cluster(masters=1, tservers=1)
        assert "setval" in cluster.run_command("restore", source.scratch_directory / name).stderr
        session = cluster.open_connection()
        insert = "INSERT INTO invoices DEFAULT VALUES RETURNING code"
        assert try_statement(session, insert) == "2200H"
        session.execute("SELECT setval('numbers', 1)")
        assert try_statement(session, insert) == [("2",)]

    # The second round restores a backup of the restored cluster.
    for expected_value in (6, 1006):
        cluster = create_cluster(masters=1, tservers=1)
        cluster.run_command("restore", source.scratch_directory / "backup")
        session = cluster.open_connection()
        assert try_statement(session, "SELECT nextval('numbers')") == "55000"
        assert try_statement(session, "SELECT nextval('confirmed')") == [(expected_value,)]
        cluster.run_command("backup", cluster.scratch_directory / "backup")
        session.execute("SELECT setval('numbers', 1)")
        assert try_statement(session, "SELECT nextval('numbers')") == [(2,)]
        source = cluster


def lose_reservation(cluster):
    """Returns the command of a stopped master that missed the first value of `numbers`."""
    session = cluster.open_connection()
    cluster.stop_nodes("master-0")
    session.execute("CREATE SEQUENCE numbers")
    session.execute("CREATE TABLE invoices (code text PRIMARY KEY) WITH (tablets = 1)")
    cluster.start_nodes("master-0")
    command = read_survivor_command(cluster)
    cluster.stop_nodes("master-1")
    session.execute("INSERT INTO invoices VALUES (nextval('numbers'))")
    return command


def test_stale_counter_cannot_be_read(create_cluster):
    cluster = create_cluster(tservers=1)
    with recover_masters(cluster, lose_reservation(cluster)) as session:
        warnings = []
        session.add_notice_handler(lambda notice: warnings.append(notice.sqlstate))
        dump_command = ["pg_dump", cluster.get_dsn()]
        dump = subprocess.run(dump_command, capture_output=True, text=True)
        assert dump.returncode != 0, dump.stdout
        assert "call setval" in dump.stderr
        subprocess.check_output([*dump_command, "--schema-only"])
        assert try_statement(session, "SELECT * FROM pg_get_sequence_data('numbers')") == "55000"
        listing = "SELECT sequencename, last_value FROM pg_sequences"
        assert try_statement(session, listing) == [("numbers", None)]
        session.execute("SELECT setval('numbers', 1)")
        assert try_statement(session, listing) == [("numbers", 1)]
        assert warnings == ["55000"]
        assert b"setval('public.numbers', 1, true)" in subprocess.check_output(dump_command)


def test_backup_of_tables_stops_a_sequence_that_became_a_default_later(create_cluster):
    source = create_cluster(tservers=1)
    directory = source.scratch_directory
    with recover_masters(source, lose_reservation(source)) as session:
        session.execute("CREATE SEQUENCE later_numbers")
        session.execute(
            "CREATE TABLE quotes (code text PRIMARY KEY DEFAULT nextval('later_numbers'))"
        )
        session.execute("ALTER TABLE invoices ALTER code SET DEFAULT nextval('numbers')")
        source.run_command("backup", directory / "whole")
        source.run_command("backup", directory / "tables", "--tables-only")
    copy = create_cluster(masters=1, tservers=1)
    copy.run_command("restore", directory / "whole")
    copy.run_command("backup", directory / "copied-tables", "--tables-only")

    for name in ("tables", "copied-tables", "whole"):
        cluster = create_cluster(masters=1, tservers=1)
        cluster.run_command("restore", directory / name, "--tables-only")
        session = cluster.open_connection()
        assert try_statement(session, "SELECT nextval('numbers')") == "2200H", name
        assert try_statement(session, "SELECT nextval('later_numbers')") == [(1,)], name


def test_backup_of_tables_stops_the_sequence_of_a_computed_integer(create_cluster):
    source = create_cluster(tservers=1)
    with recover_masters(source, lose_reservation(source)) as session:
        session.execute("CREATE TABLE refunds (id int PRIMARY KEY DEFAULT -nextval('numbers'))")
        source.run_command("backup", source.scratch_directory / "tables", "refunds")
    cluster = create_cluster(masters=1, tservers=1)
    cluster.run_command("restore", source.scratch_directory / "tables")
    assert try_statement(cluster.open_connection(), "SELECT nextval('numbers')") == "2200H"
