"""A cluster works although its DDL log has entries that its own version could not replay."""

import psycopg
import pytest
from compatibility.stored_ddl_log import FIXTURE_NAME
from compatibility.test_stored_data import start_from_fixture
from sql.statements import try_statement

EXPECTED_OUTCOMES = {
    "TABLE documents": [(1, "'truck':1")],
    "TABLE orders": [(1, 7)],
    "TABLE drives": [(1, "C:\\")],
    "TABLE literals": [("\\", "; CREATE ROLE injected; --")],
    "SELECT field_299 FROM forms": [],
    "SELECT get_version()": [(2,)],
    "SELECT polname FROM pg_policy": [("names",)],
    "SELECT to_regrole('injected'), to_regrole('analyst')": [(None, None)],
    "SELECT has_table_privilege('tenant', 'salaries', 'SELECT')": [(False,)],
    "SELECT has_table_privilege('application', 'salaries', 'SELECT')": [(False,)],
    "SELECT has_table_privilege('contractor', 'salaries', 'SELECT')": [(False,)],
    "SELECT rolcanlogin FROM pg_roles WHERE rolname LIKE 'dropped_role_%'": [],
}


def check_catalog(cluster):
    session = cluster.open_connection()
    assert {
        query: try_statement(session, query) for query in EXPECTED_OUTCOMES
    } == EXPECTED_OUTCOMES
    application = cluster.open_connection(user="application", password="secret")
    assert try_statement(application, "SELECT current_user") == [("tenant",)]
    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        cluster.open_connection(user="contractor", password="secret")
    session.execute("COMMENT ON TABLE forms IS 'upgraded'")


def test_every_entry_is_replayed_also_from_a_backup(create_cluster):
    cluster = start_from_fixture(create_cluster, FIXTURE_NAME)
    check_catalog(cluster)
    cluster.run_command("backup", cluster.scratch_directory / "backup")
    restored_cluster = create_cluster(masters=1, tservers=1)
    restored_cluster.run_command("restore", cluster.scratch_directory / "backup")
    check_catalog(restored_cluster)
