"""A dump keeps the tombstones of a table with a version column."""

import subprocess
import uuid
from contextlib import suppress

import nyala
import pyarrow as pa
import pytest
from psycopg.conninfo import make_conninfo
from sql.client_programs import run_program
from sql.write_comparison import fetch_rows, fetch_value

DEFINITIONS = r"""
CREATE DOMAIN remark AS text NOT NULL;
CREATE TYPE stage AS ENUM ('idle');
CREATE TABLE trucks (
    unused int, note remark, version date NOT NULL, code text, stage stage, id int,
    CONSTRAINT "Truck key" PRIMARY KEY (id, code, stage)
) WITH (version_column = version, tablets = 2);
ALTER TABLE trucks DROP unused;
CREATE TABLE empty_trucks (id int PRIMARY KEY, version int NOT NULL) PARTITION BY RANGE (id)
    WITH (version_column = version);
CREATE TABLE low_trucks PARTITION OF empty_trucks FOR VALUES FROM (0) TO (10);
CREATE TABLE new_trucks (id int PRIMARY KEY, version int NOT NULL) WITH (version_column = version);
COMMENT ON CONSTRAINT "Truck key" ON trucks IS 'by ID';
"""
INSERTS = r"""
INSERT INTO trucks SELECT 'tombstone', date '2024-01-01' + {0}, E'é\\N\t\r\n', 'moving', id
    FROM generate_series(1, 20000) id;
INSERT INTO empty_trucks VALUES (1, {0});
INSERT INTO new_trucks VALUES (1, {0});
"""
COUNTS = """SELECT (SELECT count(*) FROM trucks), (SELECT count(*) FROM empty_trucks),
    (SELECT max(version) FROM new_trucks)"""


@pytest.fixture
def deleted_rows(session):
    session.execute(DEFINITIONS)
    session.execute("ALTER TYPE stage RENAME VALUE 'idle' TO 'moving'")
    session.execute(INSERTS.format(5))
    session.execute("DELETE FROM trucks WHERE id > 100; DELETE FROM empty_trucks")


@pytest.mark.parametrize(
    ("dump_flags", "restore_flags"),
    [
        (["-Fp", "--clean", "--encoding=latin1"], []),
        (["-Fp", "--clean"], ["--single-transaction"]),
        (["-Fc"], ["--clean"]),
        (["-Fc"], ["--clean", "--single-transaction"]),
        (["-Fd", "--jobs=2"], ["--clean", "--jobs=4"]),
        (["-Fc", "--data-only"], []),
    ],
)
def test_outdated_rows_stay_deleted(
    cluster, session, schema_name, deleted_rows, tmp_path, dump_flags, restore_flags
):
    dsn, path = cluster.get_dsn(), tmp_path / "dump"

    def dump_schema():
        script = run_program("pg_dump", "--schema-only", "-n", schema_name, dsn)
        return [line for line in script.splitlines() if "restrict " not in line]

    expected_schema = dump_schema()
    run_program("pg_dump", *dump_flags, "-n", schema_name, "-f", path, dsn)
    session.execute("TRUNCATE trucks, empty_trucks, new_trucks")
    if "-Fp" in dump_flags:
        run_program("psql", "-X", "-vON_ERROR_STOP=1", *restore_flags, "-f", path, dsn)
    else:
        run_program("pg_restore", *restore_flags, "-d", dsn, path)
    assert dump_schema() == expected_schema
    session.execute(INSERTS.format(5))
    assert fetch_rows(session, COUNTS) == [(100, 0, 5)]
    session.execute(INSERTS.format(6))
    assert fetch_rows(session, COUNTS) == [(20000, 1, 6)]


def test_restored_key_and_tombstones_reach_a_replaying_gateway(create_cluster, tmp_path):
    cluster = create_cluster(masters=1, tservers=1)
    cluster.open_connection().execute(
        DEFINITIONS.replace("'idle'", "'moving'") + INSERTS.format(5) + "DELETE FROM trucks"
    )
    run_program("pg_dump", "-Fc", "-f", tmp_path / "dump", cluster.get_dsn())
    run_program("pg_restore", "--clean", "-d", cluster.get_dsn(), tmp_path / "dump")
    cluster.restart_nodes("gateway-0")
    session = cluster.open_connection()
    session.execute(INSERTS.format(4))
    assert fetch_rows(session, COUNTS) == [(0, 1, 5)]


def test_a_restored_schema_has_no_tombstones(cluster, session, schema_name, deleted_rows, tmp_path):
    dsn, path = cluster.get_dsn(), tmp_path / "dump"
    run_program("pg_dump", "-Fc", "-n", schema_name, "-f", path, dsn)
    run_program("pg_restore", "--clean", "--schema-only", "-d", dsn, path)
    session.execute(INSERTS.format(1))
    assert fetch_rows(session, COUNTS) == [(20000, 1, 1)]


def test_other_readers_get_no_tombstones(cluster, session, schema_name, deleted_rows):
    with session.cursor().copy("COPY empty_trucks TO stdout;") as copy:
        assert list(copy) == []
    role = f"reader_{uuid.uuid4().hex}"
    session.execute(f"""
        CREATE ROLE {role}; GRANT USAGE ON SCHEMA {schema_name} TO {role};
        GRANT SELECT ON empty_trucks, low_trucks TO {role}""")
    for flag in "--inserts", f"--role={role}":
        command = ["pg_dump", "--data-only", "-t", f"{schema_name}.empty_trucks", flag]
        result = subprocess.run([*command, cluster.get_dsn()], capture_output=True, text=True)
        assert result.returncode == 1
        assert "would lack the versions of the deleted rows" in result.stderr
        dsn = make_conninfo(cluster.get_dsn(), options="-c nyala.dump_tombstones=off")
        assert "tombstone" not in run_program(*command, dsn)
    session.execute(f"GRANT pg_read_all_data TO {role}")
    assert "1\t5\ttombstone" in run_program(*command, cluster.get_dsn())


@pytest.mark.parametrize(
    "line",
    [
        "1",
        "1\t5\ttombstone",
        "\\N\t\\N\tCONSTRAINT k PRIMARY KEY (id); DROP TABLE plain",
        "\\N\t\\N\tCONSTRAINT k PRIMARY KEY (id)\n1\t\\N\ttombstone",
    ],
)
def test_malformed_tombstones_are_rejected(session, schema_name, schema_dsn, line):
    session.execute(
        "CREATE TABLE plain (id int, version int NOT NULL) WITH (version_column=version)"
    )
    script = f"COPY {schema_name}.plain FROM stdin;\n2\t1\n{line}\n\\.\n"
    dsn = make_conninfo(schema_dsn, options="-c search_path= -c check_function_bodies=off")
    command = ["psql", "-X", "-vVERBOSITY=sqlstate", dsn]
    assert "22P04" in subprocess.run(command, input=script, capture_output=True, text=True).stderr
    assert fetch_value(session, "SELECT count(*) FROM plain") == 0


def test_tombstones_need_not_satisfy_their_domains(cluster, session, schema_name, tmp_path):
    session.execute("""
        CREATE DOMAIN positive AS bigint CHECK (VALUE > 0);
        CREATE DOMAIN code AS char(3);
        CREATE DOMAIN truck_code AS code CHECK (VALUE <> 'x');
        CREATE TABLE trucks (id positive, code truck_code, version positive NOT NULL,
            PRIMARY KEY (id, code)) WITH (version_column = version)""")
    session.execute("INSERT INTO trucks VALUES (1, 'a', 1)")
    table = nyala.connect(cluster.directory).open_table(f"{schema_name}.trucks")
    table.delete({"id": [0, 2, 3], "code": ["a", "x", "a"], "version": [2, 2, 0]})
    dsn, path = cluster.get_dsn(), tmp_path / "dump"
    run_program("pg_dump", "-Fc", "-n", schema_name, "-f", path, dsn)
    run_program("pg_restore", "--clean", "-d", dsn, path)
    session.execute("""ALTER DOMAIN positive DROP CONSTRAINT positive_check;
        ALTER DOMAIN truck_code DROP CONSTRAINT truck_code_check""")
    session.execute("INSERT INTO trucks VALUES (0, 'a', 1), (2, 'x', 1), (3, 'a', -1)")
    assert fetch_rows(session, "TABLE trucks") == [(1, "a  ", 1)]


@pytest.mark.parametrize("in_transaction", [False, True])
@pytest.mark.parametrize(
    ("key_type", "key"),
    [
        ("date", pa.array([2**31 - 2], pa.date32())),
        ("timestamp", pa.array([-(2**62)], pa.timestamp("us"))),
        ("timestamptz", pa.array([-(2**62)], pa.timestamp("us", "UTC"))),
        # A restore would round it to the key of the row.
        ("timestamp(3)", pa.array([1], pa.timestamp("us"))),
    ],
    ids=["date", "timestamp", "timestamptz", "precision"],
)
def test_deletion_leaves_no_tombstone_of_an_invalid_key(
    cluster, session, schema_name, tmp_path, key_type, key, in_transaction
):
    session.execute(f"""CREATE TABLE trips (id {key_type} PRIMARY KEY, version bigint NOT NULL)
        WITH (version_column = version)""")
    session.execute("INSERT INTO trips VALUES ('epoch', 1)")
    client = nyala.connect(cluster.directory)
    table = client.open_table(f"{schema_name}.trips")
    table.delete({"id": key})
    with suppress(nyala.Error):
        if in_transaction:
            with client.create_transaction() as transaction:
                transaction.delete(table, {"id": key, "version": [2]})
        else:
            table.delete({"id": key, "version": [2]})
    dsn, path = cluster.get_dsn(), tmp_path / "dump"
    run_program("pg_dump", "-Fc", "-n", schema_name, "-f", path, dsn)
    run_program("pg_restore", "--clean", "-d", dsn, path)
    assert fetch_rows(session, "SELECT version FROM trips") == [(1,)]
