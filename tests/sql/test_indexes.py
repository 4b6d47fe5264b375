"""Secondary indexes."""

import re

import psycopg
import pytest
from cluster.test_server_interfaces import fetch_page
from cluster_control import wait_until
from sql.write_comparison import fetch_rows, observe_statement

ROW_COUNT = 200_000
COLUMNS = (
    "id int PRIMARY KEY, code varchar(40), label char(36), serial bigint, amount numeric(30,2)"
)
ROWS = f"""SELECT i, md5(i::text), md5(i::text), hashint4(i), hashint4(i) / 100.0
    FROM generate_series(1, {ROW_COUNT}) i"""
LOOKUPS = [
    "SELECT * FROM parcels WHERE code = md5('77')",
    "SELECT * FROM parcels WHERE label = md5('77')::bpchar",
    "SELECT * FROM parcels WHERE amount = hashint4(77) / 100.0",
    "SELECT count(*) FROM parcels WHERE serial IN (hashint4(77), NULL, hashint4(90001))",
    "SELECT id FROM parcels WHERE code = md5('77') OR serial = hashint4(150001)",
    "SELECT id FROM parcels WHERE code = md5('77') ORDER BY serial LIMIT 5",
    "SELECT id FROM parcels JOIN (VALUES (md5('77')), (md5('120001'))) v (code) USING (code)",
]
INDEX_QUERY = "SELECT indexdef FROM pg_indexes WHERE schemaname = current_schema ORDER BY indexname"


def count_scanned_rows(cluster):
    status = cluster.get_status()
    pages = [
        fetch_page(node["http_address"], "/metrics", status["http_password"])[1]
        for node in status["nodes"]
        if node["role"] == "tserver"
    ]
    pattern = re.compile(r"^nyala_scanned_rows_total\S* (\S+)", re.MULTILINE)
    return sum(float(pattern.search(page)[1]) for page in pages)


def assert_selective_lookups(cluster, connection, reference):
    def is_selective(query):
        initial_row_count = count_scanned_rows(cluster)
        assert sorted(fetch_rows(connection, query)) == sorted(fetch_rows(reference, query)), query
        return count_scanned_rows(cluster) - initial_row_count < ROW_COUNT / 8

    for query in LOOKUPS:
        wait_until(lambda query=query: is_selective(query))


def test_lookups_skip_blocks_after_updates_restarts_and_a_restore(create_cluster, tmp_path):
    cluster = create_cluster(tservers=1, masters=1, gateways=2)
    with (
        cluster.open_connection("gateway-0") as reference,
        cluster.open_connection("gateway-0") as writer,
        cluster.open_connection("gateway-1") as reader,
    ):
        reference.execute(f"CREATE TEMPORARY TABLE parcels ({COLUMNS}); INSERT INTO parcels {ROWS}")
        writer.execute(f"""
            CREATE TABLE parcels ({COLUMNS}) WITH (tablets = 2); INSERT INTO parcels {ROWS};
            CREATE INDEX by_code ON parcels (code varchar_pattern_ops)""")
        writer.execute("CREATE INDEX CONCURRENTLY ON parcels (serial DESC, amount) INCLUDE (id)")
        writer.execute("CREATE INDEX ON parcels USING hash (label)")
        assert fetch_rows(reader, INDEX_QUERY) == fetch_rows(writer, INDEX_QUERY)
        assert_selective_lookups(cluster, reader, reference)

        for connection in (reference, writer):
            connection.execute("UPDATE parcels SET code = md5(code) WHERE id % 100 = 0")
            connection.execute("UPDATE parcels SET code = md5('77') WHERE id = 60001")
        assert_selective_lookups(cluster, reader, reference)
        cluster.restart_nodes("tserver-0")
        assert_selective_lookups(cluster, reader, reference)

        cluster.run_command("backup", tmp_path / "backup", "parcels")
        writer.execute("DROP TABLE parcels")
        cluster.run_command("restore", tmp_path / "backup")
        wait_until(lambda: len(fetch_rows(reader, INDEX_QUERY)) == 5)
        # An index covers only flushed rows, and another one makes the tablets flush now.
        writer.execute("CREATE INDEX ON parcels (id)")
        assert_selective_lookups(cluster, reader, reference)

        writer.execute("DROP INDEX CONCURRENTLY parcels_code_idx")
        initial_row_count = count_scanned_rows(cluster)
        assert len(fetch_rows(reader, LOOKUPS[0])) == 2
        assert count_scanned_rows(cluster) - initial_row_count >= ROW_COUNT


def test_lookups_find_values_that_are_equal_but_not_identical(reference_tables):
    ratios = {100: "-0", 200: "0", 300: "NaN", 9000: "-NaN"}
    rows = [
        (i, i, ratios.get(i, i), ratios.get(i, i), i / 4, f"Code {i}") for i in range(1, 20_000)
    ]
    columns = (
        "id int PRIMARY KEY, size int, ratio float8, share real, price numeric(9,2), code text"
    )
    reference_tables.create_table("crates", columns, rows, tablet_count=1)
    execute = reference_tables.connection.execute
    execute("CREATE INDEX ON crates (size, ratio, share, price, code)")
    wait_until(lambda: execute("SELECT pg_table_size('crates') > 250000").fetchone()[0])
    for condition in [
        *(f"{name} = '{value}'" for name in ("ratio", "share") for value in ("0", "-0", "NaN")),
        "share = 77::float8",
        "size = 77::bigint OR size = 5000000000 OR size = 9000.0 OR size = 5000::smallint",
        "price IN (25, 1250.5000, 3000.001)",
        "code = 'Code 77 ' OR code = 'Code 9000'::bpchar OR code = 'Code 5' COLLATE \"C\"",
    ]:
        reference_tables.assert_execution(f"SELECT id FROM crates WHERE {condition}")

    # Repetition fills the scan cache, and each update is in a block that the index has excluded.
    for updated_id in (5000, 9000, 13_000):
        for _ in range(4):
            reference_tables.assert_same_outcome("SELECT sum(id) FROM crates WHERE size = 77")
        for table in ("crates", "pg_temp.crates"):
            execute(f"UPDATE {table} SET size = 77 WHERE id = {updated_id}")


def test_indexes_follow_other_ddl(session):
    session.execute("CREATE TABLE t (id int PRIMARY KEY, a int, b text, c jsonb)")
    for statement in [
        "INSERT INTO t VALUES (1, 10, 'x'); CREATE INDEX ON t (a, b); INSERT INTO t VALUES (2, 10)",
        "CREATE INDEX IF NOT EXISTS t_a_b_idx ON t (c)",
        "CREATE INDEX first ON t (a); CREATE INDEX second ON t (a); DROP INDEX IF EXISTS first, z",
        "ALTER INDEX second RENAME TO by_a; COMMENT ON INDEX by_a IS 'lookups'",
        "BEGIN; CREATE INDEX ON t (c); DROP INDEX by_a; ROLLBACK",
        "ALTER TABLE t DROP b",
        "ALTER TABLE t RENAME a TO d",
        "CREATE TABLE u (LIKE t INCLUDING ALL); INSERT INTO u TABLE t",
        "TRUNCATE t; CREATE INDEX ON t (id); INSERT INTO t TABLE u",
    ]:
        session.execute(statement)
    definitions = [re.sub(r" ON .* USING", "", row[0]) for row in fetch_rows(session, INDEX_QUERY)]
    assert definitions == [
        "CREATE INDEX by_a btree (d)",
        "CREATE INDEX t_id_idx btree (id)",
        "CREATE UNIQUE INDEX t_pkey btree (id)",
        "CREATE INDEX u_a_idx btree (d)",
        "CREATE UNIQUE INDEX u_pkey btree (id)",
    ]
    assert fetch_rows(session, "SELECT id FROM t WHERE d = 10 ORDER BY 1") == [(1,), (2,)]


def test_index_statements_have_the_errors_of_postgresql(session):
    session.execute("CREATE TABLE t (id int PRIMARY KEY, a int, b json); CREATE VIEW v AS TABLE t")
    session.execute("CREATE INDEX by_a ON t (a)")
    expected = {
        "CREATE INDEX by_a ON t (a)": "42P07",
        "CREATE INDEX ON t (absent)": "42703",
        "CREATE INDEX ON absent (a)": "42P01",
        "CREATE INDEX ON t (b)": "42704",
        "CREATE INDEX ON v (a)": "42809",
        "DROP INDEX t_pkey": "2BP01",
        "DROP INDEX t": "42809",
        "INSERT INTO t VALUES (1, 1) ON CONFLICT (a) DO NOTHING": "42P10",
    }
    assert {statement: observe_statement(session, statement) for statement in expected} == expected
    with pytest.raises(psycopg.errors.ActiveSqlTransaction), session.transaction():
        session.execute("CREATE INDEX CONCURRENTLY ON t (a)")
