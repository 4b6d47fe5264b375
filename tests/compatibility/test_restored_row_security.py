"""A table that is restored without its policies shows no row that they hid."""

import tarfile

import pytest
from cluster_control import run_nyala
from compatibility.stored_row_security import EXPECTED_FLAGS, FIXTURE_PATH, write_backups
from compatibility.test_stored_data import start_servers_from_fixture

FLAG_QUERY = """
    SELECT oid::regclass::text, relrowsecurity, relforcerowsecurity FROM pg_class
    WHERE relkind = 'r' AND relnamespace::regnamespace::text IN ('public', 'sales')"""


@pytest.fixture
def stored_backups(tmp_path):
    with tarfile.open(FIXTURE_PATH) as archive:
        archive.extractall(tmp_path, filter="data")
    return tmp_path


def assert_row_security(cluster, expected_flags):
    session = cluster.open_connection()
    flags = {name: (enabled, forced) for name, enabled, forced in session.execute(FLAG_QUERY)}
    assert flags == expected_flags
    assert all(session.execute(f"TABLE {name}").fetchall() == [(1,)] for name in flags)
    session.execute("SET ROLE pg_read_all_data")
    visible_tables = {name for name in flags if session.execute(f"TABLE {name}").fetchall()}
    assert visible_tables == {name for name, (enabled, _) in flags.items() if not enabled}


@pytest.mark.parametrize("backup_name", ["whole", "tables"])
def test_row_security_survives_repeated_restores(create_cluster, tmp_path, backup_name):
    cluster = create_cluster(masters=1, tservers=1)
    write_backups(cluster, tmp_path)
    for source_name, next_name in [(backup_name, "second"), ("second", "third")]:
        cluster.open_connection().execute(f"DROP TABLE {', '.join(EXPECTED_FLAGS)}")
        result = cluster.run_command("restore", tmp_path / source_name, *EXPECTED_FLAGS)
        assert "row security is enabled without policies" in result.stderr
        cluster.run_command("backup", tmp_path / next_name, "--tables-only")
        assert_row_security(cluster, EXPECTED_FLAGS)
    cluster.restart_nodes("gateway-0")
    assert_row_security(cluster, EXPECTED_FLAGS)


@pytest.mark.parametrize("flags", [[], ["--tables-only"]])
def test_statements_of_an_old_backup_give_row_security(create_cluster, stored_backups, flags):
    cluster = create_cluster(masters=1, tservers=1)
    cluster.run_command("restore", stored_backups / "whole", *flags)
    cluster.run_command("backup", stored_backups / "new", "--tables-only")
    assert_row_security(cluster, EXPECTED_FLAGS)
    cluster.open_connection().execute(f"DROP TABLE {', '.join(EXPECTED_FLAGS)}")
    cluster.run_command("restore", stored_backups / "new")
    assert_row_security(cluster, EXPECTED_FLAGS)


def test_unknown_row_security_is_enabled_by_default(create_cluster, stored_backups):
    cluster = create_cluster(masters=1, tservers=1)
    result = cluster.run_command("restore", stored_backups / "tables", "sales.plain")
    assert "--assume-no-row-security" in result.stderr
    cluster.run_command("restore", stored_backups / "tables", "plain", "--assume-no-row-security")
    assert_row_security(cluster, {"sales.plain": (True, True), "plain": (False, False)})


def test_backups_around_the_first_upgraded_gateway_have_row_security(create_cluster, tmp_path):
    cluster = start_servers_from_fixture(create_cluster, "0.4.0-row-security")
    cluster.run_command("backup", tmp_path / "whole")
    cluster.run_command("backup", tmp_path / "tables", "--tables-only")
    cluster.start_cluster()
    cluster.run_command("backup", tmp_path / "upgraded", "--tables-only")
    for backup_name in ("whole", "tables", "upgraded"):
        cluster.open_connection().execute(f"DROP TABLE {', '.join(EXPECTED_FLAGS)}")
        cluster.run_command("restore", tmp_path / backup_name, "--tables-only")
        assert_row_security(cluster, EXPECTED_FLAGS)


def test_backup_without_admin_credentials_does_not_lose_row_security(create_cluster, tmp_path):
    cluster = start_servers_from_fixture(create_cluster, "0.4.0-row-security")
    authority, reader = cluster.directory / "credentials", tmp_path / "reader"
    run_nyala("credentials", "issue", authority, "--role", "read-only", "--output", reader)
    cluster.run_command("backup", tmp_path / "before", "--tables-only", "--credentials", reader)
    cluster.start_cluster()
    cluster.run_command("backup", tmp_path / "after", "--tables-only", "--credentials", reader)
    all_flags = dict.fromkeys(EXPECTED_FLAGS, (True, True))
    for backup_name, expected_flags in [("before", all_flags), ("after", EXPECTED_FLAGS)]:
        cluster.open_connection().execute(f"DROP TABLE {', '.join(EXPECTED_FLAGS)}")
        cluster.run_command("restore", tmp_path / backup_name)
        assert_row_security(cluster, expected_flags)
