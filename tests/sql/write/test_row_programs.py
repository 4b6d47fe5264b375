"""Writes whose expressions use the stored row are blind, and have PostgreSQL's results."""

import random
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from sql.write_comparison import fetch_rows, fetch_value, observe_statement

COLUMNS = """
    id int PRIMARY KEY, seq bigint, a int, b smallint NOT NULL DEFAULT 1, price numeric(8, 2),
    ratio float8, flag boolean, note text, code varchar(3), seen timestamptz, day date,
    token uuid, document jsonb
"""
VALUES = {
    "seq": ["NULL", "1", "2", "3"],
    "a": ["NULL", "0", "-1", "7", "2147483647"],
    "b": ["0", "1", "-3", "200", "32767"],
    "price": ["NULL", "0", "1.25", "-3.5", "999999.99"],
    "ratio": ["NULL", "0", "'-0'", "1.5", "'NaN'", "1e308", "'-Infinity'"],
    "flag": ["NULL", "true", "false"],
    "note": ["NULL", "''", "'a'", "'B'", "'é'", "'long note'"],
    "code": ["NULL", "'x'", "'xyz'"],
    "seen": ["NULL", "'2024-01-01Z'", "'2025-01-01Z'", "'infinity'"],
    "day": ["NULL", "'2024-02-29'", "'infinity'"],
    "token": ["NULL", f"'{'0' * 32}'", f"'{'f' * 32}'"],
    "document": ["NULL", "'null'", """'{"a": 1.50}'"""],
}
SET_ALL = ", ".join(f"{name} = excluded.{name}" for name in VALUES)
# The driver cannot represent infinite dates.
READ_ROWS = "SELECT t::text FROM t"
UPSERT_ACTIONS = [
    f"{SET_ALL} WHERE t.seq IS NULL OR t.seq < excluded.seq",
    f"{SET_ALL} WHERE coalesce(t.seq, 0) <= excluded.seq",
    f"{SET_ALL} WHERE t.note IS DISTINCT FROM excluded.note",
    f"{SET_ALL} WHERE (t.a, t.code, t.ratio, t.token) IS DISTINCT FROM"
    " (excluded.a, excluded.code, excluded.ratio, excluded.token)",
    f"{SET_ALL} WHERE (t.seq, t.seen) < (excluded.seq, excluded.seen)",
    f"{SET_ALL} WHERE t.seq < excluded.seq AND NOT t.flag AND t.note <> 'a'",
    f"{SET_ALL} WHERE t.document IS NULL OR excluded.flag",
    f"{SET_ALL} WHERE t.seen < now() AND t.code IN ('x', 'y') AND t.id > 1",
    ", ".join(f"{name} = coalesce(excluded.{name}, t.{name})" for name in VALUES),
    ", ".join(
        f"{name} = CASE WHEN excluded.seq > t.seq THEN excluded.{name} ELSE t.{name} END"
        for name in VALUES
    ),
    "seq = greatest(t.seq, excluded.seq), seen = least(t.seen, excluded.seen),"
    " price = greatest(t.price, excluded.price, 1.005), ratio = least(t.ratio, excluded.ratio)",
    "code = CASE excluded.b WHEN 0 THEN 'new' WHEN 1 THEN t.code ELSE excluded.code END",
    "code = coalesce(t.code, excluded.note)",
    "note = t.code, code = excluded.code, a = t.b, seq = t.a",
    "note = t.note || ',' || excluded.note",
    "a = t.a * 2",
    "b = t.b * excluded.b",
    "b = t.a",
    "a = 100 / t.a WHERE t.a <> 0",
    "a = t.b / excluded.b WHERE t.flag",
    "price = t.price * 1.5, ratio = t.ratio * excluded.ratio",
    "price = coalesce(t.price, 0) + excluded.price * 2",
    "day = t.day + excluded.a",
    "flag = NOT t.flag, a = nullif(t.a, excluded.a)",
    "a = CASE WHEN t.flag THEN 1 / excluded.b ELSE t.a END",
]
KEYED_STATEMENTS = [
    "UPDATE t SET a = a * 2 WHERE id = {key}",
    "UPDATE t SET note = 'x' WHERE id = {key} AND (flag OR note IS NULL)",
    "UPDATE t SET seq = seq + 1, b = b - a WHERE id = {key} AND price > 0",
    "UPDATE t SET price = greatest(price, u.amount) FROM unnest(ARRAY[{key}, 1, 1],"
    " ARRAY[2.5, 0.123456789, 0.123456789]) u (id, amount) WHERE t.id = u.id AND t.b <> 0",
    "DELETE FROM t WHERE id = {key} AND seq < 3",
    "DELETE FROM t WHERE id IN ({key}, 2, 2) AND (note LIKE 'l%' OR flag)",
    "DELETE FROM t WHERE id = {key} AND 10 / a > 0",
]


def draw_row(generator, key):
    return f"({key}, {', '.join(generator.choice(values) for values in VALUES.values())})"


def make_upsert(row, action):
    return f"INSERT INTO t VALUES {row} ON CONFLICT (id) DO UPDATE SET {action}"


def is_blind(connection, statement):
    return any("Blind Write" in line for (line,) in fetch_rows(connection, f"EXPLAIN {statement}"))


def compare_write(comparison, generator, statement):
    """Runs `statement` on new rows 1 to 3, alone or twice in a transaction that reads them."""
    rows = ", ".join(draw_row(generator, key) for key in (1, 2, 3))
    comparison.compare_statement(make_upsert(rows, SET_ALL))
    if generator.random() < 0.3:
        for step in ("BEGIN", statement, statement, READ_ROWS, "COMMIT"):
            comparison.compare_statement(step)
    else:
        comparison.compare_statement(statement)
    comparison.compare_statement(READ_ROWS)


@pytest.fixture
def table(comparison):
    comparison.create_table("t", COLUMNS)
    return comparison


def test_upserts_are_blind(table, subtests):
    generator = random.Random(1)
    for action in UPSERT_ACTIONS:
        with subtests.test(action):
            assert is_blind(table.connection, make_upsert(draw_row(generator, 1), action))
            for _ in range(15):
                row = draw_row(generator, generator.choice([1, 2, 3, generator.randrange(4, 20)]))
                compare_write(table, generator, make_upsert(row, action))


def test_updates_and_deletes_of_listed_keys_are_blind(table, subtests):
    generator = random.Random(2)
    for template in KEYED_STATEMENTS:
        with subtests.test(template):
            assert is_blind(table.connection, template.format(key=3))
            for _ in range(15):
                compare_write(table, generator, template.format(key=generator.choice([3, 3, 9])))


def draw_condition(generator, depth):
    left, right = (draw_number(generator, depth) for _ in range(2))
    if depth > 0 and generator.random() < 0.3:
        first, second = (draw_condition(generator, depth - 1) for _ in range(2))
        return f"({first} OR NOT ({second}))"
    operator = generator.choice(["<", ">=", "=", "<>", "IS DISTINCT FROM"])
    return f"({left} {operator} {right})" if generator.random() < 0.8 else f"({left} IS NULL)"


def draw_number(generator, depth):
    if depth == 0:
        name = generator.choice(["seq", "a", "a", "b", "b", "price", "ratio"])
        return generator.choice([f"t.{name}", f"t.{name}", f"excluded.{name}"])
    left, right = (draw_number(generator, generator.randrange(depth)) for _ in range(2))
    form = generator.choice(["+", "-", "*", "/", "coalesce", "greatest", "least", "CASE"])
    if form == "CASE":
        return f"CASE WHEN {draw_condition(generator, depth - 1)} THEN {left} ELSE {right} END"
    return f"({left} {form} {right})" if len(form) == 1 else f"{form}({left}, {right})"


@pytest.mark.parametrize("seed", range(3))
def test_generated_expressions(table, seed):
    generator = random.Random(seed)
    blind_count = 0
    for _ in range(400):
        column = generator.choice(["seq", "a", "b", "price", "ratio"])
        action = f"{column} = {draw_number(generator, 3)}"
        if column == "price":  # A numeric column cannot hold the NaN of a float.
            action = action.replace("ratio", "price")
        if generator.random() < 0.5:
            action += f" WHERE {draw_condition(generator, 1)}"
        statement = make_upsert(draw_row(generator, 1), action)
        blind_count += is_blind(table.connection, statement)
        compare_write(table, generator, statement)
    assert blind_count > 200


def test_whole_row_guard(comparison):
    comparison.create_table("t", "id int PRIMARY KEY, a int, note varchar(5)")
    for guard in ("t IS DISTINCT FROM excluded", "ROW(t.*) IS DISTINCT FROM ROW(excluded.*)"):
        for row in ("(1, 1, NULL)", "(1, 1, NULL)", "(1, 1, 'a')", "(1, NULL, 'a')") * 2:
            statement = make_upsert(row, f"a = excluded.a, note = excluded.note WHERE {guard}")
            assert is_blind(comparison.connection, statement)
            comparison.compare_statement(statement)
            comparison.compare_tables()


def test_returning_is_blind_unless_it_needs_the_stored_row(table):
    generator = random.Random(4)
    for ending, expects_blind in (
        ("RETURNING id, upper(note), new.note, 1 / (id - 2)", True),
        ("RETURNING a", False),
        ("RETURNING seq", False),
        ("RETURNING old.note", False),
        ("RETURNING t::text", False),
        ("WHERE t.flag RETURNING id", False),
    ):
        for key in (1, 2, 3, 9) * 2:
            action = f"note = excluded.note, a = coalesce(t.a, excluded.a) {ending}"
            statement = make_upsert(draw_row(generator, key), action)
            assert is_blind(table.connection, statement) == expects_blind, statement
            compare_write(table, generator, statement)


def test_parameters_of_a_prepared_statement(table):
    table.compare_statement("INSERT INTO t (id, code, price) VALUES (1, 'old', 10)")
    statement = (
        "UPDATE t SET code = coalesce(%s, code), price = price * %s::numeric,"
        " document = coalesce(%s::jsonb, document) WHERE id = 1"
    )
    for code in ("new", None, "long", "ab   "):
        for factor in ("1.1", "0.999999999999", "1e20", None):
            table.compare_statement(statement, (code, factor, factor), prepare=True)
            table.compare_tables()


def test_check_constraints(comparison):
    comparison.create_table(
        "t",
        "id int PRIMARY KEY, low int, high int CONSTRAINT is_small CHECK (high < 100),"
        " CONSTRAINT is_ordered CHECK (low <= high)",
    )
    comparison.compare_statement("INSERT INTO t VALUES (1, 1, 30), (2, NULL, 60)")
    for assignment in ("high = high * 2", "high = high + 39", "low = 70", "low = 5, high = low"):
        for prefix in ("", "BEGIN; "):
            for keys in ("1", "1, 2", "9"):
                statement = f"UPDATE t SET {assignment} WHERE id IN ({keys})"
                assert is_blind(comparison.connection, statement)
                comparison.compare_statement(prefix + statement)
                comparison.compare_statement("COMMIT")
                comparison.compare_tables()
    for prefix in ("", "BEGIN; "):
        with pytest.raises(psycopg.errors.CheckViolation) as raised:
            comparison.connection.execute(prefix + "UPDATE t SET high = high + 200 WHERE id = 1")
        assert raised.value.diag.constraint_name == "is_small"
        comparison.connection.execute("ROLLBACK")


def test_expression_that_depends_on_the_time_zone_is_not_cached(table):
    table.compare_statement("INSERT INTO t (id, seen) VALUES (1, '2024-01-01 23:00Z')")
    for zone in ("UTC", "Asia/Tokyo"):
        table.compare_statement(f"SET TimeZone = '{zone}'")
        table.compare_statement("UPDATE t SET day = seen::date WHERE id = 1", prepare=True)
        table.compare_tables()


def test_row_cannot_grow_past_its_limit(session):
    session.execute("CREATE TABLE documents (id int PRIMARY KEY, a text, b text, c text)")
    session.execute("INSERT INTO documents VALUES (1)")
    session.execute("UPDATE documents SET a = repeat('x', 11 * 1024 * 1024)")
    session.execute("UPDATE documents SET b = repeat('x', 11 * 1024 * 1024)")
    for assignment in ("repeat('x', 11 * 1024 * 1024)", "a WHERE id = 1", "a || b WHERE id = 1"):
        with pytest.raises(psycopg.errors.ProgramLimitExceeded):
            session.execute(f"UPDATE documents SET c = {assignment}")
    assert fetch_value(session, "SELECT c IS NULL FROM documents")


def test_concurrent_transactions_on_one_row_do_not_conflict(session, open_session):
    session.execute("CREATE TABLE t (id int PRIMARY KEY, high int, total int)")
    action = "high = greatest(t.high, excluded.high), total = coalesce(t.total, 0) + 1"

    def write_rows(first_value):
        writer = open_session()
        for value in range(first_value, 200, 4):
            with writer.transaction():
                writer.execute(make_upsert(f"(1, {value}, 1)", action))

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(write_rows, range(4)))
    assert fetch_rows(session, "SELECT high, total FROM t") == [(199, 200)]


@pytest.mark.parametrize(
    "change",
    [
        "ALTER TABLE t ADD COLUMN extra int DEFAULT 4",
        "ALTER TABLE t DROP COLUMN seq",
        "ALTER TABLE t DROP COLUMN note",
        "ALTER TABLE t RENAME COLUMN a TO renamed",
        "TRUNCATE t",
    ],
)
@pytest.mark.parametrize("is_change_first", [False, True])
def test_schema_change_in_the_same_transaction(table, change, is_change_first):
    table.compare_statement("INSERT INTO t (id, seq, a) VALUES (1, 5, 6), (2, NULL, 7)")
    write = make_upsert("(1), (2), (3)", "a = coalesce(t.seq, t.a) * 2")
    steps = [change, write] if is_change_first else [write, change]
    transaction = f"BEGIN; {'; '.join(steps)}; COMMIT"
    outcome = observe_statement(table.connection, transaction)
    table.connection.execute("ROLLBACK")
    assert outcome == observe_statement(table.reference_connection, transaction)
    table.reference_connection.execute("ROLLBACK")
    table.compare_tables()


def test_one_failing_row_leaves_a_large_statement_without_effect(comparison):
    comparison.create_table("t", "id int PRIMARY KEY, a int, note text")
    rows = "INSERT INTO t SELECT n, n, repeat('x', 200) FROM generate_series(1, 100000) n"
    comparison.compare_statement(rows)
    for value in ("t.a * 2", "100 / (t.a - 199998)", "t.a * 10738", "t.a / 2"):
        comparison.compare_statement(
            f"{rows} ON CONFLICT (id) DO UPDATE SET a = {value}, note = excluded.note"
        )
        comparison.compare_statement("SELECT count(*), sum(a) FROM t")


def test_failed_row_has_its_sqlstate_without_atomic_commit(session):
    session.execute("CREATE TABLE t (id int PRIMARY KEY, a int CHECK (a < 9), day date)")
    session.execute("INSERT INTO t VALUES (1, 5, '2024-01-01')")
    session.execute("SET nyala.atomic_commit = off")
    for assignment, sqlstate in (
        ("a = a * 2", "23514"),
        ("a = 1 / (a - 5)", "22012"),
        ("a = a * 2147483647", "22003"),
        ("day = day + 2147483647", "22008"),
    ):
        assert observe_statement(session, f"UPDATE t SET {assignment} WHERE id = 1") == sqlstate
