"""MERGE, updates of a key and writes in WITH, where they meet other features."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster_control import wait_until
from sql.statements import execute_statements, try_statement
from sql.write_comparison import fetch_rows, fetch_value

MERGE = "MERGE INTO t USING (VALUES (1, 5), (2, 0), (7, 2)) s (id, value) ON t.id = s.id "
UPSERT_CLAUSES = """
    WHEN MATCHED THEN UPDATE SET id = s.id, value = t.value + s.value
    WHEN NOT MATCHED THEN INSERT (id, value) VALUES (s.id, s.value)
"""
REPEATED_SOURCE = "MERGE INTO t USING (VALUES ({0}, 1), ({0}, 2)) s (id, value) ON t.id = s.id "
STATEMENTS = [
    MERGE + UPSERT_CLAUSES + "RETURNING merge_action(), *",
    MERGE + "WHEN MATCHED THEN UPDATE SET value = -1",
    MERGE + "WHEN MATCHED THEN UPDATE SET id = t.id + 10 RETURNING old, new",
    MERGE + "WHEN NOT MATCHED THEN INSERT VALUES (3)",
    MERGE + "WHEN NOT MATCHED THEN INSERT VALUES (8, -1)",
    MERGE + "WHEN NOT MATCHED THEN INSERT DEFAULT VALUES",
    MERGE + "WHEN MATCHED AND s.value > 0 THEN UPDATE SET value = (SELECT 10 / s.value)",
    MERGE + "WHEN MATCHED AND s.value > 0 THEN UPDATE SET (value, id) = (SELECT 10 / s.value, 9)",
    MERGE + "WHEN MATCHED AND s.value > 0 THEN DELETE RETURNING (SELECT 10 / s.value)",
    MERGE + "WHEN MATCHED AND s.value > 9 THEN UPDATE SET value = (SELECT id FROM t)",
    MERGE + "AND t.value > 10 WHEN NOT MATCHED BY SOURCE THEN DELETE RETURNING s, t",
    REPEATED_SOURCE.format(1) + UPSERT_CLAUSES,
    REPEATED_SOURCE.format(9) + UPSERT_CLAUSES,
    REPEATED_SOURCE.format(1) + "WHEN MATCHED THEN DELETE",
    REPEATED_SOURCE.format(1) + "WHEN MATCHED AND s.value = 1 THEN DELETE",
    REPEATED_SOURCE.format(1) + "WHEN MATCHED AND s.value = 2 THEN DELETE",
    "MERGE INTO t USING staging s JOIN staging b USING (id) ON t.id = s.id" + UPSERT_CLAUSES,
    "MERGE INTO staging t USING t s ON t.id = s.id" + UPSERT_CLAUSES,
    "MERGE INTO large t USING staging s ON t.id = s.id"
    + UPSERT_CLAUSES
    + "WHEN NOT MATCHED BY SOURCE THEN DELETE RETURNING t.*, old.doubled, new.doubled",
    "MERGE INTO t USING (SELECT n, n FROM generate_series(1, 70000) n) s (id, value) ON t.id = s.id"
    " WHEN NOT MATCHED THEN INSERT VALUES (s.id, s.value, s.id); UPDATE t SET id = -id",
    "UPDATE t SET id = id - 1 RETURNING old, new",
    "UPDATE t SET id = 9",
    "UPDATE t SET id = 2 WHERE id = 1",
    "UPDATE t SET id = NULL WHERE id = 1",
    "UPDATE t SET id = id + 1 WHERE id IN (3, 4, 3)",
    "UPDATE large SET id = doubled",
    "INSERT INTO t VALUES (1), (1) ON CONFLICT (id) DO UPDATE SET id = 5",
    "INSERT INTO t VALUES (1), (5) ON CONFLICT (id) DO UPDATE SET id = 5",
    "INSERT INTO t VALUES (2), (3) ON CONFLICT (id) DO UPDATE SET id = t.id + 1",
    "WITH a AS (DELETE FROM t RETURNING id) SELECT * FROM a LIMIT 0",
    "WITH a AS (UPDATE t SET value = value + 1), b AS (INSERT INTO staging VALUES (1)) SELECT 1",
    "WITH a AS (DELETE FROM t RETURNING id, value) INSERT INTO staging TABLE a",
    "WITH a AS (DELETE FROM staging RETURNING *) UPDATE t SET value = (SELECT sum(value) FROM a)",
    "WITH a AS (INSERT INTO t SELECT n, 20 - n FROM generate_series(5, 9) n ORDER BY 1"
    " RETURNING value) SELECT ARRAY(SELECT value FROM a ORDER BY 1)",
    "WITH a AS (DELETE FROM t) SELECT * FROM (WITH a AS MATERIALIZED (TABLE t) TABLE a) b",
    "WITH RECURSIVE a AS (INSERT INTO t TABLE b), b AS (DELETE FROM t RETURNING *) SELECT 1",
    "WITH a AS (INSERT INTO t VALUES (9)) INSERT INTO t VALUES (9)",
    "WITH a AS (INSERT INTO t VALUES (9) RETURNING id) DELETE FROM t WHERE id IN (TABLE a)",
    "WITH a AS (UPDATE t SET value = 1 WHERE id = 1) UPDATE t SET value = 2 WHERE id = 1",
    "WITH s AS MATERIALIZED (TABLE t), a AS (INSERT INTO staging SELECT id, value FROM s)"
    " SELECT 1 FROM s LIMIT 1",
    "WITH s AS (TABLE t), a AS (DELETE FROM t USING s WHERE t.id = s.id) SELECT count(*) FROM s",
    "WITH a AS (DELETE FROM t RETURNING id) SELECT * FROM a JOIN a b USING (id) WHERE id = 1",
    "WITH a AS (DELETE FROM t RETURNING id) SELECT count(*) FROM a JOIN t USING (id)",
    "WITH a AS (DELETE FROM t RETURNING *) SELECT id FROM a ORDER BY value DESC LIMIT 1",
    "WITH a AS (DELETE FROM t RETURNING id) TABLE a UNION ALL SELECT id + 1 FROM a",
    "WITH a AS (DELETE FROM t RETURNING id) VALUES ((SELECT sum(id) FROM a)), (0)",
    "WITH a AS (DELETE FROM t RETURNING id) SELECT (SELECT id FROM a WHERE id = t.id + 1) FROM t",
    "WITH a AS (INSERT INTO t VALUES (8, 1), (9, 2) RETURNING *) SELECT max(t.id) FROM t, a",
    "WITH a AS (UPDATE t SET id = id + 10 RETURNING id) INSERT INTO t SELECT id - 10 FROM a",
    "WITH a AS (UPDATE t SET value = 0 RETURNING id)"
    " MERGE INTO t USING a ON t.id = a.id WHEN MATCHED THEN DELETE",
    "WITH a AS (INSERT INTO t VALUES (9) RETURNING id)"
    " INSERT INTO t TABLE a ON CONFLICT (id) DO UPDATE SET value = 1",
    "WITH a AS (INSERT INTO t VALUES (9) RETURNING id)"
    " INSERT INTO t TABLE a ON CONFLICT DO NOTHING",
    "WITH a AS (UPDATE t SET value = 0 RETURNING id) SELECT 1 / (id - 3) FROM a",
    "WITH a AS (UPDATE t SET value = -1) SELECT 1",
    "WITH a AS (DELETE FROM t) TABLE a",
    "CREATE TEMP TABLE removed AS WITH a AS (DELETE FROM t RETURNING id) TABLE a;"
    " INSERT INTO staging TABLE removed; DROP TABLE removed",
    "PREPARE p (int) AS WITH a AS (UPDATE t SET id = id + $1 RETURNING id) SELECT sum(id) FROM a;"
    + " EXECUTE p (10);" * 7
    + " DEALLOCATE p",
    f"BEGIN; UPDATE t SET id = id + 4; SAVEPOINT s; {MERGE} {UPSERT_CLAUSES}; ROLLBACK TO s;"
    f" {MERGE} WHEN MATCHED THEN UPDATE SET id = 1, value = s.value; COMMIT",
    f"BEGIN ISOLATION LEVEL REPEATABLE READ; {MERGE} {UPSERT_CLAUSES};"
    " UPDATE t SET id = -id; COMMIT",
    f"BEGIN; TRUNCATE t; {MERGE} {UPSERT_CLAUSES}; UPDATE t SET id = -id; COMMIT",
    "BEGIN; INSERT INTO t VALUES (7, 7) ON CONFLICT DO NOTHING; UPDATE t SET id = id + 10;"
    " DELETE FROM t WHERE value = 20; COMMIT",
    "DO $$ DECLARE n int; BEGIN WITH a AS (DELETE FROM t) SELECT id INTO n FROM t; END $$",
]
INCREMENTS = [
    "MERGE INTO t USING (SELECT) s ON true WHEN MATCHED THEN UPDATE SET value = value + 1",
    "UPDATE t SET id = id + 1, value = value + 1",
    "WITH a AS (UPDATE t SET value = value + 1) SELECT 1",
    "WITH a AS MATERIALIZED (TABLE t), b AS (UPDATE t SET value = a.value + 1 FROM a) TABLE a",
]
CREATE_COUNTER = "CREATE TABLE t (id int PRIMARY KEY, value int); INSERT INTO t VALUES (1, 0)"


@pytest.mark.parametrize("key", ["PRIMARY KEY", ""])
def test_statements_match_postgresql(comparison, key):
    comparison.create_table(
        "t", f"id int {key}, value int CHECK (value >= 0), serial_number int DEFAULT 4"
    )
    comparison.compare_statement("CREATE TEMP TABLE staging (id int, value int)")
    comparison.compare_statement(
        "CREATE TEMP VIEW large AS SELECT id, value, 2 * value AS doubled FROM t WHERE value > 10"
    )
    for statement in STATEMENTS:
        comparison.compare_statement("""
            DELETE FROM t; INSERT INTO t VALUES (1, 10), (2, 20), (3, 30);
            DELETE FROM staging; INSERT INTO staging VALUES (2, 1), (8, 1)
        """)
        comparison.compare_statement(statement)
        comparison.compare_statement(f"TABLE t /* {statement} */")
        comparison.compare_statement("TABLE staging")


def test_identity_columns_get_their_defaults(comparison):
    comparison.create_table("t", "id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, value int")
    for statement in [
        "WITH a AS (INSERT INTO t (value) VALUES (1) RETURNING id) INSERT INTO t (value) TABLE a",
        MERGE + "WHEN NOT MATCHED THEN INSERT (value) VALUES (s.value)",
        "UPDATE t SET id = DEFAULT WHERE id = 1",
    ]:
        assert not isinstance(comparison.compare_statement(statement), str)
        comparison.compare_tables()


def test_each_clause_has_its_own_row_subquery(session):
    execute_statements(session, CREATE_COUNTER, "INSERT INTO t VALUES (2, 5)")
    session.execute(f"""{MERGE}
        WHEN MATCHED AND s.id = 1 THEN UPDATE SET (id, value) = (SELECT t.id, 10 / s.value)
        WHEN MATCHED THEN UPDATE SET (value, id) = (SELECT t.value + 1, 9)
    """)
    assert fetch_rows(session, "TABLE t ORDER BY id") == [(1, 2), (9, 6)]


def test_keys_must_be_unique_only_after_the_statement(session):
    execute_statements(session, CREATE_COUNTER, "INSERT INTO t VALUES (2, 5)")
    execute_statements(session, "UPDATE t SET id = 3 - id", "UPDATE t SET id = id + 1")
    assert fetch_rows(session, "TABLE t ORDER BY id") == [(2, 5), (3, 0)]


@pytest.mark.parametrize("key", [", PRIMARY KEY (id, day)", ""])
def test_rows_move_between_range_partitions(session, key):
    execute_statements(
        session,
        f"CREATE TABLE t (id int, day int, note text {key}) PARTITION BY RANGE (day)",
        "SELECT nyala.add_range_partition('t', n, n + 1) FROM generate_series(1, 2) n",
        "INSERT INTO t VALUES (1, 1, 'a'), (2, 1, 'b'), (3, 1, 'c')",
    )
    expected_outcomes = {
        "UPDATE t SET day = 3": "23514",
        "UPDATE t SET day = 2 WHERE id = 1": "UPDATE 1",
        "MERGE INTO t USING (SELECT) s ON id = 2 WHEN MATCHED THEN UPDATE SET day = 2": "MERGE 1",
        "SELECT nyala.drop_range_partition('t', 1, 2)": [("",)],
        "TABLE t ORDER BY id": [(1, 2, "a"), (2, 2, "b")],
    }
    assert {text: try_statement(session, text) for text in expected_outcomes} == expected_outcomes


@pytest.mark.parametrize("statement", INCREMENTS)
def test_concurrent_statements_lose_no_update(gateway_pair, statement):
    gateway_pair.owner.execute(CREATE_COUNTER)
    sessions = [gateway_pair.open_session(index % 2) for index in range(4)]
    with ThreadPoolExecutor() as executor:
        list(executor.map(lambda session: execute_statements(session, *[statement] * 25), sessions))
    assert fetch_rows(gateway_pair.owner, "SELECT value FROM t") == [(100,)]


@pytest.mark.parametrize(
    "statement",
    [*INCREMENTS, "UPDATE t SET id = 2", MERGE + "WHEN MATCHED AND t.value = 0 THEN DELETE"],
)
def test_commit_keeps_a_concurrent_update(gateway_pair, statement):
    session = gateway_pair.owner
    execute_statements(session, CREATE_COUNTER, "BEGIN", statement)
    gateway_pair.open_session(1).execute("UPDATE t SET value = 7")
    outcome = try_statement(session, "COMMIT"), fetch_rows(session, "TABLE t")
    is_blind = statement == INCREMENTS[2]
    assert outcome == (("COMMIT", [(1, 8)]) if is_blind else ("40001", [(1, 7)]))


def test_a_row_that_no_clause_writes_is_not_locked(gateway_pair):
    session = gateway_pair.owner
    execute_statements(
        session, CREATE_COUNTER, "BEGIN", MERGE + "WHEN MATCHED AND t.value > 0 THEN DELETE"
    )
    gateway_pair.open_session(1).execute("UPDATE t SET value = 7")
    assert (try_statement(session, "COMMIT"), fetch_rows(session, "TABLE t")) == (
        "COMMIT",
        [(1, 7)],
    )


@pytest.mark.parametrize("statement", [*INCREMENTS, "UPDATE t SET id = 2"])
def test_a_rolled_back_statement_keeps_an_earlier_write_from_committing(gateway_pair, statement):
    """PostgreSQL would have made the statement wait, and then apply to the new value."""
    session, other_session = gateway_pair.owner, gateway_pair.open_session(1)
    execute_statements(session, CREATE_COUNTER, "BEGIN", "DELETE FROM t WHERE id = 1")
    execute_statements(other_session, "BEGIN", statement, "ROLLBACK")
    assert try_statement(session, "COMMIT") == "40001"


@pytest.mark.parametrize(
    "statement",
    [
        MERGE + "WHEN NOT MATCHED AND s.id = 7 THEN INSERT VALUES (7)",
        "UPDATE t SET id = 7",
        "WITH a AS (INSERT INTO t VALUES (7)) SELECT 1",
    ],
)
def test_a_rolled_back_new_key_keeps_an_earlier_insert_from_committing(gateway_pair, statement):
    session, other_session = gateway_pair.owner, gateway_pair.open_session(1)
    execute_statements(session, CREATE_COUNTER, "BEGIN", "INSERT INTO t VALUES (7)")
    execute_statements(other_session, "BEGIN", statement, "ROLLBACK")
    assert try_statement(session, "COMMIT") == "40001"


def test_privileges_and_row_security_apply(gateway_pair):
    owner = gateway_pair.owner
    owner.execute(f"{CREATE_COUNTER}; GRANT SELECT, UPDATE (id) ON t TO {gateway_pair.name}")
    session = gateway_pair.open_role_session(1)
    allowed_outcomes = {
        MERGE + "WHEN MATCHED THEN UPDATE SET id = 2": "MERGE 1",
        "WITH a AS (UPDATE t SET id = 3 RETURNING id) TABLE a": [(3,)],
    }
    assert {text: try_statement(session, text) for text in allowed_outcomes} == allowed_outcomes
    for statement in [
        MERGE + "WHEN MATCHED THEN UPDATE SET value = 1",
        MERGE + "WHEN MATCHED THEN DELETE",
        MERGE + "WHEN NOT MATCHED THEN INSERT VALUES (s.id)",
        "WITH a AS (INSERT INTO t VALUES (9)) SELECT 1",
        "WITH a AS (DELETE FROM t WHERE id = 3) SELECT 1 WHERE false",
    ]:
        assert try_statement(session, statement) == "42501", statement
    owner.execute("ALTER TABLE t ENABLE ROW LEVEL SECURITY")
    assert {try_statement(session, statement) for statement in allowed_outcomes} == {"0A000"}
    owner.execute("SET default_transaction_read_only = on")
    assert {try_statement(owner, statement) for statement in allowed_outcomes} == {"25006"}
    owner.execute("RESET default_transaction_read_only")
    assert fetch_rows(owner, "TABLE t") == [(3, 0)]


def test_killed_gateway_keeps_only_committed_statements(create_cluster):
    cluster = create_cluster()
    session = cluster.open_connection()
    execute_statements(session, CREATE_COUNTER, *INCREMENTS, "BEGIN", *INCREMENTS)
    cluster.kill_nodes("gateway-0")
    session.close()
    cluster.start_cluster()
    with cluster.open_connection() as session:
        assert fetch_rows(session, "TABLE t") == [(2, 4)]


def count_scanned_rows(node):
    own_count = node["Actual Rows"] * node["Actual Loops"] if node.get("Alias") == "t" else 0
    return own_count + sum(map(count_scanned_rows, node.get("Plans", [])))


@pytest.mark.parametrize("source", ["(VALUES (1, 1), (2, 1), (0, 1))", "staging", "local_staging"])
def test_small_merge_reads_only_its_rows(session, source):
    execute_statements(
        session,
        CREATE_COUNTER,
        "INSERT INTO t SELECT n, 0 FROM generate_series(2, 300000) n",
        "CREATE TABLE staging (id int, value int); CREATE TEMP TABLE local_staging (LIKE staging)",
        "INSERT INTO staging VALUES (1, 1), (2, 1), (0, 1)",
        "INSERT INTO local_staging TABLE staging",
    )
    # The planner's row count lags behind a load.
    explain = "EXPLAIN (FORMAT JSON) TABLE t"
    wait_until(lambda: fetch_value(session, explain)[0]["Plan"]["Plan Rows"] > 200_000)
    merge = f"MERGE INTO t USING {source} s (id, value) ON t.id = s.id {UPSERT_CLAUSES}"
    [result] = fetch_value(session, f"EXPLAIN (ANALYZE, VERBOSE, FORMAT JSON) {merge}")
    assert 1 < count_scanned_rows(result["Plan"]) <= 3
