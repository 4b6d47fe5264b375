"""The statements of a pipeline get PostgreSQL's row counts and errors, but share their reads."""

import random
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext, suppress

import psycopg
import pytest
from psycopg.pq import DiagnosticField, ExecStatus
from sql.wire_protocol import (
    EXECUTE,
    SYNC,
    encode_bind,
    encode_message,
    encode_parse,
    exchange_messages,
)

COLUMNS = "(id int PRIMARY KEY, version int NOT NULL, total smallint CHECK (total <> 13))"
WRITES = [
    "INSERT INTO {} VALUES ($1, $2, 0)",
    "INSERT INTO {} VALUES ($1, $2, 0) RETURNING id, version",
    "INSERT INTO {} VALUES ($1, $2, 1) ON CONFLICT DO NOTHING",
    "INSERT INTO {} VALUES ($1, $2, 1), ($1 + 1, $2, 2) ON CONFLICT DO NOTHING",
    "INSERT INTO {} AS t VALUES ($1, $2, 0) ON CONFLICT (id)"
    " DO UPDATE SET version = excluded.version WHERE t.version < excluded.version",
    "INSERT INTO {} VALUES ($1, $2, 0) ON CONFLICT (id) DO UPDATE SET version = excluded.version",
    "UPDATE {} SET version = $2 WHERE id = $1",
    "UPDATE {} SET version = version + $2 WHERE id = $1",
    "UPDATE {} SET total = $2::int WHERE id = $1",
    "DELETE FROM {} WHERE id = $1 AND version < $2",
    "DELETE FROM {} WHERE id = $1 + 0 * $2",
    "INSERT INTO {} SELECT unnest(ARRAY[$1, $1 + 1]), $2 * 1.5, 0 ON CONFLICT DO NOTHING",
]
OTHER_STATEMENTS = ["SELECT count(*), sum(version) FROM {}", "SAVEPOINT s", ""]
RARE_VALUES = [b"13", b"2147483647", b"invalid", None]


def read_results(connection):
    """Returns a description of each result until the Sync."""
    results = []
    while True:
        result = connection.pgconn.get_result()
        if result is None:
            continue
        if result.status == ExecStatus.PIPELINE_SYNC:
            return results
        values = [result.get_value(0, column) for column in range(result.nfields)]
        sqlstate = result.error_field(DiagnosticField.SQLSTATE)
        results.append((result.status, result.command_status, sqlstate, values))


def run_pipeline(connection, table_name, statements, prepares_statements=False):
    """Sends pairs of a statement and its parameters. The statement None is a Flush."""
    pgconn = connection.pgconn
    names = {}
    if prepares_statements:
        connection.prepare_threshold = None
        connection.execute("DEALLOCATE ALL")
        for index, text in enumerate(WRITES):
            names[text] = b"s%d" % index
            pgconn.prepare(names[text], text.format(table_name).encode(), [23, 23])
    pgconn.enter_pipeline_mode()
    for text, parameters in statements:
        if text is None:
            pgconn.send_flush_request()
        elif text in names:
            pgconn.send_query_prepared(names[text], parameters)
        else:
            encoded = text.format(table_name).encode()
            pgconn.send_query_params(encoded, parameters, [23] * len(parameters))
    pgconn.pipeline_sync()
    results = read_results(connection)
    pgconn.exit_pipeline_mode()
    return results


def draw_statements(generator, key_count):
    statements = []
    error_probability = generator.choice([0, 0, 0.03])
    for _ in range(generator.randint(1, 4)):
        text = generator.choice(WRITES)
        for _ in range(generator.choice([1, 2, 5, 30])):
            value = b"%d" % generator.randrange(20, 100)
            if generator.random() < error_probability:
                value = generator.choice(RARE_VALUES)
            statements.append((text, [b"%d" % generator.randrange(key_count), value]))
        if generator.random() < 0.3:
            statements.append((generator.choice([*OTHER_STATEMENTS, None]), []))
    return statements


@pytest.mark.parametrize("seed", range(4))
def test_random_pipelines_match_postgresql(session, seed):
    generator = random.Random(seed)
    key_count = generator.choice([40, 400]) if seed else 10
    session.execute(f"CREATE TABLE actual {COLUMNS}")
    session.execute(f"CREATE TEMPORARY TABLE expected {COLUMNS}")
    for _ in range(60):
        statements = draw_statements(generator, key_count)
        is_block, prepares_statements = generator.random() < 0.5, generator.random() < 0.5
        if is_block:
            statements.insert(0, ("BEGIN", []))
        outcomes = []
        for table_name in ("actual", "expected"):
            results = run_pipeline(session, table_name, statements, prepares_statements)
            status = session.pgconn.transaction_status
            if is_block:
                session.execute("COMMIT")
            rows = session.execute(f"SELECT * FROM {table_name} ORDER BY id").fetchall()
            outcomes.append((results, status, rows))
        assert outcomes[0] == outcomes[1], statements


@pytest.mark.parametrize(
    ("later_statement", "sqlstate"),
    [
        ((WRITES[0], [b"9", b"invalid"]), b"22P02"),
        ((WRITES[0], [b"9", None]), b"23502"),
        (("SELECT 1 / 0", []), b"22012"),
        (("SELEC", []), b"42601"),
        ((WRITES[0], [b"9"]), b"08P01"),
        (("COMMIT", []), None),
    ],
)
@pytest.mark.parametrize("has_duplicate", [False, True])
def test_the_first_failing_statement_gets_the_error(
    session, later_statement, sqlstate, has_duplicate
):
    session.execute(f"CREATE TABLE actual {COLUMNS}")
    session.execute("INSERT INTO actual VALUES (%s, 0, 0)", [2 if has_duplicate else 100])
    inserts = [(WRITES[0], [b"%d" % key, b"0"]) for key in range(4)]
    results = run_pipeline(session, "actual", [("BEGIN", []), *inserts, later_statement])
    expected = [None, None, b"23505", None, None] if has_duplicate else [None] * 4 + [sqlstate]
    assert [result[2] for result in results[1:]] == expected
    if session.pgconn.transaction_status != psycopg.pq.TransactionStatus.IDLE:
        session.execute("COMMIT")
    is_committed = not has_duplicate and sqlstate is None
    assert session.execute("SELECT count(*) FROM actual").fetchone() == (5 if is_committed else 1,)


@pytest.mark.parametrize("message", ["Parse", "Close"])
@pytest.mark.parametrize("has_duplicate", [False, True])
def test_a_skipped_message_changes_no_prepared_statement(session, message, has_duplicate):
    session.execute(f"CREATE TABLE actual {COLUMNS}")
    session.execute("INSERT INTO actual VALUES (%s, 0, 0)", [2 if has_duplicate else 100])
    pgconn = session.pgconn
    pgconn.prepare(b"earlier", b"SELECT 1")
    pgconn.enter_pipeline_mode()
    for key in range(4):
        pgconn.send_query_params(WRITES[0].format("actual").encode(), [b"%d" % key, b"0"])
    pgconn.send_prepare(b"later" if message == "Parse" else b"", b"SELECT 2")
    if message == "Close":
        pgconn.send_close_prepared(b"earlier")
    pgconn.pipeline_sync()
    last_status = read_results(session)[-1][0]
    pgconn.exit_pipeline_mode()
    assert last_status == (ExecStatus.PIPELINE_ABORTED if has_duplicate else ExecStatus.COMMAND_OK)
    names = {name for (name,) in session.execute("SELECT name FROM pg_prepared_statements")}
    names_after_success = {"earlier", "later"} if message == "Parse" else set()
    assert names == ({"earlier"} if has_duplicate else names_after_success)


@pytest.mark.parametrize("skipped_text", [b"DELETE FROM actual WHERE id < $1", b"", b"SELEC"])
@pytest.mark.parametrize("follows_describe", [False, True])
def test_a_skipped_parse_keeps_the_unnamed_statement(session, skipped_text, follows_describe):
    session.execute("CREATE TABLE actual (id int PRIMARY KEY); INSERT INTO actual VALUES (1)")
    messages = encode_parse(b"INSERT INTO actual VALUES ($1)")
    messages += b"".join(encode_bind(key) + EXECUTE for key in (b"2", b"1", b"3"))
    if follows_describe:
        messages += encode_bind(b"4") + encode_message(b"D", b"P\0")
    messages += encode_parse(skipped_text) + SYNC + encode_bind(b"5") + EXECUTE + SYNC
    assert exchange_messages(session, messages, 2) == [b"INSERT 0 1", b"23505", b"INSERT 0 1"]
    assert session.execute("TABLE actual ORDER BY id").fetchall() == [(1,), (5,)]


@pytest.mark.parametrize(
    ("write", "expected_tag"),
    [
        (b"UPDATE actual SET version = 1 WHERE id = 1 AND version < 0", b"UPDATE 0"),
        (b"INSERT INTO actual VALUES (1, 1) ON CONFLICT DO NOTHING", b"INSERT 0 0"),
    ],
)
def test_a_simple_query_before_a_pipeline_has_its_final_count(session, write, expected_tag):
    session.execute(f"CREATE TABLE actual {COLUMNS}; INSERT INTO actual VALUES (1, 0)")
    messages = encode_message(b"Q", b"PREPARE claim AS %s; EXECUTE claim\0" % write)
    messages += encode_message(b"B", b"\0claim\0" + bytes(6)) + EXECUTE + SYNC
    assert exchange_messages(session, messages, 2) == [b"PREPARE", expected_tag, expected_tag]


def test_the_counts_of_a_pipeline_hold_at_its_commit(open_session):
    session, other = open_session(), open_session()
    session.execute(f"CREATE TABLE actual {COLUMNS}")
    session.execute("INSERT INTO actual VALUES (0, 0, 0), (2, 0, 0)")
    updates = [(WRITES[6], [b"%d" % key, b"1"]) for key in range(4)]
    results = run_pipeline(session, "actual", [("BEGIN", []), *updates])
    assert [result[1] for result in results[1:]] == [b"UPDATE 1", b"UPDATE 0"] * 2
    other.execute("DELETE FROM actual WHERE id = 2")
    with pytest.raises(psycopg.errors.SerializationFailure):
        session.execute("COMMIT")


def test_a_rollback_to_a_savepoint_undoes_only_later_statements(session):
    session.execute(f"CREATE TABLE actual {COLUMNS}")
    inserts = [(WRITES[0], [b"%d" % key, b"0"]) for key in range(6)]
    statements = [("BEGIN", []), *inserts[:3], ("SAVEPOINT s", []), *inserts[3:], inserts[0]]
    assert run_pipeline(session, "actual", statements)[-1][2] == b"23505"
    session.execute("ROLLBACK TO s")
    session.execute("COMMIT")
    assert session.execute("SELECT id FROM actual ORDER BY id").fetchall() == [(0,), (1,), (2,)]


@pytest.mark.parametrize("is_block", [False, True])
def test_a_batch_with_more_rows_than_are_deferred(session, is_block):
    session.execute("CREATE TABLE actual (id serial PRIMARY KEY, version int)")
    insert = "INSERT INTO actual (version) SELECT generate_series(1, %s::int)"
    with session.transaction() if is_block else nullcontext(), session.cursor() as cursor:
        cursor.executemany(insert, [[14]] * 5000)
        assert cursor.rowcount == 70_000
        cursor.executemany("DELETE FROM actual WHERE id = %s", [[n] for n in range(69_001, 74_000)])
        assert cursor.rowcount == 1000
    assert session.execute("SELECT count(*), max(id) FROM actual").fetchone() == (69_000, 69_000)


def test_concurrent_implicit_transactions_are_atomic_and_report_their_outcomes(open_session):
    sessions = [open_session() for _ in range(4)]
    sessions[0].execute(f"CREATE TABLE actual {COLUMNS}")
    sessions[0].execute("INSERT INTO actual VALUES (-1, 0, 0), (-2, 0, 0)")

    def claim_keys(session):
        """Returns the keys that the session has inserted, and its number of commits."""
        inserted_keys, commit_count = [], 0
        for key in range(30):
            statements = [
                (WRITES[7], [b"-1", b"1"]),
                (WRITES[2], [b"%d" % key, b"0"]),
                (WRITES[7], [b"-2", b"-1"]),
            ]
            results = run_pipeline(session, "actual", statements)
            assert session.execute("SELECT sum(version) FROM actual").fetchone() == (0,)
            # A pipeline that arrives with a pause is resolved before its commit, and can conflict.
            if any(result[2] == b"40001" for result in results):
                continue
            assert [results[0][1], results[2][1]] == [b"UPDATE 1"] * 2
            commit_count += 1
            inserted_keys += [key] * (results[1][1] == b"INSERT 0 1")
        return inserted_keys, commit_count

    with ThreadPoolExecutor(len(sessions)) as pool:
        key_lists, commit_counts = zip(*pool.map(claim_keys, sessions), strict=True)
    expected_rows = [(-2, -sum(commit_counts)), (-1, sum(commit_counts))]
    expected_rows += sorted((key, 0) for keys in key_lists for key in keys)
    rows = sessions[0].execute("SELECT id, version FROM actual ORDER BY id").fetchall()
    assert rows == expected_rows


def test_a_timeout_after_the_last_execution_belongs_to_that_statement(session):
    session.execute("CREATE TABLE counters (id int PRIMARY KEY, value int)")
    upsert = "INSERT INTO counters VALUES (%s, 1) ON CONFLICT (id) DO UPDATE SET value = 1"
    # It expires while the second statement waits 10 ms for another message.
    session.execute("SET statement_timeout = 8")
    for _ in range(20):
        with suppress(psycopg.OperationalError), session.pipeline():
            for key in range(2):
                session.execute(upsert, [key], prepare=False)
            time.sleep(0.03)
        assert session.info.pipeline_status == psycopg.pq.PipelineStatus.OFF
