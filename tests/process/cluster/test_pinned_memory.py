"""Replicas, schemas and rowset summaries, which no flush releases, keep the memory limit."""

import json
from urllib.error import HTTPError
from urllib.request import urlopen

import nyala
import psycopg
import pytest
from cluster_control import wait_until
from faults.memory import assert_nodes_within

LIMIT_MIB = 256
WIDE_COLUMNS = ", ".join(f"value_{index} bigint" for index in range(998))


def create_wide_table(session, name, tablet_count, key_type="bigint"):
    session.execute(
        f"CREATE TABLE {name} (id {key_type} PRIMARY KEY, {WIDE_COLUMNS}) "
        f"WITH (tablets = {tablet_count})"
    )


def restart_with_small_limit(cluster):
    cluster.stop_nodes("tserver-0")
    cluster.run_command("cluster", "start", "--memory-limit", f"{LIMIT_MIB}MiB")
    wait_until(lambda: cluster.run_command("check", check=False).returncode == 0)


def get_cluster_status(cluster):
    return json.loads(cluster.run_command("status", "--json").stdout)


def has_problem(cluster, text):
    return any(text in each["description"] for each in get_cluster_status(cluster)["problems"])


def read_health_pages(cluster):
    """Returns the text of /health on all live tablet servers."""
    pages = []
    for server in get_cluster_status(cluster)["servers"]:
        if server["is_live"]:
            try:
                pages.append(urlopen(f"http://{server['http_address']}/health", timeout=30).read())
            except HTTPError as error:
                pages.append(error.read())
    return b"".join(pages).decode()


def test_tables_that_cannot_fit_are_rejected(create_cluster):
    cluster = create_cluster(tservers=1, masters=1, memory_limit=f"{LIMIT_MIB}MiB")
    session = cluster.open_connection()
    with pytest.raises(psycopg.errors.ProgramLimitExceeded, match="--memory-limit"):
        create_wide_table(session, "readings", 3000)
    create_wide_table(session, "readings", 400)
    with pytest.raises(psycopg.errors.ProgramLimitExceeded, match="--memory-limit"):
        create_wide_table(session, "forecasts", 400)
    session.execute("CREATE TABLE notes (id int PRIMARY KEY)")
    additions = ", ".join(f"ADD {name} text DEFAULT repeat('x', 600000)" for name in "abcd")
    for statement in [
        "CREATE TABLE narrow (id int PRIMARY KEY) WITH (tablets = 30000)",
        "CREATE TABLE forms (id int PRIMARY KEY, body text DEFAULT repeat('x', 7000000))",
        f"ALTER TABLE notes {additions}",
    ]:
        with pytest.raises(psycopg.errors.ProgramLimitExceeded, match="--memory-limit"):
            session.execute(statement)
    for has_rows in (False, True):
        with session.transaction():
            session.execute("DROP TABLE readings")
            create_wide_table(session, "readings", 400)
            if has_rows:
                session.execute("INSERT INTO readings VALUES (1)")
    removals = ", ".join(f"DROP value_{index}" for index in range(800))
    session.execute(f"ALTER TABLE readings {removals}")
    create_wide_table(session, "forecasts", 400)
    assert_nodes_within(cluster, LIMIT_MIB)


def test_tablets_share_a_large_schema(create_cluster):
    cluster = create_cluster(tservers=1, masters=1, memory_limit=f"{LIMIT_MIB}MiB")
    session = cluster.open_connection()
    session.execute(
        "CREATE TABLE forms (id int PRIMARY KEY, body text DEFAULT repeat('x', 1000000)) "
        "WITH (tablets = 200)"
    )
    session.execute("ALTER TABLE forms ADD version int DEFAULT 7")
    session.execute("INSERT INTO forms SELECT generate_series(1, 1000), ''")
    assert_nodes_within(cluster, LIMIT_MIB)
    restart_with_small_limit(cluster)
    assert session.execute("SELECT sum(version) FROM forms").fetchone() == (7000,)
    assert_nodes_within(cluster, LIMIT_MIB)


def test_server_with_too_many_wide_tablets_rejects_further_rows(create_cluster):
    cluster = create_cluster(tservers=1, masters=1, memory_limit="1GiB")
    session = cluster.open_connection()
    create_wide_table(session, "readings", 3000)
    session.execute("CREATE TABLE events (id bigint PRIMARY KEY)")
    session.execute("INSERT INTO events VALUES (1), (2)")
    restart_with_small_limit(cluster)
    assert_nodes_within(cluster, LIMIT_MIB)

    # The first row of a tablet adds 32 kB of metadata.
    table = nyala.connect(cluster.directory, timeout_seconds=5).open_table("readings")
    for first_id in range(0, 10_000, 20):
        try:
            table.upsert({"id": list(range(first_id, first_id + 20))})
        except nyala.WriteError as error:
            if "memory is full" in str(error):
                break
    else:
        pytest.fail("no write was refused")
    wait_until(lambda: has_problem(cluster, "is full, so it rejects writes"))
    assert "memory is full" in read_health_pages(cluster)
    assert_nodes_within(cluster, LIMIT_MIB)

    session.execute("DELETE FROM events WHERE id = 1")
    assert session.execute("SELECT id FROM events").fetchall() == [(2,)]
    session.execute("DROP TABLE readings")
    session.execute("INSERT INTO events VALUES (3)")


@pytest.mark.parametrize("is_killed", [False, True])
def test_replicas_that_do_not_fit_wait_for_another_server(create_cluster, is_killed):
    cluster = create_cluster(tservers=4, masters=1, memory_limit=f"{LIMIT_MIB}MiB")
    session = cluster.open_connection()
    session.execute("CREATE TABLE events (id bigint PRIMARY KEY)")
    # With these keys, the first row of a tablet adds 100 kB of metadata.
    create_wide_table(session, "readings", 880, key_type="text")
    for first_id in range(0, 5000, 100):
        session.execute(
            f"INSERT INTO readings SELECT rpad(({first_id} + generate_series(1, 100))::text, 14000)"
        )

    address = cluster.get_node("tserver-3")["address"]
    if is_killed:
        cluster.kill_nodes("tserver-3")
    result = cluster.run_command("server", "decommission", address, check=False)
    session.execute("INSERT INTO events SELECT generate_series(1, 100)")
    assert "too little memory" in result.stderr
    assert has_problem(cluster, "too little memory")
    assert "too little memory" in read_health_pages(cluster)

    cluster.run_command("cluster", "start", "--tservers", "5")
    cluster.run_command("server", "decommission", address)
    wait_until(lambda: "degraded" not in read_health_pages(cluster))
    assert session.execute("SELECT count(*) FROM readings").fetchone() == (5000,)
