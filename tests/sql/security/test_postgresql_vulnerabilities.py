"""The gateway prevents what PostgreSQL 18.7 has fixed, where its hooks allow that."""

import psycopg
import pytest
from sql.statements import try_statement

DENIED = "42501"
UNSUPPORTED = "0A000"


@pytest.fixture
def role_name(session, schema_name):
    name = f"{schema_name}_role"
    session.execute(f"CREATE ROLE {name}; GRANT ALL ON SCHEMA {schema_name} TO {name}")
    yield name
    session.execute("RESET SESSION AUTHORIZATION")
    session.execute(f"DROP OWNED BY {name}; DROP ROLE {name}")


@pytest.fixture
def restricted_session(session, role_name):
    """Sees only the first row, in `secured` by a policy and in `barrier` by a view."""
    session.execute(f"""
        CREATE TABLE secured (id int PRIMARY KEY, amount numeric(5), note text);
        INSERT INTO secured VALUES (1, 1, '7'), (2, 2, 'secret');
        CREATE FUNCTION is_visible(id int) RETURNS bool LANGUAGE plpgsql COST 10000
            AS 'BEGIN RETURN id = 1; END';
        CREATE FUNCTION parse_numbers(note text) RETURNS int[] LANGUAGE sql IMMUTABLE
            AS 'SELECT ARRAY[note]::text[]::int[]';
        ALTER TABLE secured ENABLE ROW LEVEL SECURITY;
        CREATE POLICY everything ON secured USING (true);
        CREATE POLICY first_row ON secured AS RESTRICTIVE TO {role_name} USING (is_visible(id));
        CREATE VIEW barrier WITH (security_barrier) AS SELECT * FROM secured WHERE is_visible(id);
        GRANT SELECT ON secured, barrier TO {role_name}""")
    session.execute(f"SET SESSION AUTHORIZATION {role_name}")
    return session


@pytest.mark.parametrize("relation", ["secured", "barrier"])
def test_cast_of_an_array_sees_no_hidden_row(restricted_session, relation):
    for query in (
        f"SELECT id FROM {relation} WHERE ARRAY[note]::text[]::int[] IS NOT NULL",
        f"SELECT id FROM (SELECT id, ARRAY[note]::text[]::int[] a FROM {relation}) WHERE a NOTNULL",
        f"SELECT id FROM {relation}, LATERAL (SELECT WHERE ARRAY[note]::text[]::int[] IS NOT NULL)",
        f"SELECT id FROM {relation} WHERE CASE amount WHEN 1 THEN true END",
        f"SELECT max(id) FROM {relation} GROUP BY ARRAY[note]::text[]::int[]",
    ):
        assert try_statement(restricted_session, query) == [(1,)], query
    inlined_query = f"SELECT id FROM {relation} WHERE parse_numbers(note) IS NOT NULL"
    assert try_statement(restricted_session, inlined_query) == UNSUPPORTED


DERIVED_CONDITIONS = [
    "SELECT 1 FROM (SELECT {cast} a FROM {rows} UNION ALL SELECT NULL) WHERE a NOTNULL",
    """SELECT 1 FROM (SELECT a FROM (SELECT {cast} a FROM {rows} UNION ALL SELECT NULL)
                    UNION ALL SELECT NULL) WHERE a NOTNULL""",
    """SELECT 1 FROM {rows}, generate_series(1, 2) g
       WHERE ({cast} ISNULL AND g::text ~ 'a') OR (id = 9 AND g::text ~ 'b')""",
    """SELECT 1 FROM {rows}, generate_series(1, 2) g
       WHERE ({cast} ISNULL)::int = length(g::text) AND length(g::text) = 1""",
]
UNION_WITH_FLAG = "(SELECT note, false AS flag FROM {rows} UNION ALL SELECT NULL, true)"
SIMPLIFIED_CONDITIONS = [
    f"""SELECT 1 FROM {UNION_WITH_FLAG}
        WHERE {function}(CASE WHEN flag THEN to_tsvector(note)::text ELSE note END) ISNULL"""
    for function in ("parse_numbers", "parse_twice")
]


@pytest.mark.parametrize("relation", ["secured", "barrier"])
@pytest.mark.parametrize("template", DERIVED_CONDITIONS + SIMPLIFIED_CONDITIONS)
def test_derived_condition_sees_no_hidden_row(restricted_session, relation, template):
    restricted_session.execute(f"""
        CREATE FUNCTION list_rows() RETURNS SETOF {relation} LANGUAGE sql STABLE
            AS 'TABLE {relation}';
        CREATE FUNCTION parse_twice(note text) RETURNS int[] LANGUAGE sql IMMUTABLE
            AS 'SELECT ARRAY[note, note]::text[]::int[]'""")
    cast = "ARRAY[note]::text[]::int[]"
    for query in (
        template.format(cast="parse_numbers(note)", rows=relation),
        template.format(cast=cast, rows="list_rows()"),
    ):
        assert try_statement(restricted_session, query) == UNSUPPORTED, query
    if template in DERIVED_CONDITIONS:
        query = template.format(cast=cast, rows=relation)
        assert try_statement(restricted_session, query) in ([], [(1,)])


@pytest.mark.parametrize("relation", ["secured", "barrier"])
def test_inlined_cast_outside_the_conditions_is_supported(restricted_session, relation):
    query = f"""SELECT a FROM generate_series(1, 2) g
        LEFT JOIN (SELECT id + 0 id, parse_numbers(note) a FROM {relation}
                   UNION ALL SELECT 0, NULL) ON id = g
        WHERE coalesce(id, 0) < g + 1 ORDER BY g"""
    assert try_statement(restricted_session, query) == [([7],), (None,)]


def test_role_cannot_remove_itself_from_a_policy(restricted_session):
    assert try_statement(restricted_session, "DROP OWNED BY CURRENT_USER") == DENIED
    assert try_statement(restricted_session, "SELECT id FROM secured") == [(1,)]


def test_reassign_requires_the_privilege_to_become_the_new_owner(session, role_name):
    owner = f"{role_name}_owner"
    session.execute(f"CREATE ROLE {owner}; GRANT {owner} TO {role_name} WITH SET FALSE")
    reassign = f"REASSIGN OWNED BY {role_name} TO {owner}"
    session.execute(f"SET SESSION AUTHORIZATION {role_name}")
    assert try_statement(session, reassign) == DENIED
    session.execute("RESET SESSION AUTHORIZATION")
    session.execute(f"GRANT {owner} TO {role_name} WITH SET TRUE")
    session.execute(f"SET SESSION AUTHORIZATION {role_name}")
    assert try_statement(session, reassign) == "REASSIGN OWNED"
    session.execute("RESET SESSION AUTHORIZATION")
    session.execute(f"DROP ROLE {owner}")


def test_sql_function_has_no_output_of_any_type(session):
    create = "CREATE FUNCTION f(OUT a int, OUT b {}) LANGUAGE sql AS 'SELECT 1, ROW(2)'"
    session.execute("SET check_function_bodies = off")
    assert try_statement(session, create.format('"any"')) == "42P13"
    assert try_statement(session, create.format("record")) == "CREATE FUNCTION"


def test_expressions_that_corrupt_memory_are_unsupported(session, role_name):
    delete_lexeme = "SELECT ts_delete('a b'::tsvector, 'a')"
    assert try_statement(session, delete_lexeme) == [("'b'",)]
    session.execute(f"SET SESSION AUTHORIZATION {role_name}")
    for statement in (
        delete_lexeme,
        "DO $$ DECLARE title name := 'a'; BEGIN title[63] := 'b'; END $$",
        "SELECT json_populate_recordset(r, '[{}]') FROM (VALUES (ROW(0)), (ROW(0, 0))) v (r)",
    ):
        assert try_statement(session, statement) == UNSUPPORTED, statement
    fixed_type = """SELECT json_populate_recordset(ROW(0), '[{"f1": 5}]')::text"""
    assert try_statement(session, fixed_type) == [("(5)",)]


def test_no_library_replaces_settings_during_a_session(session):
    assert try_statement(session, "SET plpgsql.unknown = 1") == "42602"


def test_error_of_copy_shows_no_value_of_a_skipped_row(session):
    session.execute("CREATE TABLE numbers (id int PRIMARY KEY)")
    with (
        pytest.raises(psycopg.errors.BadCopyFileFormat) as error,
        session.cursor().copy("COPY numbers FROM STDIN (ON_ERROR ignore)") as copy,
    ):
        copy.write("skipped\n1\t2\n")
    assert "column id" not in error.value.diag.context


def test_untrusted_roles_can_lose_temporary_tables_and_plpgsql(create_cluster):
    session = create_cluster(masters=1, tservers=1).open_connection()
    session.execute("""
        CREATE ROLE guest;
        REVOKE TEMPORARY ON DATABASE nyala FROM PUBLIC;
        REVOKE USAGE ON LANGUAGE plpgsql FROM PUBLIC""")
    session.execute("SET ROLE guest")
    for statement in ("CREATE TEMPORARY TABLE scratch ()", "DO 'BEGIN END'"):
        assert try_statement(session, statement) == DENIED


def test_types_cannot_be_temporary(session):
    for statement in ("CREATE DOMAIN pg_temp.d AS int", "CREATE TYPE pg_temp.e AS ENUM ()"):
        assert try_statement(session, statement) == UNSUPPORTED
