"""A gateway that starts from a checkpoint has the catalog of one that has applied the whole log."""

import os
import re
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from random import Random

import psycopg
import pytest
from cluster_control import wait_until
from sql.ddl.random_definitions import generate_statement
from sql.statements import execute_statements, try_statement

# More statements than may follow a checkpoint. Each run leaves a new comment.
MANY_STATEMENTS = """
    DO $$ BEGIN FOR index IN 1..501 LOOP
        EXECUTE format('COMMENT ON SCHEMA public IS %L', gen_random_uuid());
    END LOOP; END $$
"""
TEMPORARY_OBJECTS = """
    CREATE TEMP TABLE scratch (id serial PRIMARY KEY, note text DEFAULT 'none' CHECK (note > ''));
    CREATE TEMP TABLE scratch_child (parent_id int REFERENCES scratch) INHERITS (scratch);
    CREATE TEMP TABLE scratch_ranges (id int) PARTITION BY RANGE (id);
    CREATE TEMP VIEW scratch_view AS TABLE scratch;
    COMMENT ON COLUMN scratch.id IS 'temporary'; GRANT SELECT ON scratch TO analyst
"""


def read_logs(cluster, gateway):
    return "".join(path.read_text() for path in cluster.directory.glob(f"{gateway}/gateway.log"))


def list_checkpoint_positions(cluster, action, gateway="gateway-*"):
    pattern = rf"{action} the catalog checkpoint at DDL log position (\d+)"
    return [int(position) for position in re.findall(pattern, read_logs(cluster, gateway))]


def force_checkpoint(cluster, session):
    session.execute(MANY_STATEMENTS)
    [(position,)] = session.execute(
        "SELECT label::int FROM pg_seclabel"
        " WHERE classoid = 'pg_am'::regclass AND provider = 'nyala'"
    )
    wait_until(lambda: max(list_checkpoint_positions(cluster, "saved"), default=0) >= position, 120)


def restart_from_checkpoint(cluster, gateway="gateway-0", **options):
    load_count = len(list_checkpoint_positions(cluster, "loaded", gateway))
    cluster.kill_nodes(gateway)
    cluster.start_nodes(gateway)
    assert re.findall("rejected the catalog checkpoint (.*)", read_logs(cluster, gateway)) == []
    assert len(list_checkpoint_positions(cluster, "loaded", gateway)) == load_count + 1
    return cluster.open_connection(gateway, **options)


def describe_catalog(cluster, gateway):
    """Returns pg_dumpall's lines, the IDs of tables and sequences, and the rows of all tables."""
    command = ["pg_dumpall", "--schema-only", "--database=nyala", "--restrict-key=key", "--dbname"]
    with cluster.open_connection(gateway) as session:
        environment = os.environ | {"PGPASSWORD": session.info.password}
        dump = subprocess.check_output([*command, session.info.dsn], text=True, env=environment)
        # Each gateway salts the superuser's initial password.
        dump = re.sub("(ALTER ROLE postgres .*) PASSWORD '[^']*'", r"\1", dump)
        # The later fields of a sequence's label include a position that differs between gateways.
        relations = session.execute("""
            SELECT oid::regclass::text, relkind, relnatts, (string_to_array(label, ' '))[:3]
            FROM pg_class LEFT JOIN pg_seclabel ON objoid = oid WHERE oid >= 16384
                AND relnamespace <> 'nyala'::regnamespace ORDER BY 1, 4
        """).fetchall()
        rows = [
            try_statement(session, f"SELECT source::text FROM {name} AS source ORDER BY 1")
            for name, kind, *_ in relations
            if kind in "rvm"
        ]
    return [*dump.splitlines(), *relations, *rows]


def count_catalog_rows(session):
    names = session.execute(
        "SELECT relname FROM pg_class WHERE relnamespace = 'pg_catalog'::regnamespace"
        " AND relkind = 'r' AND relname <> 'pg_statistic'"
    ).fetchall()
    return {name: try_statement(session, f"SELECT count(*) FROM {name}") for (name,) in names}


def run_random_statements(cluster, gateway, seed):
    """Returns the number that succeeded."""
    random = Random(seed)
    success_count = 0
    with cluster.open_connection(gateway) as session:
        for _ in range(150):
            try:
                session.execute(generate_statement(random))
                success_count += 1
            except psycopg.DatabaseError as error:
                assert error.sqlstate and error.sqlstate[:2] not in ("XX", "58"), error
    return success_count


@pytest.mark.parametrize("seed", range(2))
def test_random_ddl_on_two_gateways(create_cluster, seed):
    """gateway-2 never restarts, so its catalog stems from the log alone."""
    cluster = create_cluster(masters=1, tservers=1, gateways=3)
    for round_index in range(4):
        with ThreadPoolExecutor() as executor:
            futures = [
                executor.submit(run_random_statements, cluster, name, f"{seed}{round_index}{name}")
                for name in ("gateway-0", "gateway-1")
            ]
        assert sum(future.result() for future in futures) > 50
        # The last restart also replays the entries after a checkpoint.
        if round_index < 3:
            force_checkpoint(cluster, cluster.open_connection("gateway-0"))
        gateway = f"gateway-{round_index % 2}"
        restart_from_checkpoint(cluster, gateway)
        assert describe_catalog(cluster, gateway) == describe_catalog(cluster, "gateway-2")


def test_checkpoint_omits_temporary_objects(create_cluster):
    cluster = create_cluster(masters=1, tservers=1)
    session = cluster.open_connection()
    session.execute("CREATE ROLE analyst")
    expected_counts = count_catalog_rows(session)
    session.execute(TEMPORARY_OBJECTS)
    force_checkpoint(cluster, session)
    session = restart_from_checkpoint(cluster)
    assert count_catalog_rows(session) == expected_counts
    session.execute(TEMPORARY_OBJECTS)


def test_checkpoint_survives_master_failures_and_restore(create_cluster):
    cluster = create_cluster(masters=3, tservers=1)
    session = cluster.open_connection()
    insertion = "INSERT INTO orders DEFAULT VALUES"
    execute_statements(session, "CREATE TABLE orders (id serial PRIMARY KEY)", insertion)
    force_checkpoint(cluster, session)
    for master in cluster.list_node_names("master"):
        cluster.kill_nodes(master)
        restart_from_checkpoint(cluster).execute(insertion)
        cluster.start_nodes(master)
    cluster.restart_nodes(*cluster.list_node_names("master"))
    assert try_statement(restart_from_checkpoint(cluster), "SELECT count(*) FROM orders") == [(4,)]

    cluster.run_command("backup", cluster.scratch_directory / "backup")
    restored_cluster = create_cluster(masters=1, tservers=1)
    restored_cluster.run_command("restore", cluster.scratch_directory / "backup")
    wait_until(lambda: list_checkpoint_positions(restored_cluster, "saved"), 120)
    session = restart_from_checkpoint(restored_cluster)
    session.execute(insertion)
    assert try_statement(session, "SELECT count(*) FROM orders") == [(5,)]


def test_loaded_catalog_survives_backend_crash(create_cluster):
    cluster = create_cluster(masters=1, tservers=1)
    session = cluster.open_connection()
    insertion = "INSERT INTO orders DEFAULT VALUES"
    execute_statements(
        session,
        "CREATE TABLE orders (id serial PRIMARY KEY); CREATE UNLOGGED SEQUENCE tickets",
        insertion,
        "SELECT setval('tickets', 41)",
    )
    force_checkpoint(cluster, session)
    expected_catalog = describe_catalog(cluster, "gateway-0")
    session = restart_from_checkpoint(cluster)
    # This flushes the local log. Otherwise the crash can undo the load, and cause a replay.
    session.execute("CHECKPOINT")
    other_session = cluster.open_connection()
    os.kill(session.info.backend_pid, signal.SIGKILL)
    wait_until(lambda: try_statement(other_session, "SELECT 1") != [(1,)])
    wait_until(lambda: accepts_logins(cluster), 60)
    assert describe_catalog(cluster, "gateway-0") == expected_catalog
    session = cluster.open_connection()
    assert try_statement(session, "SELECT nextval('tickets')") == [(42,)]
    execute_statements(session, insertion, "TRUNCATE orders", "DROP TABLE orders")


def accepts_logins(cluster, **options):
    try:
        cluster.open_connection(**options).close()
    except psycopg.OperationalError:
        return False
    return True


def test_password_file_applies_until_ddl_sets_the_password(create_cluster):
    cluster = create_cluster(masters=1, tservers=1)
    force_checkpoint(cluster, cluster.open_connection())
    (cluster.directory / "credentials/gateway_password").write_text("from_file\n")
    session = restart_from_checkpoint(cluster, password="from_file")
    session.execute("ALTER ROLE postgres PASSWORD 'from_ddl'")
    force_checkpoint(cluster, session)
    restart_from_checkpoint(cluster, password="from_ddl")
    assert not accepts_logins(cluster, password="from_file")


def test_historical_reads_before_the_checkpoint(create_cluster):
    cluster = create_cluster(masters=1, tservers=1)
    session = cluster.open_connection()
    execute_statements(
        session,
        "CREATE TABLE orders (id int PRIMARY KEY); CREATE VIEW report AS TABLE orders",
        "INSERT INTO orders VALUES (1)",
    )
    [(timestamp,)] = session.execute("SHOW nyala.last_commit_timestamp")
    execute_statements(
        session,
        "INSERT INTO orders VALUES (2)",
        "CREATE OR REPLACE VIEW report AS SELECT -id AS id FROM orders",
    )
    force_checkpoint(cluster, session)

    def read_history(reader):
        reader.execute(f"SET nyala.snapshot_timestamp = '{timestamp}'")
        return [try_statement(reader, f"TABLE {name}") for name in ("orders", "report")]

    expected_outcomes = read_history(session)
    assert expected_outcomes[0] == [(1,)] and isinstance(expected_outcomes[1], str)
    assert read_history(restart_from_checkpoint(cluster)) == expected_outcomes


def test_gateway_loads_the_checkpoint_of_another(create_cluster):
    """gateway-1 misses all the DDL, and gateway-2 is paused until the checkpoint exists."""
    cluster = create_cluster(masters=1, tservers=1, gateways=3)
    cluster.kill_nodes("gateway-1")
    cluster.pause_nodes("gateway-2")
    session = cluster.open_connection("gateway-0")
    execute_statements(
        session,
        "CREATE TABLE orders (id serial PRIMARY KEY); CREATE VIEW report AS TABLE orders",
        "INSERT INTO orders DEFAULT VALUES",
    )
    force_checkpoint(cluster, session)
    session.execute("ALTER TABLE orders ADD note text")
    cluster.resume_nodes("gateway-2")
    restart_from_checkpoint(cluster, "gateway-1").execute("INSERT INTO orders DEFAULT VALUES")
    assert try_statement(session, "SELECT count(*) FROM report") == [(2,)]
    wait_until(lambda: accepts_logins(cluster, gateway="gateway-2"), 60)
    assert describe_catalog(cluster, "gateway-1") == describe_catalog(cluster, "gateway-2")
