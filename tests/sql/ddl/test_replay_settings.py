"""The replay of a statement does not depend on its session's state or its gateway's machine."""

import nyala
import pyarrow as pa
import pytest
from cluster_control import wait_until
from faults.locales import LOCALE_NAME, install_locale
from sql.statements import execute_statements, try_statement

TEMPORARY_SCHEMA_STATEMENTS = [
    "REVOKE SELECT ON ALL TABLES IN SCHEMA {schema}, pg_temp FROM PUBLIC",
    "REVOKE ALL ON ALL FUNCTIONS IN SCHEMA {schema}, {temporary} FROM PUBLIC",
    "GRANT ALL ON ALL SEQUENCES IN SCHEMA pg_temp, {schema} TO PUBLIC",
    "REVOKE USAGE ON TYPE salaries, scratch FROM PUBLIC",
    "REVOKE ALL ON SCHEMA {schema}, {temporary} FROM PUBLIC",
    "ALTER DEFAULT PRIVILEGES IN SCHEMA {schema}, {temporary} GRANT SELECT ON TABLES TO PUBLIC",
    "DROP SCHEMA {schema}, {temporary} CASCADE",
    "COMMENT ON SCHEMA {temporary} IS 'local'",
    "ALTER SCHEMA {temporary} OWNER TO pg_monitor",
    "ALTER SCHEMA {temporary} RENAME TO renamed",
    "CREATE VIEW names AS SELECT '{temporary}'::regnamespace",
    "SET LOCAL search_path = pg_temp; CREATE FUNCTION get_one() RETURNS int RETURN 1",
    "CREATE FUNCTION {temporary}.get_one() RETURNS int RETURN 1",
]


def test_statements_that_name_a_temporary_schema_are_rejected(session, schema_name):
    session.execute("CREATE TABLE salaries (id int PRIMARY KEY); CREATE TEMPORARY TABLE scratch ()")
    (temporary,) = session.execute("SELECT pg_my_temp_schema()::regnamespace::text").fetchone()
    outcomes = {}
    for statement in TEMPORARY_SCHEMA_STATEMENTS:
        with session.transaction(force_rollback=True):
            text = statement.format(schema=schema_name, temporary=temporary)
            outcomes[statement] = try_statement(session, text)
    assert outcomes == dict.fromkeys(TEMPORARY_SCHEMA_STATEMENTS, "0A000")


@pytest.mark.parametrize(
    ("prefix", "setting", "expected_sqlstate"),
    [
        (
            "BEGIN ISOLATION LEVEL REPEATABLE READ;",
            "transaction_isolation = 'repeatable read'",
            "0A000",
        ),
        ("BEGIN;", "plpgsql.variable_conflict = 'unknown'", "22023"),
    ],
)
def test_a_setting_that_only_this_session_accepts_is_not_stored(
    session, prefix, setting, expected_sqlstate
):
    statement = f"{prefix} CREATE ROLE uncommitted; ALTER ROLE uncommitted SET {setting}"
    assert try_statement(session, statement) == expected_sqlstate


def test_stored_roles_and_string_literals_are_the_same_on_every_gateway(create_cluster):
    cluster = create_cluster(masters=1, tservers=1, gateways=2)
    execute_statements(
        cluster.open_connection("gateway-0"),
        "CREATE ROLE tenant; CREATE ROLE application LOGIN IN ROLE tenant",
        "ALTER ROLE application SET role = tenant",
        "CREATE FUNCTION get_user() RETURNS text SET role = tenant RETURN current_user",
        "CREATE FUNCTION get_login() RETURNS text RETURN session_user",
        "ALTER FUNCTION get_login SET session_authorization = tenant",
        r"""SET standard_conforming_strings = off;
            ALTER ROLE application PASSWORD 'secret\';
            CREATE VIEW standard AS SELECT 'C:\new' AS a, 'C:\' AS b;
            CREATE VIEW quoted AS SELECT '\' AS c, '; CREATE ROLE injected; --' AS d""",
        r"""SET standard_conforming_strings = on; SET backslash_quote = off;
            CREATE VIEW escaped AS SELECT 'C:\new' AS e, E'it\'s' AS f""",
    )
    cluster.stop_nodes("gateway-0")
    cluster.start_nodes("gateway-0")
    for gateway in ["gateway-0", "gateway-1"]:
        session = cluster.open_connection(gateway)
        assert try_statement(session, "SELECT * FROM standard, quoted, escaped") == [
            ("C:\\new", "C:\\", "\\", "; CREATE ROLE injected; --", "C:\new", "it's")
        ]
        assert try_statement(session, "SELECT get_user(), get_login(), to_regrole('injected')") == [
            ("tenant", "tenant", None)
        ]
        application = cluster.open_connection(gateway, user="application", password="secret\\")
        assert try_statement(application, "SELECT current_user") == [("tenant",)]


@pytest.mark.usefixtures("mount_namespace")
def test_a_gateway_without_a_locale_has_the_same_catalog(create_cluster):
    cluster = create_cluster(masters=1, tservers=1)
    cluster.stop_nodes("gateway-0")
    with install_locale():
        cluster.start_nodes("gateway-0")
        session = cluster.open_connection()
        execute_statements(
            session,
            "CREATE TABLE salaries (name text PRIMARY KEY); CREATE ROLE analyst",
            "GRANT SELECT ON salaries TO analyst",
            f"SET lc_monetary = '{LOCALE_NAME}'",
            "REVOKE SELECT ON salaries FROM analyst",
            f"ALTER ROLE analyst SET lc_time = '{LOCALE_NAME}'",
            'CREATE VIEW names AS SELECT name COLLATE "en-US-x-icu", 1.50::money FROM salaries',
            f'CREATE TEMPORARY VIEW local AS SELECT name COLLATE "{LOCALE_NAME}" FROM salaries',
        )
        for statement in [
            f'CREATE VIEW sorted AS TABLE salaries ORDER BY name COLLATE "{LOCALE_NAME}"',
            f"CREATE POLICY first ON salaries USING (name < 'm' COLLATE \"{LOCALE_NAME}\")",
            "CREATE VIEW prices AS SELECT '1.50'::money",
        ]:
            assert try_statement(session, statement) == "0A000"
        cluster.stop_nodes("gateway-0")
    cluster.start_nodes("gateway-0")
    session = cluster.open_connection()
    assert try_statement(session, "TABLE names") == []
    assert try_statement(session, "SELECT setconfig FROM pg_db_role_setting") == [
        ([f"lc_time={LOCALE_NAME}"],)
    ]
    assert try_statement(session, "SET ROLE analyst; TABLE salaries") == "42501"


def test_custom_settings_do_not_change_a_restored_table(create_cluster):
    cluster = create_cluster(masters=1, tservers=1)
    session = cluster.open_connection()
    session.execute(r"""
        CREATE TABLE files (id int PRIMARY KEY, path text CHECK (path !~ '\.\.'),
                            weight float8 DEFAULT 0.30000000000000004)
    """)
    cluster.run_command("backup", cluster.scratch_directory / "backup", "files")
    session.execute("DROP TABLE files")
    cluster.run_command("restore", cluster.scratch_directory / "backup", "files")
    cluster.stop_nodes("gateway-0")
    (cluster.directory / "gateway-0" / "custom.conf").write_text(
        "standard_conforming_strings = off\nextra_float_digits = 0\n"
    )
    cluster.start_nodes("gateway-0")
    statement = "INSERT INTO files VALUES (1, 'valid') RETURNING weight > 0.3"
    assert try_statement(cluster.open_connection(), statement) == [(True,)]


def test_a_restarted_catalog_worker_replays_like_the_first(create_cluster):
    cluster = create_cluster(masters=1, tservers=1, gateways=2)
    session, reader = cluster.open_connection("gateway-0"), cluster.open_connection("gateway-1")
    session.execute("""
        CREATE ROLE developer; GRANT CREATE ON SCHEMA public TO developer;
        ALTER ROLE postgres SET role = developer; ALTER ROLE ALL SET application.name = 'any';
        ALTER DATABASE nyala SET default_tablespace = pg_global;
        ALTER DATABASE nyala SET timezone = 'Asia/Tokyo'
    """)
    worker = "pid FROM pg_stat_activity WHERE backend_type = 'nyala catalog worker'"
    (old_pid,) = reader.execute(f"SELECT {worker}").fetchone()
    try_statement(reader, f"SELECT pg_terminate_backend({old_pid})")
    wait_until(lambda: try_statement(reader, f"SELECT {old_pid} <> {worker}") == [(True,)])
    nyala.connect(cluster.directory).create_table("salaries", pa.schema({"id": pa.int32()}), "id")
    session.execute("""
        SET ROLE developer;
        CREATE FUNCTION get_rate() RETURNS int SET plpgsql.check_asserts = off RETURN 2;
        CREATE TABLE rates (id int PRIMARY KEY)
    """)
    assert try_statement(reader, "SELECT get_rate()") == [(2,)]
    assert try_statement(reader, "TABLE rates") == []
    owner_query = "SELECT tableowner FROM pg_tables WHERE tablename = 'salaries'"
    assert try_statement(reader, owner_query) == [("postgres",)]


def test_an_unknown_collation_is_rejected_although_its_column_exists(session):
    session.execute("CREATE TABLE t (id int PRIMARY KEY, a text)")
    statement = 'ALTER TABLE t ADD IF NOT EXISTS a text COLLATE "unknown", ADD b int'
    assert try_statement(session, statement) == "42704"
