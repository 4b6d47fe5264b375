"""A recovery of the masters treats restored sequences like any others."""

from cluster.test_recovered_catalog import read_survivor_command, recover_masters
from cluster_control import run_nyala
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
