"""Secondary indexes."""

import json
import re

import psycopg
import pytest
from cluster_control import sum_server_counter, wait_until
from sql.write_comparison import fetch_rows, observe_statement

ROW_COUNT = 200_000
# The table has at least 53 blocks, and the narrowest key range of LOOKUPS has 40.
MIN_PRUNED_BLOCK_COUNT = 37
COLUMNS = (
    "id int PRIMARY KEY, code varchar(40), label char(36), serial bigint, amount numeric(30,2)"
)
ROWS = f"""SELECT i, md5(i::text), md5(i::text), hashint4(i), hashint4(i) / 100.0
    FROM generate_series(1, {ROW_COUNT}) i"""
CODE_LOOKUP = "SELECT * FROM parcels WHERE code = md5('77')"
LOOKUPS = [
    CODE_LOOKUP,
    "SELECT * FROM parcels WHERE label = md5('77')::bpchar",
    "SELECT * FROM parcels WHERE amount = hashint4(77) / 100.0",
    "SELECT * FROM parcels WHERE code = md5('77') AND id BETWEEN 10 AND 150000",
    "SELECT count(*) FROM parcels WHERE serial IN (hashint4(77), NULL, hashint4(90001))",
    "SELECT id FROM parcels WHERE code = md5('77') OR serial = hashint4(150001)",
    "SELECT id FROM parcels WHERE code = md5('77') ORDER BY serial LIMIT 5",
    "SELECT id FROM parcels JOIN (VALUES (md5('77')), (md5('120001'))) v (code) USING (code)",
    "SELECT id, rank() OVER (ORDER BY serial) FROM parcels WHERE code = md5('77')",
]
INDEX_QUERY = "SELECT indexdef FROM pg_indexes WHERE schemaname = current_schema ORDER BY indexname"


def count_pruned_blocks(cluster):
    """Unlike the scanned rows, these do not include the gateways' background samples."""
    return sum_server_counter(cluster, "nyala_pruned_blocks_total")


@pytest.fixture
def parcels(create_cluster, request):
    """A table without an index on a private cluster, and its copy in a heap table.

    An indirect parameter is a setting of the reader's gateway.
    """
    cluster = create_cluster(tservers=1, masters=1, gateways=2)
    if setting := getattr(request, "param", None):
        (cluster.directory / "gateway-1" / "custom.conf").write_text(f"{setting}\n")
        cluster.restart_nodes("gateway-1")
    with (
        cluster.open_connection("gateway-0") as reference,
        cluster.open_connection("gateway-0") as writer,
        cluster.open_connection("gateway-1") as reader,
    ):
        # A prepared statement would fail after a change of its result type.
        reference.prepare_threshold = reader.prepare_threshold = None
        reference.execute(f"CREATE TEMPORARY TABLE parcels ({COLUMNS}); INSERT INTO parcels {ROWS}")
        writer.execute(
            f"CREATE TABLE parcels ({COLUMNS}) WITH (tablets = 2); INSERT INTO parcels {ROWS}"
        )
        yield ParcelTables(cluster, reference, writer, reader)


class ParcelTables:
    def __init__(self, cluster, reference, writer, reader):
        self.cluster, self.reference, self.writer, self.reader = cluster, reference, writer, reader

    def change_both_tables(self, statement):
        for connection in (self.reference, self.writer):
            connection.execute(statement)

    def is_selective(self, query):
        """Also asserts that `query` has the reference's result."""
        initial_block_count = count_pruned_blocks(self.cluster)
        expected = sorted(fetch_rows(self.reference, query))
        assert sorted(fetch_rows(self.reader, query)) == expected, query
        return count_pruned_blocks(self.cluster) - initial_block_count >= MIN_PRUNED_BLOCK_COUNT

    def list_full_scans(self, queries):
        return [query for query in queries if not self.is_selective(query)]

    def wait_until_selective(self, queries):
        for query in queries:
            wait_until(lambda query=query: self.is_selective(query))


def test_lookups_skip_blocks_after_updates_a_restart_and_a_restore(parcels, tmp_path):
    writer, reader = parcels.writer, parcels.reader
    assert not parcels.is_selective(CODE_LOOKUP)
    writer.execute("CREATE INDEX by_code ON parcels (code varchar_pattern_ops) WHERE id > 0")
    writer.execute("CREATE INDEX CONCURRENTLY ON parcels (serial DESC, amount) INCLUDE (id)")
    writer.execute("CREATE INDEX ON parcels USING hash (label)")
    assert fetch_rows(reader, INDEX_QUERY) == fetch_rows(writer, INDEX_QUERY)
    parcels.wait_until_selective(LOOKUPS)

    parcels.change_both_tables("UPDATE parcels SET code = md5(code) WHERE id % 100 = 0")
    parcels.change_both_tables("UPDATE parcels SET code = md5('77') WHERE id = 60001")
    assert parcels.list_full_scans(LOOKUPS) == []
    parcels.cluster.restart_nodes("tserver-0")
    parcels.wait_until_selective(LOOKUPS)

    parcels.cluster.run_command("backup", tmp_path / "backup", "parcels")
    writer.execute("DROP TABLE parcels")
    parcels.cluster.run_command("restore", tmp_path / "backup")
    wait_until(lambda: len(fetch_rows(reader, INDEX_QUERY)) == 5)
    assert parcels.list_full_scans(LOOKUPS) == []

    writer.execute("DROP INDEX CONCURRENTLY parcels_code_idx")
    assert not parcels.is_selective(CODE_LOOKUP)


def test_lookups_are_exact_during_splits_and_skip_blocks_afterwards(parcels):
    parcels.writer.execute("CREATE INDEX ON parcels (code, label, serial, amount)")
    parcels.wait_until_selective([CODE_LOOKUP])
    parcels.writer.execute("ALTER TABLE parcels SET (tablets = 6)")
    updated_ids = iter(range(1, ROW_COUNT, 199))

    def check_lookups_and_splits():
        row_id = next(updated_ids)
        parcels.change_both_tables(f"UPDATE parcels SET code = md5(code) WHERE id = {row_id}")
        parcels.list_full_scans(
            [*LOOKUPS, f"SELECT * FROM parcels WHERE code = md5(md5('{row_id}'))"]
        )
        [table] = json.loads(parcels.cluster.run_command("tables", "--json").stdout)["tables"]
        return table["health"]["tablet_count"] == 6

    wait_until(check_lookups_and_splits)
    parcels.wait_until_selective(LOOKUPS)


def test_tablets_index_the_columns_that_the_catalog_does(parcels):
    parcels.writer.execute("BEGIN; CREATE INDEX ON parcels (code); ROLLBACK")
    assert not parcels.is_selective(CODE_LOOKUP)
    parcels.writer.execute(
        "CREATE INDEX ON parcels (label, code); CREATE INDEX c ON parcels (code)"
    )
    parcels.writer.execute("DROP INDEX c")
    parcels.wait_until_selective([CODE_LOOKUP])
    for statement in [
        "ALTER TABLE parcels ALTER code TYPE text",
        "ALTER TABLE parcels ALTER amount TYPE float8",
        "ALTER TABLE parcels RENAME label TO title",
    ]:
        parcels.change_both_tables(statement)
        assert parcels.is_selective(CODE_LOOKUP), statement
    parcels.writer.execute("""
        CREATE TABLE copies (LIKE parcels INCLUDING ALL); INSERT INTO copies TABLE parcels;
        DROP TABLE parcels; ALTER TABLE copies RENAME TO parcels""")
    assert parcels.is_selective(CODE_LOOKUP)
    parcels.change_both_tables("ALTER TABLE parcels DROP title")
    assert not parcels.is_selective(CODE_LOOKUP)


def test_large_result_of_a_lookup_is_streamed_whole(parcels):
    parcels.writer.execute("CREATE INDEX ON parcels (serial)")
    parcels.change_both_tables("UPDATE parcels SET serial = 0 WHERE id % 7 <> 0")
    parcels.wait_until_selective(["SELECT * FROM parcels WHERE serial = hashint4(77) AND id > 0"])
    assert not parcels.is_selective("SELECT * FROM parcels WHERE serial = 0")


def test_lookups_find_values_that_are_equal_but_not_identical(reference_tables):
    ratios = {100: "-0", 5000: "0", 13_000: "NaN", 9000: "-NaN"}
    rows = [
        (i, i, ratios.get(i, i), ratios.get(i, i), i / 4, f"Code {i}") for i in range(1, 20_000)
    ]
    columns = (
        "id int PRIMARY KEY, size int, ratio float8, share real, price numeric(9,2), code text"
    )
    reference_tables.create_table("crates", columns, rows, tablet_count=1)
    execute = reference_tables.connection.execute
    # The index of an empty table has every row from the start.
    execute("TRUNCATE crates; CREATE INDEX ON crates (size, ratio, share, price, code)")
    execute("INSERT INTO crates TABLE pg_temp.crates")
    for condition in [
        *(f"{name} = '{value}'" for name in ("ratio", "share") for value in ("0", "-0", "NaN")),
        "share = 77::float8",
        "size = 77::bigint OR size = 5000000000 OR size = 9000.0 OR size = 5000::smallint",
        "size = 77 OR id = 9000",
        "size NOT IN (77, 9000) AND id % 1000 = 0",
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


def test_old_snapshot_finds_an_overwritten_value(open_session):
    writer, reader = open_session(), open_session()
    writer.execute("CREATE TABLE t (id int PRIMARY KEY, code text); CREATE INDEX ON t (code)")
    writer.execute("INSERT INTO t SELECT i, md5(i::text) FROM generate_series(1, 30000) i")
    reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    query = "SELECT id FROM t WHERE code = md5('20000')"
    assert fetch_rows(reader, query) == [(20_000,)]
    writer.execute("UPDATE t SET code = md5((id + 10000)::text)")
    assert fetch_rows(writer, query) == [(10_000,)]
    assert fetch_rows(reader, query) == [(20_000,)]


def test_indexes_follow_other_ddl(session):
    session.execute("CREATE TABLE t (id int PRIMARY KEY, a int, b text, c jsonb)")
    for statement in [
        "INSERT INTO t VALUES (1, 10, 'x'); CREATE INDEX ON t (a, b); INSERT INTO t VALUES (2, 10)",
        "CREATE INDEX IF NOT EXISTS t_a_b_idx ON t (c)",
        "CREATE INDEX first ON t (a); CREATE INDEX second ON t (a); DROP INDEX IF EXISTS first, z",
        "ALTER INDEX second RENAME TO by_a; COMMENT ON INDEX by_a IS 'lookups'",
        "BEGIN; CREATE INDEX ON t (c); DROP INDEX by_a; ROLLBACK",
        "CREATE TYPE size AS ENUM (); ALTER TABLE t ADD e size; CREATE INDEX ON t (e, c)",
        "DROP TYPE size CASCADE",
        "ALTER TABLE t DROP b",
        "ALTER TABLE t RENAME a TO d",
        "CREATE TABLE u (LIKE t INCLUDING ALL); INSERT INTO u TABLE t",
        "TRUNCATE t; INSERT INTO t TABLE u; CREATE INDEX ON t (id, c)",
    ]:
        session.execute(statement)
    definitions = [re.sub(r" ON .* USING", "", row[0]) for row in fetch_rows(session, INDEX_QUERY)]
    assert definitions == [
        "CREATE INDEX by_a btree (d)",
        "CREATE INDEX t_id_c_idx btree (id, c)",
        "CREATE UNIQUE INDEX t_pkey btree (id)",
        "CREATE INDEX u_a_idx btree (d)",
        "CREATE UNIQUE INDEX u_pkey btree (id)",
    ]
    assert fetch_rows(session, "SELECT id FROM t WHERE d = 10 ORDER BY 1") == [(1,), (2,)]


def test_only_an_index_without_effect_gives_a_notice(session):
    session.execute("CREATE TABLE t (id int PRIMARY KEY, a text, b jsonb)")
    notices = []
    session.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    expected = {"(a)": 0, "(lower(a), (b))": 0, "(lower(a))": 1, "USING gin (b)": 1}
    for definition, notice_count in expected.items():
        notices.clear()
        session.execute(f"CREATE INDEX ON t {definition}")
        assert len(notices) == notice_count, definition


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


# A view would answer the queries, and its loads do not use the copies.
@pytest.mark.parametrize("parcels", ["nyala.view_cache_size = 0"], indirect=True, ids=["no_views"])
def test_repeated_queries_by_frequent_values_use_exact_clustered_copies(parcels):
    parcels.change_both_tables("UPDATE parcels SET serial = id % 500")
    parcels.change_both_tables("CREATE INDEX ON parcels (serial)")
    queries = [
        "SELECT id % 3, count(*), sum(amount) FROM parcels WHERE serial = {} GROUP BY 1 ORDER BY 1",
        "SELECT code, label FROM parcels WHERE serial = {} AND id > 99 ORDER BY amount, id LIMIT 9",
    ]
    for value in range(70):
        parcels.change_both_tables(
            f"UPDATE parcels SET serial = {value}, amount = -1e12 WHERE id = {2001 * value + 107};"
            f"DELETE FROM parcels WHERE id = {1501 * value};"
            f"INSERT INTO parcels VALUES ({ROW_COUNT + 1 + value}, 'new', NULL, {value}, -1e13)"
        )
        for query in queries:
            expected = fetch_rows(parcels.reference, query.format(value))
            assert fetch_rows(parcels.reader, query.format(value)) == expected
    assert sum_server_counter(parcels.cluster, "nyala_clustered_scans_total") >= 40
