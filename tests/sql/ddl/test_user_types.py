"""Enum types and domains behave as in PostgreSQL, on every gateway."""

from concurrent.futures import ThreadPoolExecutor

import nyala
import psycopg
import pytest
from sql.statements import execute_statements, try_statement

STAGE_TYPE = "CREATE TYPE stage AS ENUM ('quoted', 'booked', 'delivered')"


def test_enum_changes_reach_another_gateway(gateway_pair):
    first, second = gateway_pair.owner, gateway_pair.open_session(1)
    second.execute("CREATE TEMPORARY TABLE uses_oids (id serial)")
    execute_statements(
        first,
        STAGE_TYPE,
        "CREATE TABLE orders (id int PRIMARY KEY, stage stage DEFAULT 'booked')",
        "INSERT INTO orders VALUES (1, 'delivered'), (2, DEFAULT)",
    )
    query = "SELECT id, stage FROM orders WHERE stage < 'delivered' ORDER BY stage, id LIMIT 9"
    assert try_statement(second, query) == [(2, "booked")]
    first.execute("ALTER TYPE stage RENAME VALUE 'booked' TO 'confirmed'")
    second.execute("ALTER TYPE stage ADD VALUE 'booked' BEFORE 'quoted'")
    second.execute("ALTER TYPE stage ADD VALUE IF NOT EXISTS 'booked'")
    first.execute("INSERT INTO orders VALUES (3, 'booked'), (4, DEFAULT)")
    second.execute("ALTER TYPE stage RENAME TO phase; COMMENT ON TYPE phase IS 'of an order'")
    for session in (first, second):
        assert try_statement(session, query) == [(3, "booked"), (2, "confirmed"), (4, "confirmed")]
    assert gateway_pair.read_column("orders", 1) == [
        "booked",
        "confirmed",
        "confirmed",
        "delivered",
    ]


def test_open_transaction_continues_after_add_value(gateway_pair):
    first, second = gateway_pair.owner, gateway_pair.open_session(1)
    execute_statements(first, STAGE_TYPE, "CREATE TABLE orders (id int PRIMARY KEY, stage stage)")
    second.execute("BEGIN; INSERT INTO orders VALUES (1, 'booked'); SELECT min(stage) FROM orders")
    first.execute("ALTER TYPE stage ADD VALUE 'draft' BEFORE 'quoted'")
    first.execute("INSERT INTO orders VALUES (2, 'draft')")
    assert try_statement(second, "SELECT min(stage) FROM orders") == [("draft",)]
    second.execute("COMMIT")
    assert gateway_pair.read_column("orders", 1) == ["booked", "draft"]


@pytest.mark.parametrize(
    "query",
    [
        "SELECT min(stage)::text::int = max(id) FROM orders",
        "SELECT count(*) = (SELECT count(*) FROM orders)"
        " FROM (SELECT FROM orders WHERE stage <= '0' OFFSET 0) selected",
    ],
)
def test_query_sees_values_that_are_added_concurrently(gateway_pair, query):
    writer, reader = gateway_pair.owner, gateway_pair.open_session(1)
    writer.execute("CREATE TYPE stage AS ENUM ('0'); CREATE TABLE orders (id int, stage stage)")
    writer.execute("INSERT INTO orders VALUES (0, '0')")

    def add_values():
        for index in range(1, 40):
            writer.execute(f"ALTER TYPE stage ADD VALUE '{index}' BEFORE '{index - 1}'")
            writer.execute(f"INSERT INTO orders VALUES ({index}, '{index}')")

    with ThreadPoolExecutor() as executor:
        additions = executor.submit(add_values)
        while not additions.done():
            assert try_statement(reader, query) == [(True,)]
    additions.result()


def test_savepoint_undoes_type_changes(gateway_pair):
    session = gateway_pair.owner
    execute_statements(
        session,
        f"BEGIN; {STAGE_TYPE}; CREATE TABLE orders (stage stage PRIMARY KEY); COMMIT",
        "BEGIN; SAVEPOINT initial",
        "ALTER TYPE stage RENAME VALUE 'booked' TO 'lost'",
        "INSERT INTO orders VALUES ('lost')",
        "ROLLBACK TO initial",
        "ALTER TYPE stage RENAME VALUE 'quoted' TO 'lost'",
        "INSERT INTO orders VALUES ('lost'), ('booked')",
        "COMMIT",
    )
    for reader in (session, gateway_pair.open_session(1)):
        assert try_statement(reader, "TABLE orders ORDER BY 1") == [("lost",), ("booked",)]
    with pytest.raises(psycopg.errors.UniqueViolation, match=r"Key \(stage\)=\(lost\)"):
        session.execute("INSERT INTO orders VALUES ('lost')")


def test_domain_changes_apply_to_prepared_writes_of_another_gateway(gateway_pair):
    first, second = gateway_pair.owner, gateway_pair.open_session(1)
    first.execute(
        "CREATE DOMAIN units AS int; CREATE TABLE stock (id int PRIMARY KEY, units units)"
    )
    second.execute("""
        SET plan_cache_mode = force_generic_plan;
        PREPARE insert_row AS INSERT INTO stock VALUES ($1) RETURNING units;
        PREPARE subtract_units AS UPDATE stock SET units = units - $1 WHERE id = 2""")
    assert try_statement(second, "EXECUTE insert_row(1)") == [(None,)]
    first.execute("ALTER DOMAIN units SET DEFAULT 5")
    assert try_statement(second, "EXECUTE insert_row(2)") == [(5,)]
    assert try_statement(second, "EXECUTE subtract_units(6)") == "UPDATE 1"
    first.execute("ALTER DOMAIN units ADD CONSTRAINT positive CHECK (VALUE > 0) NOT VALID")
    assert try_statement(second, "EXECUTE subtract_units(1)") == "23514"
    assert try_statement(second, "SELECT units FROM stock WHERE id = 2") == [(-1,)]
    first.execute("ALTER DOMAIN units DROP CONSTRAINT positive")
    assert try_statement(second, "EXECUTE subtract_units(1)") == "UPDATE 1"


def test_dropped_type_drops_its_columns(gateway_pair):
    first, second = gateway_pair.owner, gateway_pair.open_session(1)
    execute_statements(
        first,
        f"{STAGE_TYPE}; CREATE DOMAIN late_stage AS stage CHECK (VALUE > 'quoted')",
        "CREATE TABLE orders (id int PRIMARY KEY, a stage, b stage[], c late_stage, note text)",
        "INSERT INTO orders VALUES (1, 'booked', '{booked}', 'booked', 'kept')",
    )
    assert try_statement(second, "DROP TYPE stage") == "2BP01"
    second.execute("DROP TYPE stage CASCADE")
    table = gateway_pair.open_table("orders")
    table.insert({"id": [2], "note": ["native"]})
    assert table.scan().read_all().column_names == ["id", "note"]
    assert try_statement(first, "TABLE orders ORDER BY 1") == [(1, "kept"), (2, "native")]


def test_type_privileges_apply_on_another_gateway(gateway_pair):
    role = gateway_pair.name
    gateway_pair.owner.execute(f"""
        {STAGE_TYPE}; CREATE DOMAIN units AS int; CREATE TABLE stock (a units, b stage[]);
        REVOKE USAGE ON TYPE stage FROM PUBLIC; GRANT CREATE ON SCHEMA {role} TO {role}""")
    session = gateway_pair.open_role_session(1)
    for statement in [
        "ALTER TYPE stage ADD VALUE 'lost'",
        "ALTER TYPE stage RENAME VALUE 'booked' TO 'lost'",
        "ALTER DOMAIN units SET NOT NULL",
        "DROP DOMAIN units CASCADE",
        "CREATE TABLE orders (stage stage)",
    ]:
        assert try_statement(session, statement) == "42501", statement
    gateway_pair.owner.execute(f"ALTER TYPE stage OWNER TO {role}")
    execute_statements(
        session, "ALTER TYPE stage ADD VALUE 'lost'", "CREATE TABLE orders (stage stage)"
    )


@pytest.mark.parametrize(
    "statement",
    [
        "ALTER TYPE stage RENAME VALUE 'booked' TO 'lost'",
        "DROP TYPE stage CASCADE",
        "ALTER DOMAIN units SET NOT NULL",
        "ALTER DOMAIN units ADD CHECK (VALUE > 0)",
        "ALTER TABLE stock ADD author author",
        "CREATE TABLE other (a units[])",
        "CREATE TABLE other (a stock)",
        "CREATE TABLE other (a int DEFAULT cardinality('{1}'::units[]))",
        "CREATE TABLE other (a bpchar PRIMARY KEY)",
        "CREATE TABLE other (a interval PRIMARY KEY)",
        "CREATE TABLE other (a stage PRIMARY KEY) PARTITION BY RANGE (a)",
        "CREATE TYPE pg_temp.other AS ENUM ()",
    ],
)
def test_unsupported_statement_is_rejected(session, statement):
    session.execute(f"""
        {STAGE_TYPE}; CREATE DOMAIN units AS int;
        CREATE DOMAIN author AS text DEFAULT current_setting('application_name');
        CREATE TABLE stock (stage stage PRIMARY KEY, history stage[], units units)""")
    assert try_statement(session, statement) == "0A000"


@pytest.mark.parametrize(
    "statement",
    [
        "CREATE DOMAIN other AS int CHECK (is_valid(1))",
        "ALTER DOMAIN local ADD CHECK (is_valid(VALUE)) NOT VALID",
        "CREATE DOMAIN other AS int DEFAULT cardinality('{1}'::local[])",
        "CREATE VIEW other AS SELECT '{1}'::local[]",
        "CREATE VIEW other AS SELECT ('(1)'::stock).units",
        "CREATE POLICY other ON stock USING (units = ANY ('{1}'::local[]))",
        "CREATE INDEX ON stock (units) WHERE '{1}'::local[] IS NULL",
        "CREATE FUNCTION other(a local[] = '{1}') RETURNS int RETURN 1",
    ],
)
def test_replay_evaluates_no_domain_constraint(gateway_pair, statement):
    session = gateway_pair.owner
    session.execute("""
        SET application_name = client;
        CREATE FUNCTION is_valid(int) RETURNS bool IMMUTABLE RETURN true;
        CREATE DOMAIN local AS int CHECK (current_setting('application_name') = 'client');
        CREATE TABLE stock (units local)""")
    assert try_statement(session, statement) == "0A000"
    session.execute("ALTER TABLE stock ADD reserved local DEFAULT 1")
    session.execute("CREATE VIEW accepted AS SELECT ARRAY[reserved], NULL::stock FROM stock")
    assert try_statement(gateway_pair.open_session(1), "TABLE accepted") == []


def test_domain_writes_agree_with_postgres(comparison):
    comparison.connection.execute("""
        CREATE DOMAIN positive AS int CHECK (VALUE > 0);
        CREATE DOMAIN digit AS positive DEFAULT 1 CHECK (VALUE < 10);
        CREATE DOMAIN code AS varchar(3) NOT NULL;
        CREATE DOMAIN note AS text DEFAULT 'none';
        CREATE DOMAIN pair AS numeric[] CHECK (cardinality(VALUE) = 2)""")
    comparison.create_table("items", "id positive PRIMARY KEY, code code, digit digit, pair pair")
    for statement in [
        "INSERT INTO items VALUES (1, 'a'), (2, 'b') RETURNING *",
        "INSERT INTO items VALUES (3)",
        "INSERT INTO items VALUES (0, 'a')",
        "INSERT INTO items VALUES (3, 'long')",
        "INSERT INTO items VALUES (3, 'c', 10)",
        "COPY items (id, code, digit) FROM PROGRAM 'echo 4,d,0' CSV",
        "COPY items (id, code) FROM PROGRAM 'echo 4,d' CSV",
        "UPDATE items SET digit = digit + 8 WHERE id = 1",
        "UPDATE items SET digit = digit + 1 WHERE id = 1",
        "UPDATE items SET digit = 0 WHERE id = 99",
        "UPDATE items SET code = NULL WHERE id = 2",
        "UPDATE items SET pair = '{1.0,2.00}' WHERE id IN (1, 2)",
        "UPDATE items SET pair[3] = 1 WHERE id = 1",
        "INSERT INTO items VALUES (2, 'x', 5) ON CONFLICT (id) DO UPDATE"
        " SET digit = excluded.digit, code = excluded.code WHERE items.digit < excluded.digit",
        "INSERT INTO items VALUES (5, 'x') ON CONFLICT (id) DO UPDATE SET digit = 0",
        "ALTER TABLE items ADD note note",
        "ALTER TABLE items ADD other_code code",
        "ALTER TABLE items ADD invalid digit DEFAULT 0",
        "ALTER TABLE items ADD other_digit digit, ADD absent positive",
        "UPDATE items SET note = note || code WHERE id = 1",
        "SELECT count(*), sum(a.digit) FROM items a JOIN items b ON a.digit = b.id",
        "DELETE FROM items WHERE id = -1",
    ]:
        comparison.compare_statement(statement)
        comparison.compare_tables()


@pytest.mark.parametrize("key_type", ["char(4)", "letters", "padded"])
def test_keys_that_are_stored_as_text_agree_with_postgres(comparison, key_type):
    execute_statements(
        comparison.connection,
        "CREATE TYPE letters AS ENUM ('é', 'b', 'old', 'a ', 'absent')",
        "CREATE DOMAIN padded AS char(4)",
        "ALTER TYPE letters RENAME VALUE 'old' TO 'a'",
    )
    comparison.create_table(
        "items", f"id {key_type} PRIMARY KEY, value int CHECK (id <> 'a' OR value < 50)"
    )
    for statement in [
        "INSERT INTO items VALUES ('a', 1), ('b', 2), ('é', 3)",
        "INSERT INTO items VALUES ('a ', 4)",
        "INSERT INTO items VALUES ('a', 5) ON CONFLICT (id) DO UPDATE SET value = 6 RETURNING *",
        "SELECT * FROM items WHERE id = 'é'",
        "SELECT * FROM items WHERE id IN ('a ', 'absent', NULL)",
        "SELECT * FROM items WHERE id > 'a' ORDER BY id LIMIT 1",
        "UPDATE items SET value = 7 WHERE id = 'é'",
        "UPDATE items SET value = 50 WHERE id = 'a'",
        "UPDATE items SET value = value + 1 WHERE id IN ('a', 'a ', 'absent')",
        "UPDATE items SET value = 9 WHERE id::text = 'b'",
        "SELECT * FROM items JOIN items other USING (id)",
        "BEGIN",
        "DELETE FROM items WHERE id = 'b'",
        "SELECT * FROM items WHERE id = 'b' OR id = 'a'",
        "COMMIT",
    ]:
        comparison.compare_statement(statement)
        comparison.compare_tables()


def test_native_write_does_not_read_minutes_as_hours(gateway_pair):
    gateway_pair.owner.execute(
        "CREATE TABLE laps (id int PRIMARY KEY, time interval minute to second)"
    )
    table = gateway_pair.open_table("laps")
    with pytest.raises(nyala.Error, match="00:01:02"):
        table.insert({"id": [1], "time": ["3:04"]})
    table.insert({"id": [1], "time": ["0:03:04"]})
    assert try_statement(gateway_pair.owner, "SELECT time::text FROM laps") == [("00:03:04",)]


def test_settings_do_not_change_stored_values(open_session):
    writer, reader = open_session(), open_session()
    values = """
        ARRAY[date '2024-02-03', NULL], ARRAY[timestamptz '1900-01-01 00:00Z'],
        ARRAY[0.1::float8 + 0.2], make_interval(days => -1, hours => 2),
        ARRAY[make_interval(-1, 0, 0, 1)]"""
    writer.execute("""
        CREATE TABLE items (a date[], b timestamptz[], c float8[], d interval, e interval[]);
        SET DateStyle = 'SQL, DMY'; SET IntervalStyle = sql_standard; SET extra_float_digits = -3;
        SET TimeZone = 'Asia/Kolkata'; SET array_nulls = off""")
    writer.execute(f"INSERT INTO items VALUES ({values})")
    for session in (writer, reader):
        assert try_statement(session, f"SELECT (a, b, c, d, e) = ({values}) FROM items") == [
            (True,)
        ]
    assert try_statement(writer, "SELECT a::text FROM items") == [("{03/02/2024,NULL}",)]


def test_repeatable_read_ddl_commits_after_a_new_domain(open_session):
    session, other_session = open_session(), open_session()
    session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
    other_session.execute("CREATE DOMAIN positive AS int NOT NULL CHECK (VALUE > 0)")
    session.execute("CREATE TABLE orders (id int)")
    assert session.execute("COMMIT").statusmessage == "COMMIT"
