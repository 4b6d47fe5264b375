"""Exported snapshots, and the features whose state is local to one gateway."""

import subprocess

import psycopg
import pytest
from cluster_control import Cluster
from sql.write_comparison import fetch_rows, fetch_value

GATEWAYS = ["gateway-0", "gateway-1"]


@pytest.fixture(scope="module")
def two_gateways(tmp_path_factory):
    cluster = Cluster(tmp_path_factory.mktemp("two_gateways"))
    try:
        cluster.start_cluster(masters=1, tservers=1, gateways=2, memory_limit="1GiB")
        with cluster.open_connection() as connection:
            for table in ("first", "second"):
                connection.execute(f"CREATE TABLE {table} (id int PRIMARY KEY, version int)")
                connection.execute(f"INSERT INTO {table} SELECT generate_series(1, 10), 0")
        yield cluster
    finally:
        cluster.destroy_cluster()


@pytest.fixture
def connect(two_gateways):
    connections = []

    def open_connection(gateway="gateway-0"):
        connections.append(two_gateways.open_connection(gateway))
        return connections[-1]

    yield open_connection
    for connection in connections:
        connection.close()


def write_next_version(connection):
    version = fetch_value(connection, "SELECT max(version) + 1 FROM first")
    for table in ("first", "second"):
        connection.execute(f"UPDATE {table} SET version = {version}")
    return version


@pytest.mark.parametrize("gateway", GATEWAYS)
@pytest.mark.parametrize("isolation", ["READ COMMITTED", "REPEATABLE READ"])
def test_imported_snapshot_has_the_exported_rows(connect, gateway, isolation):
    exporter, importer, writer = connect(), connect(gateway), connect()
    version = write_next_version(writer)
    exporter.execute(f"BEGIN ISOLATION LEVEL {isolation}")
    identifier = fetch_value(exporter, "SELECT pg_export_snapshot()")
    write_next_version(writer)
    importer.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    importer.execute(f"SET TRANSACTION SNAPSHOT '{identifier}'")
    query = "SELECT version FROM first UNION SELECT version FROM second"
    assert fetch_rows(importer, query) == [(version,)]
    assert fetch_rows(exporter, query) == [(version + (isolation == "READ COMMITTED"),)]
    importer.execute("COMMIT")
    assert fetch_rows(importer, query) == [(version + 1,)]


@pytest.mark.parametrize("gateway", GATEWAYS)
@pytest.mark.parametrize(
    ("preamble", "suffix", "sqlstate"),
    [
        ("BEGIN", "", "0A000"),
        ("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1", "", "25001"),
        ("BEGIN ISOLATION LEVEL REPEATABLE READ", "0", "22023"),
    ],
)
def test_rejects_invalid_import(connect, gateway, preamble, suffix, sqlstate):
    exporter, importer = connect(), connect(gateway)
    exporter.execute("BEGIN")
    identifier = fetch_value(exporter, "SELECT pg_export_snapshot()")
    importer.execute(preamble)
    with pytest.raises(psycopg.Error) as error:
        importer.execute(f"SET TRANSACTION SNAPSHOT '{identifier}{suffix}'")
    assert error.value.sqlstate == sqlstate


def test_parallel_dump_reads_one_snapshot(two_gateways, connect, tmp_path):
    exporter, writer = connect(), connect()
    version = write_next_version(writer)
    exporter.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    identifier = fetch_value(exporter, "SELECT pg_export_snapshot()")
    write_next_version(writer)
    options = ["--jobs=2", "--format=directory", "--compress=0", f"--snapshot={identifier}"]
    subprocess.run(
        ["pg_dump", two_gateways.get_dsn("gateway-0"), *options, "--file", tmp_path / "dump"],
        check=True,
    )
    files = [path for path in (tmp_path / "dump").glob("*.dat") if path.name != "toc.dat"]
    rows = [line for path in files for line in path.read_text().splitlines() if "\t" in line]
    assert sorted(rows) == sorted(2 * [f"{row_id}\t{version}" for row_id in range(1, 11)])


@pytest.mark.parametrize(
    "statement",
    [
        *(
            f"SELECT pg_{attempt}advisory_{scope}lock{mode}({key})"
            for attempt in ("", "try_")
            for scope in ("", "xact_")
            for mode in ("", "_shared")
            for key in ("1", "1, 2")
        ),
        "DO $$ BEGIN IF pg_try_advisory_lock(1) THEN NULL; END IF; END $$",
        "LISTEN changes",
        "NOTIFY changes",
        "SELECT pg_notify('changes', '')",
        "SELECT txid_current()",
        "SELECT pg_current_xact_id()",
    ],
)
def test_only_the_primary_gateway_serves_local_state(connect, statement):
    connect("gateway-0").execute(statement)
    secondary = connect("gateway-1")
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="primary gateway"):
        secondary.execute(statement)
    secondary.execute("SELECT pg_advisory_unlock_all(); UNLISTEN *")


@pytest.mark.parametrize(
    "call",
    [
        "pg_xact_status('3')",
        "pg_current_snapshot()",
        "pg_current_xact_id_if_assigned()",
        "pg_logical_emit_message(true, 'prefix', 'content')",
    ],
)
def test_rejects_functions_of_local_storage(connect, call):
    with pytest.raises(psycopg.errors.FeatureNotSupported):
        connect().execute(f"SELECT {call}")
