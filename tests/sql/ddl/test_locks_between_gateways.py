"""Where a lock would make PostgreSQL's writer wait, no acknowledged write is lost."""

import nyala
import pytest
from psycopg.pq import DiagnosticField, ExecStatus
from sql.statements import execute_statements, try_statement

COPY = "INSERT INTO archive SELECT id, value FROM t"
RELOAD = "INSERT INTO t TABLE source"
ALTER_COMMANDS = [
    "ADD note text",
    "ADD IF NOT EXISTS value int",
    "ALTER id SET NOT NULL",
    "DISABLE TRIGGER ALL",
    "DROP CONSTRAINT IF EXISTS missing",
    "DROP IF EXISTS missing",
    "ENABLE ROW LEVEL SECURITY",
]
VIEW_SWITCHES = [
    ["CREATE OR REPLACE VIEW outer_view AS TABLE source"],
    ["ALTER VIEW outer_view RENAME TO old", "CREATE VIEW outer_view AS TABLE source"],
    ["DROP VIEW inner_view CASCADE", "CREATE VIEW outer_view AS TABLE source"],
    ["DROP VIEW outer_view", "ALTER TABLE source RENAME TO outer_view"],
]
MIGRATIONS = [
    *([f"ALTER TABLE t {command}", COPY] for command in ALTER_COMMANDS),
    ["CREATE POLICY everyone ON t USING (true)", COPY],
    ["CREATE INDEX ON t (value)", COPY],
    ["CREATE OR REPLACE VIEW inner_view AS TABLE archive", COPY],
    ["CREATE OR REPLACE VIEW outer_view AS TABLE archive", COPY],
    ["ALTER VIEW outer_view RENAME TO retired", COPY],
    ["DROP VIEW outer_view", COPY],
    ["ALTER VIEW outer_view OWNER TO CURRENT_USER", COPY],
    ["ALTER VIEW outer_view ALTER value DROP DEFAULT", COPY],
    *VIEW_SWITCHES,
    ["ALTER TABLE t RENAME TO old", "ALTER TABLE source RENAME TO t"],
    ["ALTER TABLE t RENAME TO old", "CREATE TABLE t (id int)"],
    ["ALTER TABLE t RENAME TO old", "CREATE VIEW t AS TABLE source"],
    ["DROP TABLE t CASCADE"],
    ["ALTER TABLE t DROP value CASCADE"],
    ["ALTER TABLE t DROP value CASCADE, ADD value bigint"],
    ["ALTER TABLE t RENAME value TO old", "ALTER TABLE t ADD value bigint"],
    ["DROP TABLE t CASCADE", "CREATE TABLE t AS TABLE source"],
    ["DROP TABLE t CASCADE", "CREATE TABLE t (id int)"],
    ["DROP TABLE t CASCADE", "ALTER TABLE source RENAME TO t"],
    ["DROP TABLE t CASCADE", "CREATE VIEW t AS TABLE source"],
    ["DROP TABLE t CASCADE", "CREATE VIEW outer_view AS TABLE source"],
    ["CREATE OR REPLACE VIEW inner_view AS TABLE source", "DROP TABLE t"],
    ["ALTER TABLE t RENAME TO old", "ALTER TABLE source RENAME TO t", "DROP TABLE old CASCADE"],
    ["ALTER TABLE t RENAME TO old", "CREATE TABLE t (id int)", "DROP TABLE old CASCADE"],
]
RELOADS = [
    ["TRUNCATE t"],
    ["TRUNCATE t", "INSERT INTO t VALUES (1, 1)"],
    ["TRUNCATE t", RELOAD],
    ["TRUNCATE t", f"{RELOAD} EXCEPT TABLE source"],
    ["TRUNCATE t", "TABLE source", "INSERT INTO t VALUES (1, 1)"],
]


@pytest.fixture
def owner(gateway_pair):
    gateway_pair.owner.execute("""
        CREATE TABLE t (id int PRIMARY KEY, value int) WITH (tablets = 1);
        CREATE TABLE source (LIKE t INCLUDING ALL) WITH (tablets = 1);
        CREATE TABLE archive (LIKE t INCLUDING ALL) WITH (tablets = 1);
        CREATE VIEW inner_view AS TABLE t; CREATE VIEW outer_view AS TABLE inner_view;
        INSERT INTO t VALUES (1, 1); INSERT INTO source VALUES (1, 1)
    """)
    return gateway_pair.owner


def insert_row(gateway_pair, writer):
    if writer == "gateway":
        gateway_pair.open_session(1).execute("INSERT INTO outer_view VALUES (2, 2)")
    elif writer == "native":
        gateway_pair.open_table("t").insert({"id": [2], "value": [2]})


@pytest.mark.parametrize("writer", ["gateway", "native", None])
@pytest.mark.parametrize("statements", MIGRATIONS, ids="; ".join)
def test_migration_fails_only_after_concurrent_write(gateway_pair, owner, statements, writer):
    execute_statements(owner, "BEGIN", *statements)
    insert_row(gateway_pair, writer)
    # As in PostgreSQL, the lock of a view does not concern the direct writers of its table.
    is_conflict = writer == "gateway" or (writer and statements not in VIEW_SWITCHES)
    assert try_statement(owner, "COMMIT") == ("40001" if is_conflict else "COMMIT")


@pytest.mark.parametrize("writer", ["gateway", None])
@pytest.mark.parametrize("name", ["t", "unrelated"])
def test_swap_excludes_writers_from_its_first_rename(gateway_pair, owner, name, writer):
    execute_statements(owner, "BEGIN", "ALTER TABLE t RENAME TO old")
    insert_row(gateway_pair, writer)
    execute_statements(owner, f"ALTER TABLE source RENAME TO {name}", "DROP TABLE old CASCADE")
    assert try_statement(owner, "COMMIT") == ("40001" if writer else "COMMIT")


@pytest.mark.parametrize("removal", ["DROP TABLE t CASCADE", "TRUNCATE t"])
@pytest.mark.parametrize(
    "switch",
    [
        "CREATE OR REPLACE VIEW outer_view AS TABLE source",
        "ALTER VIEW outer_view RENAME TO old; CREATE VIEW outer_view AS TABLE source",
        "DROP VIEW inner_view CASCADE; CREATE VIEW outer_view AS TABLE source",
    ],
)
@pytest.mark.parametrize("is_rolled_back", [False, True])
def test_removal_excludes_writers_from_the_switch_of_a_view(
    gateway_pair, owner, switch, removal, is_rolled_back
):
    execute_statements(owner, "BEGIN", "SAVEPOINT s", switch)
    insert_row(gateway_pair, "gateway")
    if is_rolled_back:
        owner.execute("ROLLBACK TO s")
    owner.execute(removal)
    assert try_statement(owner, "COMMIT") == ("COMMIT" if is_rolled_back else "40001")


@pytest.mark.parametrize(
    "statements",
    [
        ["ALTER TABLE t RENAME TO renamed"],
        ["ALTER TABLE t RENAME TO renamed", "CREATE VIEW t AS TABLE renamed"],
        ["ALTER TABLE t RENAME TO renamed", "ALTER TABLE renamed RENAME TO t"],
        ["ALTER TABLE t RENAME TO old", "ALTER TABLE source RENAME TO unrelated"],
        ["ALTER TABLE t RENAME value TO renamed"],
    ],
    ids="; ".join,
)
def test_name_that_keeps_its_table_causes_no_conflict(gateway_pair, owner, statements):
    execute_statements(owner, "BEGIN", *statements)
    insert_row(gateway_pair, "gateway")
    assert try_statement(owner, "COMMIT") == "COMMIT"


def test_truncate_and_copy_in_one_query_keeps_a_later_write(gateway_pair, owner):
    owner.execute("DELETE FROM t")
    connection = owner.pgconn
    connection.send_query(b"TRUNCATE t; COPY t FROM STDIN")
    assert connection.get_result().command_status == b"TRUNCATE TABLE"
    assert connection.get_result().status == ExecStatus.COPY_IN
    connection.put_copy_data(b"1\t1\n")
    insert_row(gateway_pair, "gateway")
    connection.put_copy_end()
    results = list(iter(connection.get_result, None))
    assert results[-1].error_field(DiagnosticField.SQLSTATE) == b"40001"
    assert try_statement(owner, "TABLE t") == [(2, 2)]


@pytest.mark.parametrize(
    "statement", ["TRUNCATE t", "ALTER TABLE t DISABLE TRIGGER ALL", "DROP VIEW outer_view"]
)
def test_rolled_back_lock_causes_no_conflict(gateway_pair, owner, statement):
    execute_statements(owner, "BEGIN", "SAVEPOINT s", statement, "ROLLBACK TO s", COPY)
    gateway_pair.open_session(1).execute("INSERT INTO t VALUES (2, 2)")
    assert try_statement(owner, "COMMIT") == "COMMIT"


@pytest.mark.parametrize("writer", ["gateway", "native"])
@pytest.mark.parametrize("is_empty", [False, True])
@pytest.mark.parametrize("statements", RELOADS, ids="; ".join)
def test_write_after_truncate_survives(gateway_pair, owner, statements, is_empty, writer):
    """The write waits for the reload, or makes it fail if that is idle."""
    if is_empty:
        owner.execute("DELETE FROM t")
    execute_statements(owner, "BEGIN", *statements)
    write = gateway_pair.start_call(insert_row, gateway_pair, writer)
    expected_outcomes = ["40001"] if write.done() else ["COMMIT", "40001"]
    assert try_statement(owner, "COMMIT") in expected_outcomes
    write.result()
    assert try_statement(owner, "SELECT value FROM t WHERE id = 2") == [(2,)]


def test_native_write_that_is_resent_during_a_reload_succeeds(gateway_pair, owner):
    table = gateway_pair.open_table("t")
    execute_statements(owner, "BEGIN", "TRUNCATE t")
    write = gateway_pair.start_call(table.insert, {"id": [2], "value": [2]})
    # The write's first attempt times out after 250 ms.
    owner.execute("SELECT pg_sleep(1)")
    assert try_statement(owner, "COMMIT") in ["COMMIT", "40001"]
    write.result()
    assert try_statement(owner, "SELECT value FROM t WHERE id = 2") == [(2,)]


def test_reload_commits_beside_writers(gateway_pair, owner):
    table = gateway_pair.open_table("t")
    is_running = True

    def write_rows():
        while is_running:
            table.upsert({"id": [2], "value": [2]})

    writes = gateway_pair.start_call(write_rows)
    outcome = try_statement(owner, f"BEGIN; TRUNCATE t; {RELOAD}; COMMIT")
    is_running = False
    writes.result()
    assert outcome == "BEGIN"


@pytest.mark.parametrize(
    ("statement", "written_id", "expected_outcome"),
    [
        ("TRUNCATE low", 1, "40001"),
        ("TRUNCATE low", 11, "COMMIT"),
        ("DROP TABLE low", 11, "COMMIT"),
        ("DROP TABLE low; CREATE TABLE low (id int)", 1, "40001"),
        ("DROP TABLE low; CREATE TABLE low PARTITION OF p FOR VALUES FROM (1) TO (5)", 1, "40001"),
    ],
)
def test_replaced_range_conflicts_with_its_writers(
    gateway_pair, statement, written_id, expected_outcome
):
    owner = gateway_pair.owner
    owner.execute("""
        CREATE TABLE p (id int PRIMARY KEY) PARTITION BY RANGE (id) WITH (tablets = 1);
        CREATE TABLE low PARTITION OF p FOR VALUES FROM (0) TO (10);
        CREATE TABLE high PARTITION OF p FOR VALUES FROM (10) TO (20)
    """)
    execute_statements(owner, "BEGIN", statement)
    gateway_pair.open_table("p").insert({"id": [written_id]})
    assert try_statement(owner, "COMMIT") == expected_outcome


@pytest.mark.parametrize(
    "lock",
    [
        "CREATE OR REPLACE VIEW facade AS SELECT id FROM archive",
        "ALTER VIEW facade OWNER TO CURRENT_USER",
        "ALTER TABLE p DISABLE TRIGGER ALL",
    ],
)
def test_range_drop_keeps_the_earlier_locks_of_its_table(gateway_pair, owner, lock):
    owner.execute("""
        CREATE TABLE p (id int PRIMARY KEY) PARTITION BY RANGE (id) WITH (tablets = 1);
        CREATE TABLE low PARTITION OF p FOR VALUES FROM (0) TO (10);
        CREATE TABLE high PARTITION OF p FOR VALUES FROM (10) TO (20);
        CREATE VIEW facade AS TABLE p
    """)
    execute_statements(owner, "BEGIN", lock, "INSERT INTO archive TABLE p", "DROP TABLE low")
    gateway_pair.open_session(1).execute("INSERT INTO facade VALUES (11)")
    assert try_statement(owner, "COMMIT") == "40001"


@pytest.mark.parametrize(
    "removal",
    [
        "ALTER TABLE t DROP value CASCADE",
        "ALTER TABLE t RENAME value TO retired; ALTER TABLE t RENAME spare TO value",
        "ALTER TABLE t RENAME TO retired; ALTER TABLE source RENAME TO t",
    ],
)
def test_native_write_that_waits_for_a_migration_is_not_lost(gateway_pair, owner, removal):
    owner.execute("ALTER TABLE t ADD spare int, ADD CONSTRAINT positive CHECK (id > 0) NOT VALID")
    table = gateway_pair.open_table("t")
    # The validation makes writers wait.
    execute_statements(
        owner, "BEGIN", "ALTER TABLE t DISABLE TRIGGER ALL, VALIDATE CONSTRAINT positive", COPY
    )
    write = gateway_pair.start_call(table.update, {"id": [1], "value": [2]})
    owner.execute(removal)
    if try_statement(owner, "COMMIT") == "COMMIT":
        with pytest.raises(nyala.Error):
            write.result()
    else:
        write.result()


@pytest.mark.parametrize("command", ["ALTER value TYPE bigint", "ALTER value SET NOT NULL"])
def test_autocommit_insert_waits_for_a_rewrite(gateway_pair, owner, command):
    writer = gateway_pair.open_session(1)
    writer.execute("INSERT INTO source VALUES (2, 2)")
    execute_statements(owner, "BEGIN", f"ALTER TABLE source {command}")
    write = gateway_pair.start_statement(writer, "INSERT INTO source VALUES (3, 3)")
    assert try_statement(owner, "COMMIT") in ["COMMIT", "40001"]
    assert write.result() == "INSERT 0 1"
    assert try_statement(owner, "SELECT count(*) FROM source") == [(3,)]


@pytest.mark.parametrize(
    "query",
    [
        "SELECT value, count(*) FROM t GROUP BY value",
        "SELECT * FROM t JOIN source USING (id, value)",
        "SELECT * FROM source WHERE id IN (SELECT id FROM t)",
    ],
)
@pytest.mark.parametrize("statement", ["DROP VIEW report", "CREATE OR REPLACE VIEW report AS {}"])
def test_view_that_cannot_write_a_table_does_not_lock_it(gateway_pair, owner, query, statement):
    owner.execute(f"CREATE VIEW report AS {query}")
    execute_statements(owner, "BEGIN", statement.format(query), COPY)
    insert_row(gateway_pair, "native")
    assert try_statement(owner, "COMMIT") == "COMMIT"


def test_setval_under_a_lock_excludes_an_open_insert(gateway_pair, owner):
    owner.execute("CREATE TABLE orders (id serial, price int); INSERT INTO orders DEFAULT VALUES")
    writer = gateway_pair.open_session(1)
    execute_statements(owner, "BEGIN", "ALTER TABLE orders ADD IF NOT EXISTS price int")
    execute_statements(writer, "BEGIN", "INSERT INTO orders DEFAULT VALUES")
    execute_statements(owner, "SELECT setval('orders_id_seq', max(id)) FROM orders", "COMMIT")
    assert try_statement(writer, "COMMIT") in ["40001", "connection lost"]
    assert try_statement(owner, "SELECT id FROM orders") == [(1,)]


def test_ddl_without_effect_does_not_disturb_other_gateways(gateway_pair, owner):
    reader = gateway_pair.open_session(1)
    reader.execute("BEGIN; TABLE t")
    execute_statements(owner, "BEGIN", "ALTER TABLE t ADD IF NOT EXISTS value int", COPY, "COMMIT")
    options = "SELECT reloptions FROM pg_class WHERE oid = 't'::regclass"
    assert try_statement(reader, options) == try_statement(owner, options)
