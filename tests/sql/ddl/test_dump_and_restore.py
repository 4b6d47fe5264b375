"""The output of pg_dump restores whole, and has none of Nyala's internal objects."""

import json
import re
import subprocess

import pytest
from psycopg.conninfo import make_conninfo
from sql.client_programs import run_program
from sql.statements import try_statement
from sql.write_comparison import fetch_rows, fetch_value

DEFINITIONS = r"""
CREATE TABLE depots (id serial PRIMARY KEY, name text NOT NULL CHECK (name <> ''))
    WITH (fillfactor = 90);
CREATE TABLE trucks (
    id bigint GENERATED ALWAYS AS IDENTITY, depot int REFERENCES depots NOT ENFORCED, details jsonb,
    CONSTRAINT truck_key PRIMARY KEY (depot, id)
) WITH (tablets = 3, hash_columns = 1, replication_factor = 1, history_window = '5 min');
CREATE TABLE events (truck bigint, time timestamptz, PRIMARY KEY (truck, time))
    PARTITION BY RANGE (time) WITH (tablets = 2);
SELECT nyala.add_range_partition('events', NULL, '2027-01-02 03:04:05.678+01');
CREATE TABLE new_events PARTITION OF events FOR VALUES FROM ('2027-02-01') TO ('infinity');
CREATE TABLE scans (unused int, "Site's name" text, note text) PARTITION BY RANGE ("Site's name");
SELECT nyala.add_range_partition('scans', '', 'NULL');
SELECT nyala.add_range_partition('scans', 'a''"\,{} =', NULL);
CREATE TABLE archives (day date) PARTITION BY RANGE (day);
ALTER TABLE scans DROP unused, ALTER note SET STORAGE MAIN, ALTER note SET COMPRESSION pglz,
    ALTER note SET STATISTICS 500, ALTER note SET (n_distinct = 7);
CREATE INDEX scans_by_note ON scans (lower(note)) WHERE note <> '';
CREATE INDEX ON scans (note DESC, "Site's name");
CREATE INDEX ON trucks (id, depot) WHERE depot > 0;
CREATE INDEX ON events USING hash (time);
CREATE VIEW depot_sizes AS SELECT depots.id, name, count(*) FROM depots, trucks GROUP BY depots.id;
INSERT INTO depots (name) VALUES ('north'), ('south');
INSERT INTO trucks (depot, details) SELECT 1 + n % 2, to_jsonb(n) FROM generate_series(1, 3000) n;
INSERT INTO events VALUES (1, '2026-01-01'), (1, '2028-01-01');
INSERT INTO scans VALUES ('b', 'x'), ('b', 'x'), ('A', NULL);
ALTER TABLE depots ADD CHECK (name <> 'north') NOT VALID, ENABLE ROW LEVEL SECURITY;
CREATE POLICY southern ON depots USING (name = 'south');
GRANT SELECT ON depots TO PUBLIC;
COMMENT ON CONSTRAINT truck_key ON trucks IS 'by depot';
"""
TABLE_NAMES = ["depots", "trucks", "events", "scans", "archives"]


def describe_schema(cluster, session, schema_name):
    """Returns the definitions, the ranges, the tablet counts and the rows."""
    script = run_program("pg_dump", "--schema-only", "-n", schema_name, cluster.get_dsn())
    tables = json.loads(cluster.run_command("tables", "--json").stdout)["tables"]
    prefix = "" if schema_name == "public" else f"{schema_name}."
    return {
        "script": re.sub(r"\\(un)?restrict .*", "", script),
        "tablets": {
            table["table"]["name"]: table["statistics"].get("tablet_count", 0)
            for table in tables
            if table["table"]["name"].startswith(prefix)
        },
        "ranges": [
            fetch_rows(session, "SELECT * FROM nyala.list_range_partitions(%s)", [name])
            for name in ("events", "scans", "archives")
        ],
        "rows": [
            sorted(fetch_rows(session, f"SELECT {name}::text FROM {name}"))
            for name in [*TABLE_NAMES, "depot_sizes"]
        ],
    }


@pytest.mark.parametrize("is_clean", [False, True])
@pytest.mark.parametrize(
    ("dump_format", "restore_flags"),
    [
        ("plain", []),
        ("plain", ["--single-transaction"]),
        ("custom", []),
        ("custom", ["--single-transaction"]),
        ("custom", ["--transaction-size=5"]),
        ("custom", ["--jobs=4"]),
    ],
)
def test_schema_is_restored(
    cluster, session, schema_name, tmp_path, is_clean, dump_format, restore_flags
):
    session.execute(DEFINITIONS)
    expected = describe_schema(cluster, session, schema_name)
    dsn, path = cluster.get_dsn(), tmp_path / "dump"
    clean_flags = ["--clean"] if is_clean else []
    run_program("pg_dump", "-F", dump_format, "-n", schema_name, "-f", path, *clean_flags, dsn)
    session.execute("DELETE FROM trucks" if is_clean else f"DROP SCHEMA {schema_name} CASCADE")
    if dump_format == "plain":
        run_program("psql", "-X", "-vON_ERROR_STOP=1", *restore_flags, "-f", path, dsn)
    else:
        run_program("pg_restore", *clean_flags, *restore_flags, "-d", dsn, path)
    assert describe_schema(cluster, session, schema_name) == expected
    assert try_statement(session, "INSERT INTO depots VALUES (1, 'west')") == "23505"
    assert fetch_value(session, "INSERT INTO trucks (depot) VALUES (1) RETURNING id") > 3000


def test_one_table_is_restored(cluster, session, schema_name, tmp_path):
    session.execute(DEFINITIONS)
    expected = describe_schema(cluster, session, schema_name)
    dsn, path = cluster.get_dsn(), tmp_path / "dump"
    run_program("pg_dump", "-Fc", "-t", f"{schema_name}.*events", "-f", path, dsn)
    session.execute("SELECT nyala.drop_range_partition('events', '2027-02-01', 'infinity')")
    run_program("pg_restore", "--clean", "--if-exists", "-d", dsn, path)
    assert describe_schema(cluster, session, schema_name) == expected


def test_rows_are_restored_with_disabled_triggers(cluster, session, schema_name, tmp_path):
    session.execute(DEFINITIONS)
    expected = describe_schema(cluster, session, schema_name)
    dsn, path = cluster.get_dsn(), tmp_path / "dump"
    run_program("pg_dump", "-Fc", "-t", f"{schema_name}.events", "-f", path, dsn)
    session.execute("TRUNCATE events")
    run_program("pg_restore", "--data-only", "--disable-triggers", "-d", dsn, path)
    assert describe_schema(cluster, session, schema_name) == expected


def test_database_is_restored_and_replayed(create_cluster, tmp_path):
    cluster = create_cluster(masters=1, tservers=1)
    cluster.open_connection().execute(DEFINITIONS)
    expected = describe_schema(cluster, cluster.open_connection(), "public")
    script = run_program("pg_dump", "--clean", cluster.get_dsn())
    assert re.findall(".*nyala.*", script) == ["SET default_table_access_method = nyala;"]
    run_program("pg_dump", "-Fc", "-f", tmp_path / "dump", cluster.get_dsn())
    run_program("pg_restore", "--clean", "-d", cluster.get_dsn(), tmp_path / "dump")
    cluster.restart_nodes("gateway-0")
    session = cluster.open_connection()
    assert describe_schema(cluster, session, "public") == expected
    assert fetch_value(session, "INSERT INTO depots (name) VALUES ('west') RETURNING id") > 2


def test_table_above_the_transaction_limit_is_restored(cluster, session, schema_name, tmp_path):
    session.execute(f"{DEFINITIONS}; ALTER TABLE depots DROP CONSTRAINT depots_name_check1")
    expected = describe_schema(cluster, session, schema_name)
    path = tmp_path / "dump"
    run_program("pg_dump", "-Fc", "-n", schema_name, "-f", path, cluster.get_dsn())
    session.execute(f"TRUNCATE {', '.join(TABLE_NAMES)}")
    options = "-c nyala.max_transaction_rows=1000"
    dsn = make_conninfo(cluster.get_dsn(), options=options)
    run_program("pg_restore", "--clean", "--schema-only", "--single-transaction", "-d", dsn, path)
    dsn = make_conninfo(dsn, options=f"{options} -c nyala.atomic_commit=off")
    run_program("pg_restore", "--data-only", "-d", dsn, path)
    assert describe_schema(cluster, session, schema_name) == expected


@pytest.mark.parametrize("flags", [[], ["--single-transaction"], ["--jobs=4"]])
def test_a_restore_has_no_transaction_limit(cluster, session, schema_name, tmp_path, flags):
    session.execute(DEFINITIONS)
    expected = describe_schema(cluster, session, schema_name)
    path = tmp_path / "dump"
    run_program("pg_dump", "-Fc", "-n", schema_name, "-f", path, cluster.get_dsn())
    dsn = make_conninfo(cluster.get_dsn(), options="-c nyala.max_transaction_rows=1000")
    run_program("pg_restore", "--clean", *flags, "-d", dsn, path)
    assert describe_schema(cluster, session, schema_name) == expected


@pytest.mark.parametrize("index", ["((id + get_factor()))", "(id) WHERE id > get_factor()"])
def test_index_whose_replay_could_fail_is_rejected(session, index):
    session.execute("""
        CREATE TABLE orders (id int); CREATE TABLE factors AS SELECT 1;
        CREATE FUNCTION get_factor() RETURNS bigint IMMUTABLE LANGUAGE plpgsql
            SET search_path FROM CURRENT
            AS 'BEGIN RETURN 1 / (SELECT count(*) FROM factors); END'
    """)
    assert try_statement(session, f"CREATE INDEX ON orders {index}") == "0A000"


def test_only_unenforceable_constraints_are_rejected(session, schema_dsn):
    script = """
        CREATE TABLE depots (id int NOT NULL, name text, parent int);
        INSERT INTO depots VALUES (1, 'north', NULL);
        ALTER TABLE ONLY depots ADD CONSTRAINT deferred_key PRIMARY KEY (id) DEFERRABLE;
        ALTER TABLE ONLY depots ADD CONSTRAINT depots_name_key UNIQUE (name);
        ALTER TABLE ONLY depots ADD CONSTRAINT depots_pkey PRIMARY KEY (id);
        CREATE UNIQUE INDEX unique_names ON depots USING btree (name);
        CREATE TABLE regions (name text UNIQUE);
        ALTER TABLE ONLY depots ADD CONSTRAINT parent_key FOREIGN KEY (parent) REFERENCES depots;
    """
    result = subprocess.run(
        ["psql", "-X", schema_dsn], input=script, capture_output=True, text=True
    )
    accepted_forms = re.findall("HINT: .*?(PRIMARY KEY|NOT ENFORCED)", result.stderr)
    assert accepted_forms == ["PRIMARY KEY"] * 4 + ["NOT ENFORCED"]
    assert result.stderr.count("ERROR") == 5
    assert try_statement(session, "INSERT INTO depots VALUES (1)") == "23505"


@pytest.mark.parametrize(
    ("clauses", "expected_sqlstate"),
    [
        ("WITH (ranges = '{{1,2}}')", "22023"),
        ("PARTITION BY RANGE (day) WITH (range_column = day)", "22023"),
        ("WITH (range_column = missing)", "42703"),
        ("WITH (range_column = 'nyala:row_number')", "42703"),
        ("WITH (range_column = details)", "0A000"),
        ("WITH (range_column = day, ranges = '{1,2}')", "22023"),
        ("WITH (range_column = day, ranges = '{{2,2}}')", "22023"),
        ("WITH (range_column = day, ranges = '{{3,4},{1,NULL}}')", "22023"),
        ("WITH (range_column = day, ranges = '{{a,b}}')", "22P02"),
        ("WITH (fillfactor = 1)", "22023"),
    ],
)
def test_invalid_options_are_rejected(session, clauses, expected_sqlstate):
    statement = f"CREATE TABLE events (day int, details jsonb) {clauses}"
    assert try_statement(session, statement) == expected_sqlstate


@pytest.mark.parametrize(
    ("statement", "expected_sqlstate"),
    [
        ("DROP FUNCTION nyala.nextval", "2BP01"),
        ("DROP ROUTINE nyala.get_table_access_method CASCADE", "2BP01"),
        ("DROP SCHEMA nyala CASCADE", "2BP01"),
        ("DROP OWNED BY postgres", "2BP01"),
        ("DROP ACCESS METHOD nyala CASCADE", "0A000"),
        ("DROP EXTENSION nyala CASCADE", "0A000"),
        ("ALTER EXTENSION nyala DROP FUNCTION nyala.nextval", "0A000"),
        ("ALTER SCHEMA nyala RENAME TO other", "42501"),
        ("ALTER SCHEMA nyala OWNER TO pg_monitor", "42501"),
        ("ALTER FUNCTION nyala.nextval RENAME TO other", "42501"),
        ("ALTER FUNCTION nyala.nextval SET SCHEMA public", "42501"),
        ("ALTER FUNCTION nyala.nextval OWNER TO pg_monitor", "42501"),
        ("ALTER ROUTINE nyala.nextval IMMUTABLE", "42501"),
        ("CREATE OR REPLACE FUNCTION nyala.nextval(regclass) RETURNS bigint RETURN 1", "42501"),
    ],
)
def test_internal_objects_cannot_be_changed(open_session, statement, expected_sqlstate):
    assert try_statement(open_session(autocommit=False), statement) == expected_sqlstate
