"""`nyala ingest postgres` follows added tables and columns, and stops at other DDL."""

import pytest

pytestmark = pytest.mark.slow

DEFINITIONS = """
    CREATE TYPE mood AS ENUM ('sad', 'happy');
    CREATE TABLE t (id int PRIMARY KEY, mood mood, value int NOT NULL);
    INSERT INTO t SELECT id, 'sad', id FROM generate_series(1, 20) id;
    ALTER TABLE t ADD rank int DEFAULT 1;
    CREATE TABLE other (id int PRIMARY KEY)"""


@pytest.mark.parametrize("is_running", [True, False])
def test_added_columns(replication, is_running):
    replication.run_on_source(DEFINITIONS, "CREATE TABLE keyless AS TABLE t")
    process = replication.start_following()
    replication.run_on_target("CREATE VIEW dependent AS SELECT t.id FROM t, keyless")
    if not is_running:
        process.stop_process()
    for transactions in [
        ["ALTER TABLE t ADD plain text"],
        [
            "ALTER TABLE t ADD constant int NOT NULL DEFAULT 7;"
            "ALTER TABLE t ALTER constant SET DEFAULT 8"
        ],
        [
            "UPDATE t SET value = 0 WHERE id = 1;"
            "ALTER TABLE t ADD stamp timestamptz DEFAULT now();"
            "UPDATE t SET stamp = NULL WHERE id = 2; INSERT INTO t VALUES (21, NULL, 0)"
        ],
        [
            "ALTER TABLE t ADD noise float DEFAULT random(), ADD number serial",
            "UPDATE t SET id = 0 WHERE id = 3",
        ],
        [
            "ALTER TABLE t ADD flag bool DEFAULT true",
            "ALTER TABLE t ALTER flag DROP DEFAULT",
            "VACUUM FULL t",
        ],
        [
            "ALTER TABLE keyless ADD note text DEFAULT 'old';"
            "INSERT INTO keyless VALUES (1, NULL, 1, 1, 'new')"
        ],
    ]:
        replication.run_on_source(*transactions)
        if is_running:
            replication.assert_replicated(process, "t", "keyless")
    replication.assert_replicated(
        process if is_running else replication.start_ingest(), "t", "keyless"
    )


def test_added_table_and_harmless_ddl(replication):
    replication.run_on_source(DEFINITIONS)
    replication.replace_publication(f"FOR TABLE t, TABLES IN SCHEMA {replication.name}")
    process = replication.start_following()
    replication.run_on_source(
        "CREATE TABLE added (id int PRIMARY KEY); INSERT INTO added VALUES (1)",
        "ALTER TYPE mood ADD VALUE 'calm'; ALTER TABLE t ALTER value DROP NOT NULL",
        "CREATE INDEX ON t (value); ALTER TABLE t REPLICA IDENTITY FULL",
        "INSERT INTO added VALUES (2); UPDATE t SET mood = 'calm', value = NULL WHERE id = 1",
    )
    replication.assert_replicated(process, "t", "added")
    replication.run_on_source("VACUUM FULL t")
    replication.wait_until_current(process)
    assert "reloading" not in process.read_output()


@pytest.mark.parametrize(
    "transactions",
    [
        ["ALTER TABLE t ALTER value TYPE int USING value * 2"],
        ["ALTER TABLE t ALTER rank TYPE int USING rank * 2"],
        [
            "ALTER PUBLICATION {name} DROP TABLES IN SCHEMA {name}",
            "DELETE FROM t WHERE id = 1",
            "ALTER PUBLICATION {name} ADD TABLES IN SCHEMA {name}",
        ],
        [
            "ALTER PUBLICATION {name} SET (publish = 'insert')",
            "DELETE FROM t WHERE id = 1",
            "ALTER PUBLICATION {name} SET (publish = 'insert, update, delete, truncate')",
        ],
        [
            "ALTER TABLE t SET SCHEMA public",
            "DELETE FROM public.t WHERE id = 1",
            "ALTER TABLE public.t SET SCHEMA {name}",
        ],
    ],
)
def test_unpublished_changes_cause_reload(replication, transactions):
    replication.run_on_source(DEFINITIONS)
    replication.start_following().stop_process()
    replication.run_on_source(
        *(transaction.format(name=replication.name) for transaction in transactions),
        "INSERT INTO other VALUES (1)",
    )
    replication.assert_replicated(replication.start_ingest(), "t", "other")


@pytest.mark.parametrize(
    ("change", "message", "is_deferred"),
    [
        ("ALTER TABLE t DROP mood", 'column "mood" was dropped', True),
        ("ALTER TABLE t RENAME mood TO temper", "renamed", True),
        ("ALTER TABLE t ALTER value TYPE bigint", 'the type of column "value"', True),
        ("ALTER TABLE t DROP value, ADD value int", 'column "value" was replaced', False),
        ("ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (value)", "its key has", False),
        ("ALTER TYPE mood RENAME VALUE 'sad' TO 'blue'", "an enum value", False),
        ("DROP TABLE t; CREATE TABLE t (id int PRIMARY KEY)", "it was dropped", False),
    ],
)
def test_unsupported_change_stops_until_table_is_dropped(replication, change, message, is_deferred):
    replication.run_on_source(DEFINITIONS)
    replication.start_following().stop_process()
    expected_rows = replication.run_on_source("TABLE t ORDER BY id")
    replication.run_on_source(
        "INSERT INTO other VALUES (1)",
        change,
        "INSERT INTO other VALUES (2); DELETE FROM t WHERE id = 1",
    )
    for _ in range(2):
        assert message in replication.start_ingest().wait_for_failure()
        assert replication.run_on_target("TABLE t ORDER BY id") == expected_rows
        assert replication.run_on_target("TABLE other") == ([(1,)] if is_deferred else [])
    replication.run_on_target("DROP TABLE t")
    replication.assert_replicated(replication.start_ingest(), "t", "other")


def test_change_of_idle_table_stops_running_process(replication):
    replication.run_on_source(DEFINITIONS)
    process = replication.start_following()
    replication.run_on_source("ALTER TABLE t RENAME TO renamed")
    assert "it was renamed to" in process.wait_for_failure()
    replication.run_on_source("DELETE FROM renamed WHERE id = 1; ALTER TABLE renamed RENAME TO t")
    replication.assert_replicated(replication.start_ingest(), "t")


def test_temporary_duplicate_key_causes_reload(replication):
    replication.run_on_source(DEFINITIONS)
    process = replication.start_following()
    replication.run_on_source("""
        ALTER TABLE t DROP CONSTRAINT t_pkey, REPLICA IDENTITY FULL;
        INSERT INTO t VALUES (1, NULL, -1); DELETE FROM t WHERE value = -1;
        ALTER TABLE t ADD PRIMARY KEY (id)""")
    replication.assert_replicated(process, "t")


def test_rebuilt_identity_index_without_constraint_causes_reload(replication):
    identity = "CREATE UNIQUE INDEX t_id ON t (id); ALTER TABLE t REPLICA IDENTITY USING INDEX t_id"
    replication.run_on_source(
        "CREATE TABLE t (id int NOT NULL, value int); INSERT INTO t VALUES (1, 1)", identity
    )
    process = replication.start_following()
    replication.run_on_source(f"""
        ALTER TABLE t REPLICA IDENTITY FULL; DROP INDEX t_id;
        INSERT INTO t VALUES (1, -1); DELETE FROM t WHERE value = -1; {identity}""")
    replication.assert_replicated(process, "t")


@pytest.mark.parametrize(
    ("definition", "publication", "message"),
    [
        ("(id int)", "", "has no table"),
        ("(id int)", "FOR TABLE t WITH (publish = 'insert')", "must have publish ="),
        ("(id int PRIMARY KEY, value int)", "FOR TABLE t (value)", 'omits its key column "id"'),
        ("(id int, value pg_am)", "FOR TABLE t", "composite type"),
        (
            "(id int) PARTITION BY RANGE (id)",
            "FOR TABLE t WITH (publish_via_partition_root)",
            "publish_via_partition_root",
        ),
    ],
)
def test_unsupported_publication_creates_nothing(replication, definition, publication, message):
    replication.run_on_source(f"CREATE TABLE t {definition}")
    replication.replace_publication(publication)
    assert message in replication.start_ingest().wait_for_failure()
    assert replication.list_slots() == replication.list_target_tables() == []


def test_update_without_immediate_key_stops_stream(replication):
    replication.run_on_source(
        "CREATE TABLE t (id int PRIMARY KEY DEFERRABLE); ALTER TABLE t REPLICA IDENTITY FULL",
        "INSERT INTO t VALUES (1), (2)",
    )
    process = replication.start_following()
    replication.run_on_source("UPDATE t SET id = id + 1")
    assert "not deferrable" in process.wait_for_failure()
    assert replication.run_on_target("TABLE t ORDER BY id") == [(1,), (2,)]


def test_open_transaction_with_lock_does_not_delay_stream(replication):
    replication.run_on_source(DEFINITIONS)
    process = replication.start_following()
    with replication.connect_to_source() as connection, connection.transaction():
        connection.execute("TRUNCATE t")
        replication.run_on_source(
            "ALTER TABLE other ADD value int; INSERT INTO other VALUES (1, 2)"
        )
        process.wait_until(lambda: replication.run_on_target("SELECT id FROM other"))
    replication.assert_replicated(process, "t", "other")


@pytest.mark.parametrize("generated_columns", ["none", "stored"])
def test_publication_of_all_tables(replication, generated_columns):
    replication.run_on_source("""
        CREATE TABLE t (id int PRIMARY KEY, doubled int GENERATED ALWAYS AS (2 * id) STORED,
            tripled int GENERATED ALWAYS AS (3 * id) VIRTUAL, value int);
        CREATE TABLE child () INHERITS (t); CREATE UNLOGGED TABLE unlogged (id int);
        INSERT INTO t (id, value) VALUES (1, 1); INSERT INTO child (id) VALUES (5)""")
    replication.replace_publication(
        f"FOR ALL TABLES WITH (publish_generated_columns = {generated_columns})"
    )
    process = replication.start_following()
    replication.run_on_source("INSERT INTO t (id, value) VALUES (3, 3)")
    replication.wait_until_current(process)
    expected_rows = {"none": [(1, 1), (3, 3)], "stored": [(1, 2, 1), (3, 6, 3)]}
    assert replication.run_on_target("TABLE t ORDER BY id") == expected_rows[generated_columns]
    assert replication.run_on_target("SELECT to_regclass('t_pkey')::text") == [("t_pkey",)]


@pytest.mark.parametrize("note_type", ["text", "int"])
@pytest.mark.parametrize("further_change", ["", ", ADD COLUMN added int"])
def test_temporarily_unlogged_table_is_reloaded(replication, note_type, further_change):
    replication.run_on_source(f"CREATE TABLE t (id int PRIMARY KEY, note {note_type})")
    process = replication.start_following()
    replication.run_on_source(
        "ALTER TABLE t SET UNLOGGED; INSERT INTO t VALUES (1); ALTER TABLE t SET LOGGED"
        + further_change
    )
    replication.assert_replicated(process, "t")


def test_reload_applies_every_kind_of_change_to_other_tables(replication):
    replication.run_on_source(
        DEFINITIONS,
        "CREATE TABLE documents (id int PRIMARY KEY, body text STORAGE EXTERNAL)",
        "INSERT INTO other VALUES (1); INSERT INTO documents VALUES (1, repeat('x', 3000))",
    )
    replication.start_following().stop_process()
    replication.run_on_source(
        "TRUNCATE other",
        "INSERT INTO other VALUES (2); UPDATE documents SET id = 5",
        "ALTER TABLE t ALTER value TYPE int USING value + 1",
    )
    replication.assert_replicated(replication.start_ingest(), "t", "other", "documents")


@pytest.mark.parametrize(
    ("first_change", "later_changes"),
    [
        ("ADD VALUE 'typo'", ["RENAME VALUE 'typo' TO 'a\"\\b'"]),
        ("ADD VALUE 'typo'", ["RENAME VALUE 'typo' TO 'calm'", "ADD VALUE 'typo'"]),
        ("RENAME VALUE 'sad' TO 'typo'", ["RENAME VALUE 'typo' TO 'sad'"]),
    ],
)
def test_rows_with_temporary_enum_label_are_reloaded(replication, first_change, later_changes):
    replication.run_on_source(
        DEFINITIONS,
        "CREATE TYPE span AS RANGE (subtype = mood); ALTER TABLE t ADD moods mood[], ADD span span",
        "CREATE TABLE keyed (mood mood PRIMARY KEY); CREATE TABLE keyless (mood mood)",
    )
    replication.start_following().stop_process()
    replication.run_on_source(
        f"ALTER TYPE mood {first_change}",
        "UPDATE t SET mood = 'typo' WHERE id = 1; UPDATE t SET moods = '{happy,typo}' WHERE id = 2",
        "UPDATE t SET span = '[typo,)' WHERE id = 3; DELETE FROM t WHERE id = 4",
        "INSERT INTO keyed VALUES ('typo'); INSERT INTO keyless VALUES ('typo')",
        *(f"ALTER TYPE mood {change}" for change in later_changes),
        "ALTER TABLE t ADD noise float DEFAULT random()",
    )
    replication.assert_replicated(replication.start_ingest(), "t", "keyed", "keyless")
