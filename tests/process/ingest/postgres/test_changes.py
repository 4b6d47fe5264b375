"""`nyala ingest postgres` copies rows and applies each kind of change."""

import psycopg
import pytest

pytestmark = pytest.mark.slow

# The source type, the target type if it differs, and some literals.
TYPE_CASES = [
    ("boolean", None, ["t", "f"]),
    ("smallint", None, ["-32768", "32767"]),
    ("bigint", None, ["-9223372036854775808", "9223372036854775807"]),
    ("real", None, ["-0", "NaN", "-Infinity", "1e-45", "3.4028235e38", "0.1"]),
    ("double precision", None, ["-0", "Infinity", "5e-324", "1.5e-320", "0.30000000000000004"]),
    ("numeric(12,2)", None, ["-9999999999.99", "0", "1.5"]),
    ("numeric(38,38)", None, ["0." + "9" * 38, "0"]),
    ("numeric(5,-2)", None, ["12300"]),
    ("numeric", None, ["1.500", "NaN", "-Infinity", "1e100"]),
    ("text", None, ["", " ", "\\N", "a\tb\nc\r\\\b\f\v", "\\.", "\u017e\U0001f600"]),
    ("character varying(3)", None, ["\u017e" * 3, " a "]),
    ("character(3)", None, ["a", ""]),
    ("bpchar", None, ["a  "]),
    ("bytea", None, ["\\x00ff5c", ""]),
    ("uuid", None, ["a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"]),
    ("date", None, ["4714-11-24 BC", "5874897-12-31", "infinity", "0001-02-03"]),
    ("timestamp(3) without time zone", None, ["2024-02-29 23:59:59.999", "-infinity"]),
    ("timestamp with time zone", None, ["0044-03-15 01:02:03.000004+05:30 BC", "290000-01-01"]),
    ("interval", None, ["-1 year 2 days -00:00:00.000001", "infinity"]),
    ("time with time zone", None, ["24:00+15:59"]),
    ("json", None, [' {"b": 1,  "b": 2}', "[" * 2500 + "]" * 2500]),
    ("jsonb", None, ['{"b": [1.0, null]}', "null"]),
    ("inet", None, ["192.0.2.1", "::ffff:192.0.2.1/100"]),
    ("integer[]", None, ["[0:1]={1,NULL}", "{{1},{2}}", "{}"]),
    ("timestamp with time zone[]", None, ['{"2024-01-01 12:00+02"}']),
    ("mood", "text", ["very happy"]),
    ("mood[]", "text[]", ['{sad,"very happy"}']),
    ("price", "numeric(6,2)", ["1.25"]),
    ("price[]", "numeric(6,2)[]", ["{1.25}"]),
    ("int4range", "text", ["[1,5]"]),
    ("box[]", "text", ["{(1,1),(0,0);(2,2),(1,1)}"]),
]
TYPE_DEFINITIONS = """
    CREATE TYPE mood AS ENUM ('sad', 'very happy');
    CREATE DOMAIN amount AS numeric(6, 2); CREATE DOMAIN price AS amount CHECK (VALUE > 0)"""
DOCUMENTS_DEFINITION = """
    CREATE TABLE documents (body text STORAGE EXTERNAL, id int, shelf text, revision int,
        attachment bytea STORAGE EXTERNAL, PRIMARY KEY (shelf, id))"""


def quote_literal(text):
    return "'" + text.replace("'", "''") + "'"


def insert_documents(first_id, last_id, size=3000):
    return f"""
        INSERT INTO documents SELECT rpad(id::text, {size}, 'b'), id, 'a', 0,
            rpad(id::text, {size}, 'c')::bytea FROM generate_series({first_id}, {last_id}) id"""


def test_every_type_is_exact_in_copy_stream_and_default(replication):
    def insert_rows(first_id):
        for index in range(6):
            values = [
                quote_literal(literals[index]) if index < len(literals) else "NULL"
                for _, _, literals in TYPE_CASES
            ]
            replication.run_on_source(
                f"INSERT INTO t VALUES ({first_id + index}, {', '.join(values)})"
            )

    columns = ", ".join(f"c{index} {case[0]}" for index, case in enumerate(TYPE_CASES))
    settings = ["DateStyle = 'SQL, DMY'", "TimeZone = 'Asia/Kolkata'", "extra_float_digits = -3"]
    settings += ["IntervalStyle = sql_standard", "bytea_output = escape"]
    replication.run_on_source(
        TYPE_DEFINITIONS,
        f"CREATE TABLE t (id int PRIMARY KEY, {columns})",
        *(f"ALTER DATABASE {replication.name} SET {setting}" for setting in settings),
    )
    insert_rows(0)
    process = replication.start_following()
    insert_rows(10)
    replication.assert_replicated(process, "t")

    additions = [
        f"ADD d{index} {source_type} DEFAULT {quote_literal(literals[0])}"
        for index, (source_type, _, literals) in enumerate(TYPE_CASES)
    ]
    replication.run_on_source(f"ALTER TABLE t {', '.join(additions)}")
    replication.assert_replicated(process, "t")
    assert replication.run_on_target(
        "SELECT format_type(atttypid, atttypmod) FROM pg_attribute"
        " WHERE attrelid = 't'::regclass AND attnum > 1 ORDER BY attnum"
    ) == 2 * [(target_type or source_type,) for source_type, target_type, _ in TYPE_CASES]


def test_parallel_copy_reads_every_page_once(replication):
    replication.run_on_source(
        "CREATE TABLE t (id int, padding text) WITH (fillfactor = 10)",
        "INSERT INTO t SELECT id / 2, repeat('x', 300) FROM generate_series(1, 10000) id",
    )
    assert replication.run_on_source("SELECT pg_relation_size('t') > 32 << 20") == [(True,)]
    replication.assert_replicated(replication.start_ingest(), "t")


@pytest.mark.parametrize("identity", ["DEFAULT", "FULL"])
def test_unchanged_large_values_follow_their_keys(replication, identity):
    replication.run_on_source(
        DOCUMENTS_DEFINITION,
        f"ALTER TABLE documents REPLICA IDENTITY {identity}",
        insert_documents(1, 100),
    )
    process = replication.start_following()

    def update_row(row_id, assignment):
        return f"UPDATE documents SET {assignment} WHERE id = {row_id};"

    for transaction in [
        update_row(1, "revision = 1"),
        update_row(1, "id = 101"),
        update_row(2, "id = 0") + update_row(3, "id = 2") + update_row(0, "id = 3"),
        update_row(4, "body = body || 'x'") + update_row(4, "shelf = 'b'"),
        update_row(5, "id = 105") + update_row(105, "body = NULL") + update_row(105, "id = 5"),
        update_row(6, "id = 106") + "DELETE FROM documents WHERE id = 106",
        update_row(7, "id = 107") + insert_documents(7, 7, 4000) + ";" + update_row(7, "id = 6"),
        insert_documents(110, 120) + "; UPDATE documents SET id = id + 1000",
        f"TRUNCATE documents; {insert_documents(1010, 1011)}; {update_row(1010, 'id = 1')}",
    ]:
        replication.run_on_source(transaction)
        replication.assert_replicated(process, "documents")


def test_transaction_larger_than_memory_buffers(replication):
    replication.run_on_source(DOCUMENTS_DEFINITION, insert_documents(1, 10))
    process = replication.start_following()
    replication.run_on_source(insert_documents(11, 7000) + "; UPDATE documents SET id = -id")
    replication.wait_until_current(process)
    query = "SELECT id, md5(body), md5(attachment) FROM documents ORDER BY id"
    assert replication.run_on_target(query) == replication.run_on_source(query)


def test_kinds_of_keys(replication):
    replication.run_on_source("""
        CREATE TABLE long_key (id text STORAGE EXTERNAL PRIMARY KEY, value int);
        INSERT INTO long_key VALUES (repeat('a', 2500), 1), (repeat('b', 2500), 2);
        CREATE TABLE padded (id bpchar PRIMARY KEY); INSERT INTO padded VALUES ('a ');
        CREATE TABLE indexed (id int PRIMARY KEY, code char(4) NOT NULL, value int);
        CREATE UNIQUE INDEX by_code ON indexed (code) INCLUDE (value);
        ALTER TABLE indexed REPLICA IDENTITY USING INDEX by_code;
        INSERT INTO indexed VALUES (1, 'a', 1), (2, 'b', 2);
        CREATE TABLE "a.B""'c" ("K ey" numeric, zero real, PRIMARY KEY (zero, "K ey"));
        INSERT INTO "a.B""'c" VALUES (1.0, 0), (2, 0)""")
    process = replication.start_following()
    replication.run_on_source("""
        UPDATE long_key SET value = value + 10; DELETE FROM long_key WHERE value = 12;
        UPDATE padded SET id = 'a';
        UPDATE indexed SET id = -id; UPDATE indexed SET code = 'c' WHERE code = 'b';
        UPDATE "a.B""'c" SET "K ey" = 1.00 WHERE "K ey" = 1; UPDATE "a.B""'c" SET zero = '-0'""")
    replication.assert_replicated(process, "long_key", "padded", "indexed", '"a.B""\'c"')


def test_truncation_with_and_without_key(replication):
    insert_rows = (
        "INSERT INTO keyed VALUES ({0}), ({0} + 1); INSERT INTO keyless VALUES ({0}), ({0})"
    )
    replication.run_on_source(
        "CREATE TABLE keyed (id int PRIMARY KEY); CREATE TABLE keyless (id int)",
        insert_rows.format(1),
    )
    process = replication.start_following()
    for transaction in [
        f"{insert_rows.format(5)}; TRUNCATE keyed, keyless; {insert_rows.format(2)}",
        "TRUNCATE keyless",
        "TRUNCATE keyed, keyless",
        insert_rows.format(2),
    ]:
        replication.run_on_source(transaction)
        replication.assert_replicated(process, "keyed", "keyless")


def test_row_filter_column_list_and_partitions(replication):
    replication.run_on_source("""
        CREATE TABLE t (secret text, id int PRIMARY KEY, value int);
        INSERT INTO t VALUES ('x', -1, 1), ('x', 2, 2), ('x', -3, 3);
        CREATE TABLE parent (id int PRIMARY KEY) PARTITION BY RANGE (id);
        CREATE TABLE low PARTITION OF parent FOR VALUES FROM (0) TO (10);
        CREATE TABLE high PARTITION OF parent DEFAULT;
        INSERT INTO parent VALUES (1), (2), (30)""")
    replication.replace_publication("FOR TABLE t (id, value) WHERE (id > 0), parent")
    process = replication.start_following()
    replication.run_on_source(
        "UPDATE t SET id = -id WHERE value < 3; UPDATE parent SET id = 11 WHERE id = 1"
    )
    replication.assert_replicated(process, "low", "high")
    assert replication.run_on_target("TABLE t") == [(1, 1)]


@pytest.mark.parametrize(
    ("values", "message"),
    [("'NaN', ''", 'column "price"'), ("0, repeat('x', 17 << 20)", "the limit is 16777216")],
)
def test_value_beyond_limit_stops_before_its_transaction(replication, values, message):
    replication.run_on_source("CREATE TABLE t (id int PRIMARY KEY, price numeric(5, 2), note text)")
    replication.start_following().stop_process()
    replication.run_on_source(
        "INSERT INTO t VALUES (1)",
        f"INSERT INTO t VALUES (2); INSERT INTO t VALUES (3, {values})",
        "INSERT INTO t VALUES (4)",
    )
    for _ in range(2):
        error = replication.start_ingest().wait_for_failure()
        assert message in error and "id=3" in error
        assert replication.run_on_target("SELECT id FROM t") == [(1,)]


def test_truncation_of_large_table_replaces_its_tablets(replication):
    replication.run_on_source(
        "CREATE TABLE t AS SELECT generate_series(0, 1000000) id", DOCUMENTS_DEFINITION
    )
    replication.replace_publication("FOR TABLE t, documents")
    process = replication.start_following()
    ((timestamp,),) = replication.run_on_target(
        "SELECT count(*) FROM t", "SHOW nyala.last_snapshot_timestamp"
    )
    replication.run_on_source(
        "INSERT INTO t VALUES (1)",
        "TRUNCATE t, documents",
        f"INSERT INTO t VALUES (2); {insert_documents(1, 2)}",
    )
    replication.wait_until_current(process)
    replication.run_on_source("UPDATE documents SET id = -id")
    replication.assert_replicated(process, "t", "documents")
    with pytest.raises(psycopg.errors.SnapshotTooOld):
        replication.run_on_target(f"SET nyala.snapshot_timestamp = '{timestamp}'", "TABLE t")
