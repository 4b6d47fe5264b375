"""A role's CONNECTION LIMIT counts its sessions on all gateways."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from cluster_control import wait_until


@pytest.fixture
def limited_cluster(create_cluster):
    cluster = create_cluster(masters=1, tservers=1, gateways=2)
    cluster.open_connection().execute("""
        CREATE USER analyst PASSWORD 'secret' CONNECTION LIMIT 2;
        CREATE USER clerk PASSWORD 'secret' CONNECTION LIMIT 1;
        CREATE USER administrator SUPERUSER PASSWORD 'secret' CONNECTION LIMIT 1""")
    return cluster


def try_login(cluster, gateway_index, role="analyst"):
    """Returns None if the role has too many connections."""
    try:
        return cluster.open_connection(f"gateway-{gateway_index}", user=role, password="secret")
    except psycopg.OperationalError as error:
        assert "too many connections for role" in str(error)
        return None


def test_limit_applies_to_all_gateways(limited_cluster):
    cluster = limited_cluster
    sessions = [try_login(cluster, index) for index in range(2)]
    assert all(sessions)
    assert [try_login(cluster, index) for index in range(2)] == [None, None]
    assert try_login(cluster, 1, "clerk")
    administrators = [try_login(cluster, index, "administrator") for index in range(2)]
    assert all(administrators)
    sessions[0].close()
    assert wait_until(lambda: try_login(cluster, 1))


def test_concurrent_logins_do_not_exceed_the_limit(limited_cluster):
    with ThreadPoolExecutor(8) as executor:
        sessions = list(executor.map(lambda index: try_login(limited_cluster, index % 2), range(8)))
    assert sum(map(bool, sessions)) <= 2


def test_failures_do_not_keep_a_role_out(limited_cluster):
    cluster = limited_cluster
    lost_session = try_login(cluster, 1, "clerk")
    assert lost_session
    cluster.kill_nodes("gateway-1")
    assert wait_until(lambda: try_login(cluster, 0, "clerk"))
    cluster.kill_nodes("master-0")
    sessions = [try_login(cluster, 0) for _ in range(3)]
    assert list(map(bool, sessions)) == [True, True, False]


def test_counts_follow_renames_and_drops(limited_cluster):
    cluster = limited_cluster
    session = try_login(cluster, 1, "clerk")
    assert session
    administrator = cluster.open_connection("gateway-0")
    administrator.execute("ALTER ROLE clerk RENAME TO auditor")
    assert try_login(cluster, 0, "auditor") is None
    administrator.execute("DROP ROLE auditor")
    administrator.execute("CREATE USER auditor PASSWORD 'secret' CONNECTION LIMIT 1")
    assert try_login(cluster, 0, "auditor")


def test_sessions_count_while_their_gateway_delays_ddl(limited_cluster):
    cluster = limited_cluster
    session = try_login(cluster, 1, "clerk")
    assert session
    administrator, blocker = (cluster.open_connection(f"gateway-{index}") for index in range(2))
    administrator.execute("CREATE TABLE t (id int PRIMARY KEY) WITH (tablets = 1)")
    blocker.execute("BEGIN; TABLE t; SAVEPOINT s")
    with ThreadPoolExecutor() as executor:
        executor.submit(blocker.execute, "SELECT pg_sleep(8)")
        ddl = executor.submit(administrator.execute, "ALTER TABLE t ADD note text")
        while not ddl.done():
            assert try_login(cluster, 0, "clerk") is None
