"""Type changes, NOT NULL, validated checks and backfills give PostgreSQL's results."""

import random

import psycopg
import pytest
from sql.statements import execute_statements, try_statement
from sql.write_comparison import fetch_rows, fetch_value

DEFINITION_QUERIES = [
    "SELECT attname, format_type(atttypid, atttypmod), attnotnull FROM pg_attribute"
    " WHERE attrelid = 'orders'::regclass AND attnum > 0 AND NOT attisdropped",
    "SELECT conname, pg_get_constraintdef(oid) FROM pg_constraint"
    " WHERE conrelid = 'orders'::regclass ORDER BY conname",
    "TABLE orders",
]
TYPES = ["smallint", "int", "bigint", "numeric(4, 1)", "numeric(30, 2)", "numeric", "float8"]
TEXT_TYPES = ["varchar(2)", "varchar(30)", "text", "char(6)"]
TEMPLATES = [
    "ALTER TABLE orders ALTER {column} TYPE {type}",
    "ALTER TABLE orders ALTER {column} TYPE {type} USING {other_column}::{type}",
    "ALTER TABLE orders ALTER {column} TYPE {type}, ALTER {other_column} TYPE {type}",
    "ALTER TABLE orders ALTER id TYPE bigint USING id + {number}",
    "ALTER TABLE orders ALTER id TYPE int",
    "ALTER TABLE orders ALTER {column} SET NOT NULL",
    "ALTER TABLE orders ADD NOT NULL {column}",
    "ALTER TABLE orders ALTER {column} DROP NOT NULL",
    "ALTER TABLE orders ADD CONSTRAINT {check} CHECK ({column}::text <> '{number}')",
    "ALTER TABLE orders ADD CONSTRAINT {check} CHECK (id % 10 <> {number}) NOT VALID",
    "ALTER TABLE orders VALIDATE CONSTRAINT {check}",
    "ALTER TABLE orders DROP CONSTRAINT {check}",
    "ALTER TABLE orders ADD {column} {type}",
    "ALTER TABLE orders ADD {column} int NOT NULL",
    "ALTER TABLE orders ADD {column} int DEFAULT {number} CHECK ({column} > 3)",
    "ALTER TABLE orders DROP {column}, ADD {column} int DEFAULT {number}",
    "ALTER TABLE orders DROP {column}",
    "ALTER TABLE orders RENAME {column} TO {other_column}",
    "UPDATE orders SET {column} = '{number}'",
    "UPDATE orders SET {column} = id WHERE {column} IS NULL RETURNING *",
    "INSERT INTO orders (id, {column}) SELECT max(id) + 1, {number} FROM orders",
    "DELETE FROM orders WHERE id % 10 = {number} AND id < (SELECT max(id) FROM orders)",
]


def generate_statement(generator):
    column, other_column = generator.sample("abcd", 2)
    return generator.choice(TEMPLATES).format(
        column=column,
        other_column=other_column,
        type=generator.choice(TYPES + TEXT_TYPES),
        check=f"check_{generator.randrange(2)}",
        number=generator.randrange(10),
    )


def compare_definitions(comparison):
    for query in DEFINITION_QUERIES:
        comparison.compare_statement(query)


@pytest.mark.parametrize("key", ["PRIMARY KEY", ""])
@pytest.mark.parametrize("seed", range(3))
def test_generated_migrations_match_postgresql(comparison, seed, key):
    generator = random.Random(f"{seed} {key}")
    comparison.create_table("orders", f"id int {key}, a int, b varchar(4), c numeric(4, 2)")
    comparison.compare_statement(
        "INSERT INTO orders SELECT n, nullif(n, 3), n * 7, n FROM generate_series(1, 12) AS n"
    )
    for _ in range(12):
        comparison.compare_statement("BEGIN")
        for _ in range(generator.randint(1, 10)):
            comparison.compare_statement("SAVEPOINT attempt")
            outcome = comparison.compare_statement(generate_statement(generator))
            if isinstance(outcome, str) or generator.random() < 0.15:
                comparison.compare_statement("ROLLBACK TO attempt")
            if generator.random() < 0.5:
                compare_definitions(comparison)
        comparison.compare_statement("COMMIT")
        compare_definitions(comparison)


@pytest.mark.parametrize(
    "commands",
    [
        "ALTER amount SET NOT NULL",
        "ADD extra int NOT NULL",
        "ADD CHECK (amount > 1)",
        "ADD CHECK (orders IS NOT NULL)",
        "ADD extra int DEFAULT 0 CHECK (extra > id)",
        "ADD CONSTRAINT small CHECK (id < 2) NOT VALID, VALIDATE CONSTRAINT small",
        "ALTER amount TYPE smallint",
        "ALTER amount TYPE int USING amount - 1",
        "ALTER item TYPE varchar(1)",
        "ALTER item TYPE int",
        "ALTER item TYPE int USING item::int",
        "ALTER item TYPE int USING item",
        "ALTER id TYPE int USING 1",
        "ALTER id TYPE int USING amount",
        "ALTER id TYPE int USING (SELECT 1)",
        "ALTER missing TYPE int",
        "ALTER ctid TYPE int",
    ],
)
def test_errors_match_postgresql(comparison, commands):
    comparison.create_table(
        "orders", "id int PRIMARY KEY, item text, amount int CHECK (amount > 0)"
    )
    comparison.compare_statement(
        "INSERT INTO orders VALUES (1, 'ab', 1), (2, '2', NULL), (3, '3', 99999)"
    )

    def describe_error(connection):
        with pytest.raises(psycopg.Error) as error:
            connection.execute(f"ALTER TABLE orders {commands}")
        fields = error.value.diag
        return fields.sqlstate, fields.message_primary, fields.constraint_name

    assert describe_error(comparison.connection) == describe_error(comparison.reference_connection)
    compare_definitions(comparison)


@pytest.mark.parametrize(
    "statement",
    [
        "ALTER TABLE orders DROP item, ADD item serial",
        "ALTER TABLE orders ALTER item TYPE jsonb USING to_jsonb(item), ALTER item SET DEFAULT '0'",
        "ALTER TABLE orders ALTER day TYPE timestamptz, ALTER item TYPE text USING day, DROP extra",
        "ALTER TABLE orders ADD level float8 DEFAULT floor(random()) NOT NULL",
        "ALTER TABLE orders ADD level int; INSERT INTO orders (level) VALUES (1)",
        "DO $$ BEGIN ALTER TABLE orders ADD level int; UPDATE orders SET level = id; END $$",
        "PREPARE fill AS UPDATE orders SET extra = id RETURNING id; EXECUTE fill;"
        " ALTER TABLE orders DROP item; EXECUTE fill",
        "CREATE TEMPORARY VIEW recent AS TABLE orders;"
        " ALTER TABLE orders ADD level int; UPDATE recent SET extra = 5",
    ],
)
def test_statement_matches_postgresql(comparison, statement):
    columns = "id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, item text, day date, extra int"
    comparison.create_table("orders", columns)
    comparison.compare_statement("INSERT INTO orders (item, day) VALUES ('a', '2020-01-02')")
    assert not isinstance(comparison.compare_statement(statement), str)
    comparison.compare_statement("INSERT INTO orders DEFAULT VALUES")
    compare_definitions(comparison)


def test_identity_column_is_widened(session):
    session.execute("CREATE TABLE orders (id smallint GENERATED ALWAYS AS IDENTITY (START 32767))")
    execute_statements(
        session,
        "INSERT INTO orders DEFAULT VALUES",
        "ALTER TABLE orders ALTER id TYPE bigint",
        "INSERT INTO orders DEFAULT VALUES",
    )
    assert fetch_rows(session, "TABLE orders ORDER BY 1") == [(32767,), (32768,)]


def test_copy_follows_an_added_column(session):
    session.execute("CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1)")
    session.execute("BEGIN; ALTER TABLE orders ADD item text DEFAULT 'old'")
    with session.cursor().copy("COPY orders FROM STDIN") as copy:
        copy.write_row((2, "new"))
    session.execute("COMMIT")
    assert fetch_rows(session, "TABLE orders ORDER BY 1") == [(1, "old"), (2, "new")]


def test_open_cursor_prevents_the_rewrite(session):
    session.execute("CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1)")
    session.execute("BEGIN; ALTER TABLE orders ADD item text; DECLARE open CURSOR FOR TABLE orders")
    assert try_statement(session, "UPDATE orders SET item = 'a'") == "0A000"


@pytest.mark.parametrize(
    "commands",
    [
        "ALTER id TYPE int, ALTER id SET NOT NULL",
        "ALTER day TYPE timestamp(6), ALTER amount TYPE numeric",
        "ADD CHECK (id > 0)",
    ],
)
def test_unchanged_storage_is_not_rewritten(session, commands):
    session.execute("""
        CREATE TABLE orders (id int PRIMARY KEY, day timestamp(0), amount numeric(50, 1));
        INSERT INTO orders SELECT n, '2020-01-02', 1 FROM generate_series(1, 100) AS n
    """)
    execute_statements(
        session, "SET nyala.max_transaction_rows = 10", f"ALTER TABLE orders {commands}"
    )
    assert fetch_value(session, "SELECT sum(amount) FROM orders") == 100


def test_range_column_keeps_its_type(session):
    session.execute("CREATE TABLE events (day int) WITH (range_column = day)")
    assert try_statement(session, "ALTER TABLE events ALTER day TYPE bigint") == "42P16"


def test_hidden_rows_are_validated_and_converted(gateway_pair):
    gateway_pair.owner.execute(f"""
        CREATE TABLE orders (id int); INSERT INTO orders VALUES (1);
        GRANT ALL ON orders TO {gateway_pair.name}
    """)
    session = gateway_pair.open_role_session(0)
    for commands in ("ALTER id TYPE bigint", "ALTER id SET NOT NULL", "ADD CHECK (id > 1)"):
        assert try_statement(session, f"ALTER TABLE orders {commands}") == "42501"
    gateway_pair.owner.execute(f"""
        ALTER TABLE orders OWNER TO {gateway_pair.name},
            ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
        REVOKE ALL ON orders FROM {gateway_pair.name};
        CREATE FUNCTION get_secret(int) RETURNS int RETURN $1;
        REVOKE ALL ON FUNCTION get_secret FROM PUBLIC
    """)
    assert try_statement(session, "ALTER TABLE orders ADD CHECK (id > 1)") == "23514"
    for commands in ("ADD CHECK (get_secret(id) > 0)", "ALTER id TYPE int USING get_secret(id)"):
        assert try_statement(session, f"ALTER TABLE orders {commands}") == "42501"
    session.execute("ALTER TABLE orders ALTER id TYPE text USING current_user")
    assert gateway_pair.read_column("orders", 0) == [gateway_pair.name]


def test_replay_calls_no_user_function(gateway_pair):
    session = gateway_pair.owner
    session.execute("""
        CREATE TABLE orders (id int); INSERT INTO orders VALUES (1);
        CREATE FUNCTION get_limit() RETURNS int IMMUTABLE LANGUAGE plpgsql
            AS $$ BEGIN RETURN current_setting('test.threshold'); END $$;
        SET test.threshold = 5
    """)
    session.execute("ALTER TABLE orders ALTER id TYPE bigint USING id + get_limit()")
    session.execute(
        "ALTER TABLE orders ALTER id TYPE int8 USING CASE get_limit() WHEN 5 THEN id END"
    )
    session.execute("ALTER TABLE orders ADD CHECK (id > get_limit())")
    session.execute("ALTER TABLE orders ADD extra int CHECK (extra > get_limit())")
    assert try_statement(session, "ALTER TABLE orders ALTER id TYPE int") == "0A000"
    for query in DEFINITION_QUERIES:
        assert fetch_rows(gateway_pair.open_session(1), query) == fetch_rows(session, query)


def test_restart_and_restore_keep_the_migration(create_cluster):
    cluster = create_cluster(masters=1, tservers=1)
    session = cluster.open_connection()
    execute_statements(
        session,
        "CREATE TABLE orders (id serial PRIMARY KEY, item varchar(2), cents int)",
        "INSERT INTO orders (item, cents) VALUES ('a', 150), ('b', 20)",
        "ALTER TABLE orders ALTER id TYPE bigint, ALTER item TYPE text",
        "ALTER TABLE orders ADD price numeric(6, 2); UPDATE orders SET price = cents / 100.0;"
        " ALTER TABLE orders DROP cents; ALTER TABLE orders ALTER price SET NOT NULL;"
        " ALTER TABLE orders ADD CHECK (price > 0)",
    )
    expected = [sorted(fetch_rows(session, query)) for query in DEFINITION_QUERIES]
    cluster.restart_nodes("gateway-0")
    cluster.run_command("backup", cluster.scratch_directory / "backup")
    restored_cluster = create_cluster(masters=1, tservers=1)
    restored_cluster.run_command("restore", cluster.scratch_directory / "backup")
    for session in (cluster.open_connection(), restored_cluster.open_connection()):
        assert [sorted(fetch_rows(session, query)) for query in DEFINITION_QUERIES] == expected
        assert try_statement(session, "INSERT INTO orders (price) VALUES (0)") == "23514"
        assert try_statement(session, "INSERT INTO orders (item) VALUES ('c')") == "23502"
        session.execute("INSERT INTO orders (item, price) VALUES ('longer', 1)")
