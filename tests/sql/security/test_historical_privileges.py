"""A role reads no state from before it had access."""

import pytest
from sql.historical_reads import (
    READERS,
    create_objects,
    export_snapshot,
    import_snapshot,
    read_with_import,
    read_with_setting,
    take_timestamp,
)
from sql.statements import try_statement

READ_PRICE = "SELECT price FROM t"
READ_VIEW = "SELECT price FROM v"
GRANT_ROLE = "GRANT {other} TO {name}"
HIDE_ROWS = "GRANT SELECT ON t TO PUBLIC; ALTER TABLE t ENABLE ROW LEVEL SECURITY;"
RESTRICT_OTHER = (
    f"{HIDE_ROWS} {GRANT_ROLE}; CREATE POLICY p ON t USING (true);"
    "CREATE POLICY r ON t AS RESTRICTIVE TO {other} USING (false)"
)
CREATE_VIEW = "CREATE VIEW v AS TABLE t; GRANT SELECT ON v TO {name};"
CREATE_FUNCTION = f"CREATE FUNCTION f() RETURNS int LANGUAGE sql AS '{READ_PRICE}';"
CREATE_DEFINER = (
    f"{CREATE_FUNCTION} ALTER FUNCTION f SECURITY DEFINER; REVOKE ALL ON FUNCTION f FROM PUBLIC;"
    "ALTER FUNCTION f OWNER TO {other}; GRANT SELECT ON t TO {other}"
)

# (setup, query, DDL that lets the query see the row)
GRANTS = {
    "table": ("", READ_PRICE, "GRANT SELECT ON t TO {name}"),
    "PUBLIC": ("", READ_PRICE, "GRANT SELECT ON t TO PUBLIC"),
    "column": (
        "GRANT SELECT (id) ON t TO {name}",
        READ_PRICE,
        "GRANT SELECT (price) ON t TO {name}",
    ),
    "schema": (
        "GRANT SELECT ON t TO {name}; REVOKE USAGE ON SCHEMA {name} FROM PUBLIC, {name}",
        READ_PRICE,
        "GRANT USAGE ON SCHEMA {name} TO {name}",
    ),
    "membership": ("GRANT SELECT ON t TO {other}", READ_PRICE, GRANT_ROLE),
    "inheritance": (
        f"GRANT SELECT ON t TO {{other}}; {GRANT_ROLE} WITH INHERIT false",
        READ_PRICE,
        f"{GRANT_ROLE} WITH INHERIT true",
    ),
    "predefined role": (GRANT_ROLE, READ_PRICE, "GRANT pg_read_all_data TO {other}"),
    "superuser": ("", READ_PRICE, "ALTER ROLE {name} SUPERUSER"),
    "ownership": ("", READ_PRICE, "ALTER TABLE t OWNER TO {name}"),
    "ownership under row security": (HIDE_ROWS, READ_PRICE, "ALTER TABLE t OWNER TO {name}"),
    "BYPASSRLS": (HIDE_ROWS, READ_PRICE, "ALTER ROLE {name} BYPASSRLS"),
    "disabled row security": (HIDE_ROWS, READ_PRICE, "ALTER TABLE t DISABLE ROW LEVEL SECURITY"),
    "unforced row security": (
        HIDE_ROWS + "ALTER TABLE t FORCE ROW LEVEL SECURITY, OWNER TO {name}",
        READ_PRICE,
        "ALTER TABLE t NO FORCE ROW LEVEL SECURITY",
    ),
    "new policy": (HIDE_ROWS, READ_PRICE, "CREATE POLICY p ON t TO {name} USING (true)"),
    "altered policy": (
        HIDE_ROWS + "CREATE POLICY p ON t USING (false)",
        READ_PRICE,
        "ALTER POLICY p ON t USING (true)",
    ),
    "function of a policy": (
        HIDE_ROWS + "CREATE FUNCTION f() RETURNS bool RETURN false;"
        "CREATE POLICY p ON t USING (f())",
        READ_PRICE,
        "CREATE OR REPLACE FUNCTION f() RETURNS bool RETURN true",
    ),
    "privilege that a policy tests": (
        HIDE_ROWS + "CREATE POLICY p ON t USING (has_table_privilege('u', 'SELECT'))",
        READ_PRICE,
        "GRANT SELECT ON u TO {name}",
    ),
    "ACL that a policy reads": (
        HIDE_ROWS + "CREATE POLICY p ON t USING (EXISTS (SELECT FROM pg_class WHERE relname = 'u'"
        " AND pg_table_is_visible(oid) AND relacl IS NOT NULL))",
        READ_PRICE,
        "GRANT SELECT ON u TO {name}",
    ),
    "comment that a policy reads": (
        HIDE_ROWS + "CREATE POLICY p ON t USING"
        " (EXISTS (SELECT FROM pg_description WHERE description = '{name}'))",
        READ_PRICE,
        "COMMENT ON TABLE u IS '{name}'",
    ),
    "name whose privilege a policy tests": (
        HIDE_ROWS + "CREATE VIEW w AS SELECT; GRANT SELECT ON w TO {name};"
        "CREATE POLICY p ON t USING (has_table_privilege('u', 'SELECT'))",
        READ_PRICE,
        "ALTER TABLE u RENAME TO x; ALTER VIEW w RENAME TO u",
    ),
    "grant option that a policy tests": (
        HIDE_ROWS + "GRANT SELECT ON u TO {name};"
        "CREATE POLICY p ON t USING (has_table_privilege('u', 'SELECT WITH GRANT OPTION'))",
        READ_PRICE,
        "GRANT SELECT ON u TO {name} WITH GRANT OPTION",
    ),
    "admin option that a policy tests": (
        f"{HIDE_ROWS} {GRANT_ROLE};"
        "CREATE POLICY p ON t USING (pg_has_role('{other}', 'MEMBER WITH ADMIN OPTION'))",
        READ_PRICE,
        f"{GRANT_ROLE} WITH ADMIN OPTION",
    ),
    "membership that a view reads": (
        CREATE_VIEW + "CREATE OR REPLACE VIEW v AS SELECT * FROM t"
        " WHERE current_user IN (SELECT pg_get_userbyid(member) FROM pg_auth_members)",
        READ_VIEW,
        GRANT_ROLE,
    ),
    "dropped restrictive policy": (RESTRICT_OTHER, READ_PRICE, "DROP POLICY r ON t"),
    "revoked restricted role": (RESTRICT_OTHER, READ_PRICE, "REVOKE {other} FROM {name}"),
    "view": ("CREATE VIEW v AS TABLE t", READ_VIEW, "GRANT SELECT ON v TO {name}"),
    "owner of a view": (
        CREATE_VIEW + "ALTER VIEW v OWNER TO {other}",
        READ_VIEW,
        "ALTER VIEW v OWNER TO postgres",
    ),
    "privilege of a view's owner": (
        CREATE_VIEW + "ALTER VIEW v OWNER TO {other}",
        READ_VIEW,
        "GRANT SELECT ON t TO {other}",
    ),
    "security_invoker": (
        CREATE_VIEW + "ALTER VIEW v SET (security_invoker)",
        READ_VIEW,
        "ALTER VIEW v RESET (security_invoker)",
    ),
    "pg_has_role": (
        CREATE_VIEW
        + "CREATE OR REPLACE VIEW v AS SELECT * FROM t WHERE pg_has_role('{other}', 'MEMBER')",
        READ_VIEW,
        GRANT_ROLE,
    ),
    "EXECUTE": (CREATE_DEFINER, "SELECT f()", "GRANT EXECUTE ON FUNCTION f TO {name}"),
    "membership in a definer": (CREATE_DEFINER, "SELECT f()", GRANT_ROLE),
    "SECURITY DEFINER": (CREATE_FUNCTION, "SELECT f()", "ALTER FUNCTION f SECURITY DEFINER"),
}


def erase_price(gateway_pair):
    """Returns a timestamp at which the row had its price."""
    timestamp = take_timestamp(gateway_pair.owner)
    gateway_pair.owner.execute("UPDATE t SET price = 0")
    return timestamp


def read_with_export(gateway_pair, gateway_index, query):
    """Reads the price of 0 as the role, at an exported snapshot, after the price has changed."""
    with (
        gateway_pair.open_session(gateway_index) as exporter,
        gateway_pair.open_role_session(gateway_index) as importer,
    ):
        identifier = export_snapshot(exporter)
        gateway_pair.owner.execute("UPDATE t SET price = 7")
        outcome = try_statement(import_snapshot(importer, identifier), query)
    gateway_pair.owner.execute("UPDATE t SET price = 0")
    return outcome


@pytest.mark.parametrize("grant", GRANTS)
def test_access_begins_with_its_grant(gateway_pair, grant):
    setup, query, ddl = GRANTS[grant]
    with create_objects(gateway_pair) as run_ddl:
        run_ddl(setup)
        sessions = [gateway_pair.open_role_session(index) for index in (0, 1)]
        assert try_statement(sessions[0], query) in ("42501", "42P01", [])
        old_timestamp = erase_price(gateway_pair)
        run_ddl(ddl)
        new_timestamp = take_timestamp(gateway_pair.owner)
        for index, session in enumerate(sessions):
            for read_rows in READERS:
                assert read_rows(session, old_timestamp, query) == "72000"
            # An edited identifier does not apply to another role's function.
            expected = "42501" if grant in ("EXECUTE", "SECURITY DEFINER") else [(0,)]
            assert read_with_import(session, new_timestamp, query) == expected
            assert read_with_export(gateway_pair, index, query) == [(0,)]


@pytest.mark.parametrize("change", ["DISABLE", "NO FORCE"])
@pytest.mark.parametrize("source", ["low", "low_view", "list_low()"])
def test_a_partition_reveals_no_row_that_its_table_hid(gateway_pair, change, source):
    with create_objects(gateway_pair) as run_ddl:
        run_ddl("""
            CREATE TABLE notes (id int PRIMARY KEY) PARTITION BY RANGE (id) WITH (tablets = 1);
            CREATE TABLE low PARTITION OF notes FOR VALUES FROM (0) TO (10);
            CREATE VIEW low_view AS TABLE low; ALTER VIEW low_view OWNER TO {name};
            CREATE FUNCTION list_low() RETURNS SETOF int STABLE LANGUAGE sql AS 'TABLE low';
            GRANT SELECT ON low TO {name}; CREATE POLICY p ON notes USING (id = 1);
            ALTER TABLE notes ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY
        """)
        run_ddl("INSERT INTO notes VALUES (1), (2)")
        session, query = gateway_pair.open_role_session(1), f"SELECT * FROM {source} ORDER BY 1"
        timestamp = take_timestamp(gateway_pair.owner)
        for read_rows in READERS:
            assert read_rows(session, timestamp, query) == [(1,)]
        run_ddl("DELETE FROM notes WHERE id = 2")
        run_ddl(f"ALTER TABLE notes {change} ROW LEVEL SECURITY")
        for read_rows in READERS:
            assert read_rows(session, timestamp, query) == "72000"
            assert read_rows(session, take_timestamp(gateway_pair.owner), query) == [(1,)]
            assert read_rows(gateway_pair.owner, timestamp, "TABLE low ORDER BY 1") == [(1,), (2,)]


def test_a_new_role_had_no_privilege_of_public(gateway_pair):
    with create_objects(gateway_pair) as run_ddl:
        run_ddl("GRANT SELECT ON t TO PUBLIC")
        timestamp = erase_price(gateway_pair)
        run_ddl("CREATE ROLE {name}_new LOGIN PASSWORD 'secret'")
        session = gateway_pair.open_session(1, user=f"{gateway_pair.name}_new", password="secret")
        assert read_with_setting(session, timestamp, READ_PRICE) == "72000"
        session = gateway_pair.open_role_session(1)
        assert read_with_setting(session, timestamp, READ_PRICE) == [(111,)]


@pytest.mark.parametrize(
    "statements",
    ["", "CREATE TEMPORARY VIEW t AS TABLE t; GRANT SELECT ON pg_temp.t TO PUBLIC; RESET ROLE"],
)
def test_set_role_needs_a_membership_from_before_the_timestamp(gateway_pair, statements):
    with create_objects(gateway_pair) as run_ddl:
        run_ddl("GRANT SELECT ON t TO {other}")
        timestamp = erase_price(gateway_pair)
        run_ddl(GRANT_ROLE)
        session = gateway_pair.open_role_session(1)
        session.execute(f"SET ROLE {gateway_pair.name}_other; {statements}")
        assert read_with_setting(session, timestamp, READ_PRICE) == "72000"
        assert read_with_setting(session, take_timestamp(session), READ_PRICE) == [(0,)]


@pytest.mark.parametrize(
    "statement",
    [
        "COPY t TO STDOUT",
        "CREATE TEMPORARY TABLE saved AS TABLE t",
        "EXPLAIN ANALYZE SELECT FROM t WHERE price = 111",
        "DELETE FROM t WHERE price = 111",
        "DECLARE c CURSOR FOR SELECT table_to_xml('t', true, true, '');"
        "SET LOCAL nyala.snapshot_timestamp = 0; FETCH c",
    ],
)
def test_every_kind_of_read_is_checked(gateway_pair, statement):
    with create_objects(gateway_pair) as run_ddl:
        timestamp = erase_price(gateway_pair)
        run_ddl("GRANT ALL ON t TO {name}")
        for read_rows in READERS:
            assert read_rows(gateway_pair.open_role_session(1), timestamp, statement) == "72000"
