"""A historical read returns its result at the timestamp or 72000, whatever DDL has followed."""

import uuid

import nyala
import pytest
from cluster_control import wait_until
from sql.historical_reads import READERS, create_objects, read_with_setting, take_timestamp
from sql.statements import try_statement
from sql.write_comparison import fetch_value

SWAP_TABLES = "ALTER TABLE t RENAME TO x; ALTER TABLE u RENAME TO t; ALTER TABLE x RENAME TO u"
READ_PRICE = "SELECT price FROM t"


def define_function(value, options="LANGUAGE sql"):
    body = f"BEGIN RETURN {value}; END" if "plpgsql" in options else f"SELECT {value}"
    return f"CREATE OR REPLACE FUNCTION f() RETURNS int {options} AS '{body}'"


# (setup, query, DDL that changes the query's result)
RELATED_CHANGES = {
    "swapped tables": ("", READ_PRICE, SWAP_TABLES),
    "swapped columns": (
        "",
        READ_PRICE,
        "ALTER TABLE t RENAME price TO x; ALTER TABLE t RENAME cost TO price",
    ),
    "swapped schemas": (
        "CREATE TABLE {other}.t (price int PRIMARY KEY)",
        READ_PRICE,
        "ALTER SCHEMA {name} RENAME TO {name}_x; ALTER SCHEMA {other} RENAME TO {name};"
        "ALTER SCHEMA {name}_x RENAME TO {other}",
    ),
    "replaced column": ("", READ_PRICE, "ALTER TABLE t DROP price, ADD price int DEFAULT 0"),
    "added column": ("", "SELECT t::text FROM t", "ALTER TABLE t ADD tax int"),
    "dropped column": ("", "TABLE t", "ALTER TABLE t DROP cost"),
    "dropped column that hid another": (
        "",
        "SELECT (SELECT cost FROM t) FROM u",
        "ALTER TABLE t DROP cost",
    ),
    "dropped column of a natural join": (
        "",
        "SELECT id FROM t NATURAL JOIN u",
        "ALTER TABLE t DROP price, DROP cost, ADD tax int",
    ),
    "renamed table that hides another": (
        "CREATE TABLE {other}.x (price int PRIMARY KEY)",
        "SELECT price FROM x",
        "ALTER TABLE u RENAME TO x",
    ),
    "renamed enum label": (
        "CREATE TYPE e AS ENUM ('a'); CREATE DOMAIN d AS e; ALTER TABLE t ADD x d DEFAULT 'a'",
        "SELECT x::text FROM t",
        "ALTER TYPE e RENAME VALUE 'a' TO 'b'",
    ),
    "enum label of a cast": (
        "CREATE TYPE e AS ENUM ('111', 'a', 'b')",
        "SELECT price::text::e < 'a' FROM t",
        "ALTER TYPE e RENAME VALUE '111' TO 'c'; ALTER TYPE e RENAME VALUE 'b' TO '111'",
    ),
    "added enum value": (
        "CREATE TYPE e AS ENUM ('a')",
        "SELECT enum_range(NULL::e)::text FROM t",
        "ALTER TYPE e ADD VALUE 'b'",
    ),
    "replaced domain": (
        "CREATE DOMAIN d AS numeric(9, 1)",
        "SELECT price::d::text FROM t",
        "DROP DOMAIN d; CREATE DOMAIN d AS int",
    ),
    "domain of an inlined function": (
        "CREATE DOMAIN d AS numeric(9, -1);" + define_function("14::d::int"),
        "SELECT f() FROM t",
        "DROP DOMAIN d; CREATE DOMAIN d AS int",
    ),
    "row type": (
        "",
        "SELECT jsonb_populate_record(NULL::u, to_jsonb(t))::text FROM t",
        "ALTER TABLE u ADD tax int",
    ),
    "replaced view": (
        "CREATE VIEW v AS TABLE t",
        "TABLE v",
        "CREATE OR REPLACE VIEW v AS TABLE u",
    ),
    "dropped table earlier in the search path": (
        "CREATE TABLE {other}.t (price int PRIMARY KEY)",
        READ_PRICE,
        "DROP TABLE t",
    ),
    "dropped overload": (
        "CREATE FUNCTION f(int) RETURNS int RETURN 1; CREATE FUNCTION f(int8) RETURNS int RETURN 2",
        "SELECT f(id) FROM t",
        "DROP FUNCTION f(int)",
    ),
    "setting of a function": (
        "CREATE TABLE {other}.t (price int PRIMARY KEY);" + define_function(f"({READ_PRICE})"),
        "SELECT f()",
        "ALTER FUNCTION f SET search_path = {other}",
    ),
    "table of a function": (
        define_function(f"({READ_PRICE})", "LANGUAGE plpgsql"),
        "SELECT f()",
        SWAP_TABLES,
    ),
    "function of a simple expression": (
        define_function(1, "IMMUTABLE LANGUAGE sql")
        + "; CREATE FUNCTION g() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN f(); END'",
        "SELECT g() FROM t",
        define_function(2, "IMMUTABLE LANGUAGE sql"),
    ),
} | {
    f"function with {options}": (
        define_function(1, options),
        "SELECT price * f() FROM t",
        define_function(2, options),
    )
    for options in ("LANGUAGE sql", "IMMUTABLE LANGUAGE plpgsql", "SECURITY DEFINER LANGUAGE sql")
}


@pytest.mark.parametrize("change", RELATED_CHANGES)
def test_related_ddl_rejects_only_earlier_timestamps(gateway_pair, change):
    with create_objects(gateway_pair) as run_ddl:
        setup, query, ddl = RELATED_CHANGES[change]
        run_ddl(setup)
        sessions = [gateway_pair.open_session(index) for index in (0, 1)]
        for session in sessions:
            session.execute(f"SET search_path = {gateway_pair.name}, {gateway_pair.name}_other")
        old_rows = sessions[0].execute(query).fetchall()
        old_timestamp = take_timestamp(gateway_pair.owner)
        run_ddl(ddl)
        for session in sessions:
            # The cached plan has no trace of a function that the planner has evaluated.
            session.execute(f"PREPARE cached AS {query}")
            new_rows = session.execute("EXECUTE cached").fetchall()
            new_timestamp = int(fetch_value(session, "SHOW nyala.last_snapshot_timestamp"))
            assert new_rows != old_rows
            for read_rows in READERS:
                assert read_rows(session, old_timestamp, "EXECUTE cached") == "72000"
                assert read_rows(session, new_timestamp, "EXECUTE cached") == new_rows


def test_unrelated_ddl_rejects_no_read(gateway_pair):
    with create_objects(gateway_pair) as run_ddl:
        view = "CREATE OR REPLACE VIEW v AS SELECT price * f() AS price FROM t"
        run_ddl(f"{define_function(1)}; {view}; GRANT SELECT ON t, v TO {{name}}")
        run_ddl("ALTER TABLE t ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON t USING (id = f())")
        sessions = gateway_pair.owner, gateway_pair.open_role_session(1)
        timestamp = take_timestamp(gateway_pair.owner)
        for ddl in [
            "UPDATE t SET price = 0",
            f"{define_function(1)}; {view}",
            "CREATE TABLE {other}.t (id int PRIMARY KEY); DROP TABLE u",
            "DROP TABLE {other}.t",
            "ALTER TABLE t ADD tax int NOT NULL DEFAULT 0",
            "ALTER TABLE t RENAME cost TO expense",
            "ALTER TABLE t DROP expense",
            "ALTER TABLE t ALTER price SET DEFAULT 5; COMMENT ON TABLE t IS 'prices'",
            "ALTER TABLE t ADD CHECK (price = 0) NOT VALID, SET (history_window = '1h')",
            "GRANT ALL ON t, v TO {other}; GRANT INSERT, SELECT (price) ON t TO {name}",
            "GRANT ALL ON SCHEMA {name} TO {other}; GRANT ALL ON FUNCTION f TO {other}",
            "CREATE POLICY q ON t TO {other} USING (true)",
            "ALTER ROLE {name} PASSWORD 'changed' CONNECTION LIMIT 9",
            "BEGIN; SAVEPOINT s; DROP VIEW v; ROLLBACK TO s; CREATE VIEW w AS SELECT; COMMIT",
            "CREATE FUNCTION g() RETURNS int RETURN 1; SELECT g()",
            "ANALYZE t",
        ]:
            run_ddl(ddl)
            for session in sessions:
                for read_rows in READERS:
                    rows = read_rows(session, timestamp, "SELECT t.price, v.price FROM t, v")
                    assert rows == [(111, 111)], ddl


def test_a_renamed_table_keeps_its_history(gateway_pair):
    with create_objects(gateway_pair) as run_ddl:
        timestamp = take_timestamp(gateway_pair.owner)
        run_ddl("ALTER TABLE t RENAME TO x")
        run_ddl("DELETE FROM x")
        assert read_with_setting(gateway_pair.owner, timestamp, "SELECT price FROM x") == [(111,)]
        assert gateway_pair.open_table("x").scan(timestamp=timestamp).read_all().num_rows == 1


def test_uncommitted_ddl_counts(gateway_pair):
    with create_objects(gateway_pair):
        session = gateway_pair.open_session(0)
        session.execute(f"SET nyala.snapshot_timestamp = {take_timestamp(session)}")
        session.execute(f"BEGIN; SAVEPOINT s; {SWAP_TABLES}")
        assert try_statement(session, READ_PRICE) == "72000"
        session.execute("ROLLBACK TO s")
        assert try_statement(session, READ_PRICE) == [(111,)]
        session.execute("ROLLBACK")


@pytest.mark.parametrize("clause", ["", "ON CONFLICT (id) DO UPDATE SET price = excluded.price"])
def test_earlier_rows_can_be_copied_into_a_new_table(gateway_pair, clause):
    with create_objects(gateway_pair) as run_ddl:
        timestamp = take_timestamp(gateway_pair.owner)
        run_ddl("DELETE FROM t; CREATE TABLE saved (LIKE t INCLUDING ALL)")
        statement = f"INSERT INTO saved TABLE t {clause}"
        assert read_with_setting(gateway_pair.owner, timestamp, statement) == "INSERT 0 1"
        assert try_statement(gateway_pair.owner, "SELECT price FROM saved") == [(111,)]


def test_a_snapshot_of_a_gateway_that_lagged_precedes_the_ddl(gateway_pair):
    with create_objects(gateway_pair):
        reader = gateway_pair.open_session(1)
        with gateway_pair.block_replay():
            swap = gateway_pair.start_call(gateway_pair.owner.execute, SWAP_TABLES)
            wait_until(lambda: gateway_pair.read_column("t", 1) == [222])
            rows = reader.execute(READ_PRICE).fetchall()
            timestamp = fetch_value(reader, "SHOW nyala.last_snapshot_timestamp")
        swap.result()
        for session in (reader, gateway_pair.owner):
            assert read_with_setting(session, timestamp, READ_PRICE) in ("72000", rows)


def test_a_restarted_gateway_knows_when_each_change_happened(create_cluster):
    cluster = create_cluster(masters=1, tservers=1)
    session = cluster.open_connection()
    for name, price in ("t", 111), ("u", 222), ("kept", 333):
        session.execute(f"CREATE TABLE {name} (price int PRIMARY KEY) WITH (history_window = '1h')")
        session.execute(f"INSERT INTO {name} VALUES ({price})")
    session.execute("CREATE VIEW v AS TABLE t")
    first_timestamp = take_timestamp(session)
    session.execute("CREATE OR REPLACE VIEW v AS TABLE u")
    session.execute(SWAP_TABLES)
    swapped_timestamp = take_timestamp(session)
    session.execute(SWAP_TABLES)
    last_timestamp = take_timestamp(session)
    for _ in range(2):
        assert read_with_setting(session, first_timestamp, "TABLE kept") == [(333,)]
        assert read_with_setting(session, first_timestamp, "TABLE v") == "72000"
        assert read_with_setting(session, swapped_timestamp, "TABLE t") == "72000"
        assert read_with_setting(session, last_timestamp, "SELECT * FROM t, v") == [(111, 222)]
        cluster.stop_cluster()
        cluster.start_cluster()
        session = cluster.open_connection()


def test_a_restarted_gateway_reads_between_statements_that_cancel_out(create_cluster):
    cluster = create_cluster(masters=1, tservers=1)
    session = cluster.open_connection()
    session.execute("CREATE TABLE t (price int PRIMARY KEY) WITH (history_window = '1h')")
    session.execute("INSERT INTO t VALUES (111); CREATE VIEW v AS SELECT 1 AS price")
    # A gateway examines its catalog before it is ready, so it detects the return to this state.
    cluster.restart_nodes("gateway-0")
    session = cluster.open_connection()
    padding_bytes = 1 << 20
    session.execute(f"CREATE OR REPLACE /* {'x' * padding_bytes} */ VIEW v AS SELECT 2 AS price")
    timestamp = take_timestamp(session)
    session.execute("CREATE OR REPLACE VIEW v AS SELECT 1 AS price")

    def is_marked_redundant():
        directory = cluster.scratch_directory / uuid.uuid4().hex
        cluster.run_command("backup", directory)
        return (directory / "MANIFEST").stat().st_size < padding_bytes

    wait_until(is_marked_redundant, 60)
    cluster.restart_nodes("gateway-0")
    session = cluster.open_connection()
    assert read_with_setting(session, timestamp, "TABLE t") == [(111,)]
    assert read_with_setting(session, timestamp, "TABLE v") == "72000"


@pytest.mark.parametrize("change", ["swapped tables", "swapped columns", "replaced column"])
def test_a_native_scan_rejects_a_timestamp_before_the_reuse_of_a_name(gateway_pair, change):
    def read_prices(timestamp):
        return gateway_pair.open_table("t").scan(["price"], timestamp=timestamp).read_all()

    with create_objects(gateway_pair) as run_ddl:
        timestamp = take_timestamp(gateway_pair.owner)
        run_ddl("ALTER TABLE t ADD tax int")
        assert read_prices(timestamp).to_pylist() == [{"price": 111}]
        run_ddl(RELATED_CHANGES[change][2])
        with pytest.raises(nyala.Error, match="took another's name after the snapshot"):
            read_prices(timestamp)
        assert read_prices(take_timestamp(gateway_pair.owner)) == read_prices(None)


@pytest.mark.parametrize("is_prepared", [False, True])
@pytest.mark.parametrize(
    "query",
    [
        "SELECT id FROM all_charges WHERE amount < 0",
        "SELECT id FROM charges WHERE amount < 0",
        "SELECT m.id FROM archived_charges JOIN magnitudes m USING (amount) ORDER BY 1",
        "SELECT count(*) FROM archived_charges LEFT JOIN magnitudes USING (amount)",
        "SELECT amount, id FROM magnitudes GROUP BY amount, id ORDER BY id",
    ],
)
def test_read_ignores_later_constraints(session, query, is_prepared):
    session.execute("""
        SET constraint_exclusion = on;
        CREATE TABLE charges (id int PRIMARY KEY, amount int) WITH (tablets = 1);
        CREATE TABLE archived_charges (id int PRIMARY KEY, amount int) WITH (tablets = 1);
        CREATE VIEW all_charges AS TABLE charges UNION ALL TABLE archived_charges;
        INSERT INTO charges VALUES (1, -5), (2, 5);
        CREATE MATERIALIZED VIEW magnitudes AS SELECT id, abs(amount) AS amount FROM charges;
        CREATE UNIQUE INDEX ON magnitudes (id)
    """)
    session.execute("INSERT INTO archived_charges VALUES (3, 5)")
    [(timestamp,)] = session.execute("SHOW nyala.last_commit_timestamp")
    expected = session.execute(query).fetchall()
    session.execute("DELETE FROM charges WHERE amount < 0")
    session.execute("REFRESH MATERIALIZED VIEW CONCURRENTLY magnitudes")
    session.execute("ALTER TABLE charges ADD CHECK (amount >= 0)")
    session.execute("CREATE UNIQUE INDEX ON magnitudes (amount)")
    session.execute(query, prepare=is_prepared)
    session.execute(f"SET nyala.snapshot_timestamp = '{timestamp}'")
    assert session.execute(query, prepare=is_prepared).fetchall() == expected
