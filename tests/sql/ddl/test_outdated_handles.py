"""A handle or prepared statement from before DDL uses the current definition, or fails."""

from datetime import datetime

import nyala
import pytest
from sql.statements import execute_statements, try_statement

TABLE_SWAPS = [
    ["ALTER TABLE t RENAME TO retired; ALTER TABLE next RENAME TO t"],
    ["ALTER TABLE t RENAME TO retired; CREATE TABLE t (LIKE next INCLUDING ALL)"],
    ["ALTER TABLE t RENAME TO retired", "WRITE", "ALTER TABLE next RENAME TO t"],
    ["ALTER TABLE t RENAME TO retired", "WRITE", "CREATE TABLE t (LIKE next INCLUDING ALL)"],
]
COLUMN_SWAPS = [
    ["ALTER TABLE t RENAME speed TO retired; ALTER TABLE t RENAME spare TO speed"],
    ["ALTER TABLE t RENAME speed TO retired", "WRITE", "ALTER TABLE t ADD speed int"],
]
ROW = {"id": [1], "speed": [90]}


@pytest.fixture
def owner(gateway_pair):
    gateway_pair.owner.execute("""
        CREATE TYPE state AS ENUM ('idle', 'moving');
        CREATE TABLE t (id int PRIMARY KEY, speed int, spare int, seen timestamp(0))
            WITH (tablets = 2);
        CREATE TABLE next (LIKE t INCLUDING ALL) WITH (tablets = 1)
    """)
    gateway_pair.owner.execute("INSERT INTO t VALUES (1, 50)")
    return gateway_pair.owner


@pytest.fixture
def client(two_gateway_cluster):
    return nyala.connect(two_gateway_cluster.directory)


@pytest.fixture
def table(gateway_pair, owner, client):
    return client.open_table(f"{gateway_pair.name}.t")


def write_rows(client, table, method, rows):
    if method == "upsert":
        table.upsert(rows)
    elif method == "producer":
        table.create_writer(7).upsert(rows, sequence=1)
    else:
        with client.create_transaction() as transaction:
            transaction.upsert(table, rows)


def run_migration(owner, table, statements):
    for statement in statements:
        if statement == "WRITE":
            table.upsert({"id": [1], "speed": [50]})
        else:
            owner.execute(statement)


def get_last_commit(session):
    return int(session.execute("SHOW nyala.last_commit_timestamp").fetchone()[0])


def consume_batch(table, **options):
    batch = table.open_change_batch("warehouse")
    rows = table.read_changes(batch.since, batch.until, **options).read_all().to_pylist()
    table.acknowledge_change_batch("warehouse", batch.until)
    return rows


@pytest.mark.parametrize("method", ["upsert", "producer", "transaction", "scan", "get_rows"])
@pytest.mark.parametrize("statements", TABLE_SWAPS + COLUMN_SWAPS, ids=" / ".join)
def test_handle_fails_after_its_name_is_reused(owner, client, table, statements, method):
    run_migration(owner, table, statements)
    with pytest.raises(nyala.Error, match="open the table again") as raised:
        if method == "scan":
            table.scan().read_all()
        elif method == "get_rows":
            table.get_rows({"id": [1]})
        else:
            write_rows(client, table, method, ROW)
    is_table_swap = statements in TABLE_SWAPS
    assert raised.value.code == ("NOT_FOUND" if is_table_swap else "SCHEMA_MISMATCH")
    query = "SELECT speed FROM retired" if is_table_swap else "SELECT retired FROM t"
    assert try_statement(owner, query) == [(50,)]


@pytest.mark.parametrize("statements", TABLE_SWAPS + COLUMN_SWAPS, ids=" / ".join)
def test_handle_reads_its_snapshot_after_its_name_is_reused(owner, table, statements):
    with table.hold_snapshot() as snapshot:
        run_migration(owner, table, statements)
        assert table.scan("speed", timestamp=snapshot.timestamp).read_all()[0].to_pylist() == [50]


@pytest.mark.parametrize("method", ["upsert", "producer", "transaction", "scan"])
@pytest.mark.parametrize(
    "statements",
    [
        [
            "ALTER TABLE t RENAME TO u",
            "WRITE",
            "ALTER TABLE u RENAME TO retired; ALTER TABLE next RENAME TO u",
        ],
        [
            "ALTER TABLE t RENAME speed TO a",
            "WRITE",
            "ALTER TABLE t RENAME a TO retired; ALTER TABLE t RENAME spare TO a",
        ],
    ],
    ids=["table", "column"],
)
def test_handle_fails_after_a_later_name_is_reused(owner, client, table, statements, method):
    run_migration(owner, table, statements)
    with pytest.raises(nyala.Error, match="open the table again"):
        if method == "scan":
            table.scan("speed").read_all()
        else:
            write_rows(client, table, method, ROW)


@pytest.mark.parametrize("method", ["upsert", "producer", "transaction"])
@pytest.mark.parametrize(
    "swap",
    [
        "ALTER TABLE t RENAME TO retired; ALTER TABLE next RENAME TO t",
        "ALTER TABLE t RENAME speed TO retired; ALTER TABLE t RENAME spare TO speed",
    ],
    ids=["table", "column"],
)
def test_handle_fails_after_a_swap_with_a_reload(owner, client, table, swap, method):
    run_migration(owner, table, ["WRITE", f"TRUNCATE t; INSERT INTO t VALUES (1, 50); {swap}"])
    with pytest.raises(nyala.Error, match="open the table again"):
        write_rows(client, table, method, ROW)


def test_handle_survives_the_reuse_of_an_earlier_name(gateway_pair, owner):
    owner.execute("ALTER TABLE t RENAME speed TO velocity; ALTER TABLE t RENAME TO u")
    table = gateway_pair.open_table("u")
    owner.execute("ALTER TABLE u RENAME velocity TO a; ALTER TABLE u RENAME TO v")
    owner.execute("ALTER TABLE v ADD speed int; ALTER TABLE next RENAME TO t")
    table.upsert({"id": [1], "velocity": [90]})
    assert table.scan("velocity").read_all()[0].to_pylist() == [90]


def test_native_table_can_take_a_former_name(gateway_pair, owner, client, table):
    owner.execute("ALTER TABLE t RENAME TO retired")
    new_table = client.create_table(f"{gateway_pair.name}.t", table.schema, primary_key="id")
    assert new_table.scan().read_all().num_rows == 0
    with pytest.raises(nyala.Error, match="open the table again"):
        table.upsert(ROW)
    gateway_pair.open_table("retired").upsert(ROW)
    for gateway_index in range(2):
        session = gateway_pair.open_session(gateway_index)
        assert try_statement(session, "SELECT speed FROM retired") == [(90,)]


@pytest.mark.parametrize(
    "statement",
    [
        "ALTER TABLE t RENAME TO renamed",
        "ALTER TABLE t RENAME speed TO velocity",
        "ALTER TABLE t RENAME spare TO retired; ALTER TABLE t ADD spare int",
        "ALTER TABLE t RENAME TO u; CREATE TABLE t (a int); DROP TABLE t;"
        " ALTER TABLE u RENAME TO t",
        "ALTER TABLE t RENAME TO u; ALTER TABLE u RENAME TO t; CREATE TABLE u (a int)",
        "ALTER TABLE t RENAME speed TO a; ALTER TABLE t RENAME a TO speed; ALTER TABLE t ADD a int",
    ],
)
def test_handle_survives_other_renames(owner, table, statement):
    owner.execute(statement)
    table.upsert(ROW)
    assert table.scan(["id", "speed"]).read_all().to_pydict() == ROW


@pytest.mark.parametrize("method", ["upsert", "producer", "transaction"])
def test_handle_stores_values_of_a_widened_type(owner, client, table, method):
    owner.execute("ALTER TABLE t ALTER seen TYPE timestamp")
    seen = datetime(2027, 1, 1, microsecond=100_000)
    rows = {"id": [1], "seen": [seen]}
    if method == "transaction":
        with pytest.raises(nyala.Error, match="another type"):
            write_rows(client, table, method, rows)
    write_rows(client, table, method, rows)
    assert try_statement(owner, "SELECT seen FROM t") == [(seen,)]


def test_consumer_gets_the_current_columns(owner, table):
    table.create_consumer("warehouse")
    consume_batch(table)
    execute_statements(
        owner,
        "ALTER TABLE t ADD driver text, DROP seen, DROP spare",
        "ALTER TABLE t RENAME speed TO velocity",
        "UPDATE t SET driver = 'Ada'",
    )
    assert consume_batch(table, filters=[("speed", "==", 50)]) == [
        {"id": 1, "velocity": 50, "driver": "Ada", "_change": "upsert"}
    ]


@pytest.mark.parametrize("statements", TABLE_SWAPS + COLUMN_SWAPS, ids=" / ".join)
def test_consumer_fails_after_a_name_is_reused(owner, table, statements):
    table.create_consumer("warehouse")
    consume_batch(table)
    run_migration(owner, table, statements)
    with pytest.raises(nyala.Error) as raised:
        consume_batch(table)
    assert raised.value.code == ("NOT_FOUND" if statements in TABLE_SWAPS else "SNAPSHOT_TOO_OLD")


def test_consumer_fails_only_after_an_enum_value_is_renamed(owner, table):
    execute_statements(owner, "ALTER TABLE t ADD state state", "UPDATE t SET state = 'idle'")
    table.create_consumer("warehouse")
    consume_batch(table)
    owner.execute("ALTER TYPE state ADD VALUE 'towed'")
    assert consume_batch(table) == []
    owner.execute("ALTER TYPE state RENAME VALUE 'idle' TO 'parked'")
    with pytest.raises(nyala.Error) as raised:
        consume_batch(table)
    assert raised.value.code == "SNAPSHOT_TOO_OLD"
    table.drop_consumer("warehouse")
    table.create_consumer("warehouse")
    assert [row["state"] for row in consume_batch(table)] == ["parked"]
    owner.execute("ALTER TABLE t ADD previous_state state")
    assert consume_batch(table) == []
    owner.execute("ALTER TYPE state ADD VALUE 'idle'")
    assert consume_batch(table) == []


@pytest.mark.parametrize("gateway_index", [0, 1])
@pytest.mark.parametrize("is_in_block", [False, True])
@pytest.mark.parametrize(
    "query",
    [
        "SELECT (data).speed FROM nyala.read_changes(NULL::t, 0, %s)",
        "WITH c AS (SELECT * FROM nyala.read_changes(NULL::t, until => %s, since => 0))"
        " SELECT (data).speed FROM c UNION SELECT 0 WHERE false",
        "INSERT INTO copies SELECT (data).speed FROM nyala.read_changes(NULL::t, 0, %s)"
        " RETURNING *",
    ],
)
def test_prepared_change_scan_follows_the_name(
    gateway_pair, owner, query, is_in_block, gateway_index
):
    execute_statements(owner, "CREATE TABLE copies (speed int)", "INSERT INTO next VALUES (1, 90)")
    reader = gateway_pair.open_session(gateway_index, prepare_threshold=0)
    assert reader.execute(query, [get_last_commit(owner)]).fetchall() == [(50,)]
    if is_in_block:
        execute_statements(reader, "BEGIN", "SELECT 1")
    execute_statements(owner, *TABLE_SWAPS[0], "INSERT INTO copies VALUES (0)")
    assert reader.execute(query, [get_last_commit(owner)]).fetchall() == [(90,)]


def test_prepared_change_scan_notices_an_added_column(gateway_pair, owner):
    reader = gateway_pair.open_session(1)
    reader.execute("PREPARE poll AS SELECT (data).* FROM nyala.read_changes(NULL::t, 0, $1)")
    owner.execute("ALTER TABLE t ADD driver text")
    assert try_statement(reader, f"EXECUTE poll({get_last_commit(owner)})") == "0A000"


def test_block_is_not_told_that_a_dropped_range_took_its_row(gateway_pair):
    owner, writer = gateway_pair.owner, gateway_pair.open_session(1)
    owner.execute("""
        CREATE TABLE p (id int PRIMARY KEY, size int) PARTITION BY RANGE (id) WITH (tablets = 1);
        SELECT nyala.add_range_partition('p', 0, 10), nyala.add_range_partition('p', 10, 20)
    """)
    writer.execute("INSERT INTO p VALUES (1), (11)")
    owner.execute("SELECT nyala.drop_range_partition('p', 0, 10)")
    upsert = "INSERT INTO p VALUES (2, 1) ON CONFLICT (id) DO UPDATE SET size = excluded.size"

    def run_block():
        return [try_statement(writer, statement) for statement in ("BEGIN", upsert, "COMMIT")][1:]

    assert run_block() in (["INSERT 0 1", "40001"], ["23514", "ROLLBACK"])
    assert run_block() == ["23514", "ROLLBACK"]
