"""Until an upgrade is finalized, a full tablet server may be one of 0.5.0, which cannot vote."""

import os

import nyala
import pytest
from cluster_control import fetch_page, wait_until
from compatibility.test_stored_cluster import create_stopped_cluster
from faults.disks import fill_disk, mount_small_disks
from sql.statements import execute_statements, try_statement

pytestmark = pytest.mark.slow

CREATE_ALERTS = "CREATE TABLE alerts (id int PRIMARY KEY) WITH (tablets = 1)"


@pytest.fixture
def old_cluster(network_namespace, mount_namespace, create_cluster):
    """Has cluster version 5, and a small disk on tserver-0."""
    cluster = create_stopped_cluster(create_cluster, "0.5.0")
    cluster.start_cluster()
    cluster.open_connection().execute("CREATE TABLE files (contents bytea) WITH (tablets = 1)")
    with mount_small_disks(cluster, "300m", "tserver-0"):
        yield cluster


def fill_first_server(cluster, session):
    address = cluster.get_node("tserver-0")["http_address"]
    password = cluster.get_status()["http_password"]

    def write_and_check_disk():
        fill_disk(cluster.directory / "tserver-0")
        # The server detects the full disk only once its WAL or a flush needs space.
        try_statement(session, f"INSERT INTO files VALUES ('\\x{os.urandom(1 << 18).hex()}')")
        return "\nnyala_disk_full 1" in fetch_page(address, "/metrics", password)[1]

    wait_until(write_and_check_disk)


def drop_before_write(cluster, session):
    """Returns the result of a commit that fails if, and only if, the tablet of `alerts` votes."""
    table = nyala.connect(cluster.directory).open_table("alerts")
    (new_id,) = session.execute("SELECT count(*) + 1 FROM alerts").fetchone()
    execute_statements(session, "BEGIN", "DROP TABLE alerts CASCADE")
    table.insert({"id": [new_id]})
    return try_statement(session, "COMMIT")


def test_drop_in_block_needs_no_vote_while_a_server_is_full(old_cluster):
    session = old_cluster.open_connection()
    session.execute(CREATE_ALERTS)
    assert drop_before_write(old_cluster, session) == "40001"

    def drop_on_full_server():
        fill_first_server(old_cluster, session)
        return drop_before_write(old_cluster, session) == "COMMIT"

    # The server can free some space of its own between those two steps.
    wait_until(drop_on_full_server)


@pytest.mark.parametrize("name", ["alerts", "recent_alerts"])
def test_drop_in_block_keeps_a_write_that_another_schema_would_get(old_cluster, name):
    session = old_cluster.open_connection()
    execute_statements(
        session,
        CREATE_ALERTS,
        "CREATE VIEW recent_alerts AS TABLE alerts",
        "CREATE SCHEMA fallback",
        f"CREATE TABLE fallback.{name} (id int PRIMARY KEY) WITH (tablets = 1)",
    )
    fill_first_server(old_cluster, session)
    assert drop_before_write(old_cluster, session) == "40001"
    assert try_statement(session, "TABLE alerts") == [(1,)]
    execute_statements(session, "BEGIN", "DROP TABLE alerts CASCADE", "COMMIT")
