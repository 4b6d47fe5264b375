"""No way of choosing a timestamp reveals a state that the role could not have read then."""

import psycopg
import pytest
from sql.historical_reads import (
    READERS,
    create_objects,
    export_snapshot,
    import_snapshot,
    read_with_import,
    take_timestamp,
)
from sql.statements import try_statement
from sql.write_comparison import fetch_value

CALL = "SELECT get_price()"


@pytest.fixture
def former_timestamp(gateway_pair):
    """A timestamp at which get_price returned 111. It now returns 5."""
    with create_objects(gateway_pair) as run_ddl:
        run_ddl("""CREATE FUNCTION get_price() RETURNS int STABLE SECURITY DEFINER
            RETURN (SELECT price FROM t)""")
        timestamp = take_timestamp(gateway_pair.owner)
        run_ddl("UPDATE t SET price = 5")
        yield timestamp


def test_a_cursor_keeps_the_role_that_chose_its_snapshot(gateway_pair, former_timestamp):
    for session, expected in [
        (gateway_pair.open_role_session(0), "42501"),
        (gateway_pair.open_session(0), [(111,)]),
    ]:
        session.execute(f"BEGIN; SET nyala.snapshot_timestamp = {former_timestamp}")
        session.execute(f"DECLARE prices CURSOR FOR {CALL}; RESET nyala.snapshot_timestamp")
        assert try_statement(session, "FETCH ALL prices") == expected
        session.close()


def test_only_an_unedited_export_of_the_latest_snapshot_applies(gateway_pair, former_timestamp):
    def call_at(identifier):
        with import_snapshot(gateway_pair.open_role_session(0), identifier) as importer:
            return try_statement(importer, CALL)

    latest, chooser, relay = (gateway_pair.open_role_session(0) for _ in range(3))
    assert read_with_import(latest, former_timestamp, CALL) == "42501"
    with latest, chooser, relay:
        identifier = export_snapshot(latest)
        gateway_pair.owner.execute("UPDATE t SET price = 6")
        assert call_at(identifier) == [(5,)]
        assert call_at(f"{identifier[:-16]}{former_timestamp:016X}") == "42501"

        chooser.execute(f"SET nyala.snapshot_timestamp = {former_timestamp}")
        identifier = export_snapshot(chooser)
        assert call_at(identifier) == "42501"
        import_snapshot(relay, identifier)
        assert call_at(fetch_value(relay, "SELECT pg_export_snapshot()")) == "42501"


@pytest.mark.parametrize(
    ("grant", "later_statement", "expected"),
    [
        ("", "", "72000"),
        ("", "GRANT USAGE ON SCHEMA {other} TO {name}", "72000"),
        ("", "DROP SCHEMA {other}; CREATE SCHEMA {other}", "72000"),
        ("GRANT USAGE ON SCHEMA {other} TO {name}", "", [(1,)]),
    ],
)
def test_a_moved_table_needs_usage_on_its_former_schema(
    gateway_pair, grant, later_statement, expected
):
    with create_objects(gateway_pair) as run_ddl:
        run_ddl("CREATE TABLE {other}.cards (id int PRIMARY KEY) WITH (tablets = 1);" + grant)
        run_ddl("GRANT SELECT ON {other}.cards TO {name}; INSERT INTO {other}.cards VALUES (1)")
        timestamp = take_timestamp(gateway_pair.owner)
        run_ddl("ALTER TABLE {other}.cards SET SCHEMA {name};" + later_statement)
        session = gateway_pair.open_role_session(1)
        changes = f"SELECT (data).id FROM nyala.read_changes(NULL::cards, 0, {timestamp})"
        assert try_statement(session, changes) == expected
        for read_rows in READERS:
            assert read_rows(session, timestamp, "SELECT id FROM cards") == expected
            assert read_rows(gateway_pair.owner, timestamp, "SELECT id FROM cards") == [(1,)]


@pytest.mark.parametrize("value", ["price + 2147483647", "price / (cost - 11)"])
def test_an_arithmetic_error_shows_the_key_only_to_its_readers(gateway_pair, value):
    with create_objects(gateway_pair) as run_ddl:
        run_ddl(f"""CREATE FUNCTION set_price() RETURNS void LANGUAGE sql SECURITY DEFINER
            AS 'UPDATE t SET price = {value} WHERE cost = 11'""")
        with pytest.raises(psycopg.DataError) as error:
            gateway_pair.open_role_session(0).execute("SELECT set_price()")
        assert error.value.diag.message_detail is None
