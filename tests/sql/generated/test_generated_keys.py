"""Generated reads and writes of padded keys and of partitions agree with PostgreSQL's tables."""

import pytest
from sql.statement_generator import SEEDS, StatementGenerator

STATEMENT_COUNT = 150
KEY_TYPES = ["char(3)", "padded_code", "nested_code", "varchar(3)", "varying_code"]
# PostgreSQL stores a varchar in a domain over char without padding, so results are cast to text.
KEY_GRAMMAR = {
    "text": ["''", "' '", "'a'", "'a '", "'a  '", "' a'", "'ab'", "'ab '", "'abc'", "'é'", "'b'"],
    "type": [*KEY_TYPES, "text", "bpchar", "varchar", "char(2)", "char(5)"],
    "key": ["<text>", "<text>::<type>", "(SELECT <text>::<type>)"],
    "column": ["varying", "unlimited", "padded"],
    "number": range(5),
    "condition": [
        "code = <key>",
        "code = <key>",
        "code > <key>",
        "code IN (<key>, <key>)",
        "code = ANY (ARRAY[<text>, <text>]::<type>[])",
        "code::text = <key>",
        "code::text LIKE <text>",
        "code IN (SELECT <column> FROM source WHERE id % 5 = <number>)",
    ],
    "conflict": ["", "ON CONFLICT DO NOTHING", "ON CONFLICT (code) DO UPDATE SET n = t.n + 1"],
    "statement": [
        "INSERT INTO t VALUES (<key>, <number>) <conflict> RETURNING code::text, n",
        "INSERT INTO t SELECT <column>, id FROM source WHERE id = <number> * 2 <conflict>",
        "UPDATE t SET n = n + 1 WHERE <condition>",
        "UPDATE t SET code = <key> WHERE code = <key>",
        "DELETE FROM t WHERE code = <key> RETURNING code::text, n",
        "DELETE FROM t WHERE <condition> AND n > 2",
        "SELECT code::text, n FROM t WHERE <condition>",
        "SELECT count(*), min(code)::text FROM t WHERE <condition>",
        "SELECT id, code::text FROM source JOIN t ON code = <column>",
        "SELECT id, (SELECT max(n) FROM t WHERE code = <column>) FROM source",
        "MERGE INTO t USING (SELECT * FROM source WHERE id = <number>) s ON code = <COLUMN>"
        " WHEN MATCHED THEN UPDATE SET n = id WHEN NOT MATCHED THEN INSERT VALUES (<COLUMN>, id)",
        "SELECT code::text, n FROM t",
    ],
}
PARTITION_GRAMMAR = {
    "table": ["events", "early", "late"],
    "id": range(4),
    "day": [0, 9, 10, 19, 20],
    "note": ["DEFAULT", "DEFAULT", "'x'", "'y'", "NULL"],
    "condition": ["true", "id = <id>", "day = <day>", "day < <day>", "id = <id> AND day = <day>"],
    "conflict": [
        "",
        "ON CONFLICT DO NOTHING",
        "ON CONFLICT (id, day) DO UPDATE SET note = <note>, plan = excluded.plan",
    ],
    "statement": [
        "INSERT INTO <table> VALUES (<id>, <day>, <note>, DEFAULT) <conflict> RETURNING *",
        "INSERT INTO <table> (id, day) VALUES (<id>, <day>) <conflict>",
        "UPDATE <table> SET note = <note>, plan = <note> WHERE <condition> RETURNING *",
        "UPDATE <table> SET day = <day> WHERE id = <id> AND day = <day>",
        "DELETE FROM <table> WHERE id = <id> AND <condition> RETURNING *",
        "MERGE INTO <table> USING (SELECT <id> AS i, <day> AS d) s ON id = i AND day = d"
        " WHEN MATCHED THEN UPDATE SET note = <note> WHEN NOT MATCHED THEN INSERT VALUES (i, d)",
        "SELECT * FROM <table> WHERE <condition>",
        "SELECT note, count(*) FROM <table> WHERE <condition> GROUP BY 1",
        "SELECT a.day, b.day FROM <table> a JOIN <table> b USING (id)",
        "TABLE events",
    ],
}


@pytest.mark.parametrize("seed", SEEDS[: len(SEEDS) // 2])
@pytest.mark.parametrize("key_type", KEY_TYPES)
def test_text_keys_agree_with_heap_tables(comparison, key_type, seed):
    comparison.connection.execute("""
        CREATE DOMAIN padded_code AS char(3); CREATE DOMAIN nested_code AS padded_code;
        CREATE DOMAIN varying_code AS varchar(3)
    """)
    comparison.create_table("t", f"code {key_type} PRIMARY KEY, n int")
    comparison.create_table(
        "source", "id int PRIMARY KEY, varying varchar(3), unlimited text, padded char(3)"
    )
    for index, text in enumerate(KEY_GRAMMAR["text"]):
        comparison.compare_statement(f"INSERT INTO source VALUES ({index}, {text}, {text}, {text})")
    generator = StatementGenerator(f"{key_type} {seed}", KEY_GRAMMAR)
    for _ in range(STATEMENT_COUNT):
        comparison.compare_statement(generator.expand_template("<statement>"))
    comparison.compare_statement("SELECT code::text, n FROM t")


@pytest.mark.parametrize("seed", SEEDS)
def test_partitions_agree_with_those_of_postgresql(comparison, schema_name, seed):
    comparison.connection.execute("CREATE DOMAIN plan_name AS text DEFAULT 'free'")
    comparison.reference_connection.execute("SET search_path = pg_temp")
    for statement in [
        "CREATE TABLE events (id int, day int, note text DEFAULT 'none',"
        f" plan {schema_name}.plan_name DEFAULT 'paid', PRIMARY KEY (id, day))"
        " PARTITION BY RANGE (day)",
        "CREATE TABLE early PARTITION OF events FOR VALUES FROM (MINVALUE) TO (10)",
        "CREATE TABLE late PARTITION OF events FOR VALUES FROM (10) TO (20)",
    ]:
        comparison.compare_statement(statement)
    generator = StatementGenerator(seed, PARTITION_GRAMMAR)
    for _ in range(STATEMENT_COUNT):
        comparison.compare_statement(generator.expand_template("<statement>"))
