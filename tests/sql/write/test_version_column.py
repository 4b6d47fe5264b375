"""The table option version_column."""

import random

import pytest
from cluster_control import wait_until
from sql.client_programs import run_program
from sql.statements import execute_statements, try_statement

COLUMNS = "id int PRIMARY KEY, version bigint NOT NULL, note text"
SET_ALL = "SET version = excluded.version, note = excluded.note"
READ_ROWS = "SELECT id, version, note FROM t ORDER BY id"
# Each gives the key {0} the version {1} and the note {2}.
UPSERTS = [
    "INSERT INTO t VALUES ({0}, {1}, '{2}') ON CONFLICT (id) DO UPDATE " + SET_ALL,
    "INSERT INTO t VALUES ({0}, {1}, '{2}') ON CONFLICT (id) DO UPDATE "
    + SET_ALL
    + " RETURNING id",
    "MERGE INTO t USING (VALUES ({0})) s (id) ON t.id = s.id"
    " WHEN MATCHED THEN UPDATE SET version = {1}, note = '{2}'"
    " WHEN NOT MATCHED THEN INSERT VALUES ({0}, {1}, '{2}')",
]
UPDATES = [
    "UPDATE t SET version = {1}, note = '{2}' WHERE id = {0}",
    "UPDATE t SET version = version * 0 + {1}, note = '{2}' WHERE id = {0}",
    "UPDATE t SET version = {1}, note = '{2}' WHERE id = {0} RETURNING old.note",
]
PLAIN_INSERT = "INSERT INTO t VALUES ({0}, {1}, '{2}')"
INSERT_OR_SKIP = PLAIN_INSERT + " ON CONFLICT DO NOTHING"
DELETES = ["DELETE FROM t WHERE id = {0}", "DELETE FROM t WHERE id = {0} RETURNING note"]


def create_table(session, options=""):
    session.execute(
        f"CREATE TABLE t ({COLUMNS}) WITH (tablets = 2, version_column = version {options})"
    )


def apply_to_model(model, statement, key, version, note):
    """Returns whether the row changes. `model` maps a key to its version, and its note or None."""
    stored_version, stored_note = model.get(key, (-1, None))
    if statement in DELETES:
        is_applied, version, note = stored_note is not None, stored_version, None
    elif stored_note is None:
        is_applied = statement not in UPDATES and version > stored_version
    else:
        is_applied = statement != INSERT_OR_SKIP and version >= stored_version
    if is_applied:
        model[key] = version, note
    return is_applied


@pytest.mark.parametrize(
    "begin",
    [
        None,
        "BEGIN",
        "BEGIN ISOLATION LEVEL REPEATABLE READ",
        "SET nyala.atomic_commit = off; BEGIN",
    ],
)
def test_random_statements_match_a_model(session, begin):
    create_table(session)
    generator = random.Random(str(begin))
    model = {}

    def check_rows():
        assert try_statement(session, READ_ROWS) == [
            (key, *row) for key, row in sorted(model.items()) if row[1] is not None
        ]

    for round_index in range(40):
        if begin:
            session.execute(begin)
        for index in range(6):
            template = generator.choice(
                [*UPSERTS, *UPDATES, *DELETES, PLAIN_INSERT, INSERT_OR_SKIP]
            )
            event = generator.randrange(3), round_index + generator.randrange(4), str(index)
            row_count = session.execute(template.format(*event)).rowcount
            is_applied = apply_to_model(model, template, *event)
            assert row_count == is_applied, template.format(*event)
            if generator.random() < 0.3:
                check_rows()
        if begin:
            session.execute("COMMIT")
        check_rows()


@pytest.mark.parametrize("is_autocommit", [True, False])
def test_copy_keeps_the_highest_version_of_each_key(open_session, is_autocommit):
    session = open_session(autocommit=is_autocommit)
    create_table(session)
    session.commit()
    execute_statements(
        session,
        "INSERT INTO t VALUES (1, 5, 'old'), (2, 5, 'old'), (3, 5, 'old'), (4, 5, 'old')",
        "DELETE FROM t WHERE id IN (3, 4)",
    )
    cursor = session.cursor()
    with cursor.copy("COPY t FROM STDIN") as copy:
        for row in [(1, 7, "new"), (1, 6, "late"), (2, 4, "late"), (3, 5, "late"), (4, 6, "new")]:
            copy.write_row(row)
    assert cursor.rowcount == 2
    expected = [(1, 7, "new"), (2, 5, "old"), (4, 6, "new")]
    assert try_statement(session, READ_ROWS) == expected
    session.commit()
    assert try_statement(session, READ_ROWS) == expected


@pytest.mark.parametrize("begin", ["SELECT", "BEGIN", "BEGIN ISOLATION LEVEL REPEATABLE READ"])
@pytest.mark.parametrize(
    ("clause", "row_count"), [("", 40), ("", 70_000), ("RETURNING", 40), ("RETURNING", 9_000)]
)
def test_a_plain_insert_counts_and_returns_only_the_applied_rows(session, begin, clause, row_count):
    create_table(session)
    generator = random.Random(row_count)
    model = {}
    session.execute(begin)
    for round_index in range(3):
        events = [
            (generator.randrange(row_count // 2), round_index + generator.randrange(4), str(index))
            for index in range(row_count)
        ]
        expected = []
        for event in events:
            old_note = model.get(event[0], (None, None))[1]
            if apply_to_model(model, PLAIN_INSERT, *event):
                expected.append((*event, old_note))
        cursor = session.execute(
            "INSERT INTO t SELECT * FROM unnest(%s::int[], %s::int[], %s::text[]) "
            + (clause and "RETURNING *, old.note"),
            list(map(list, zip(*events, strict=True))),
        )
        assert cursor.rowcount == len(expected)
        assert not clause or cursor.fetchall() == expected
        session.execute("DELETE FROM t WHERE id % 3 = 0")
        model |= {key: (version, None) for key, (version, _) in model.items() if key % 3 == 0}
    session.commit()
    assert try_statement(session, READ_ROWS) == [
        (key, *row) for key, row in sorted(model.items()) if row[1] is not None
    ]


def test_a_pipeline_of_plain_inserts_counts_only_the_applied_rows(session):
    create_table(session)
    execute_statements(session, "INSERT INTO t VALUES (1, 5)", "BEGIN")
    cursor = session.cursor()
    cursor.executemany("INSERT INTO t VALUES (%s, %s)", [(1, 4), (2, 2), (2, 1), (1, 6), (3, 1)])
    assert cursor.rowcount == 3


def test_a_plain_insert_counts_after_the_writes_of_its_function(session):
    create_table(session)
    session.execute("""CREATE FUNCTION insert_newer(key int) RETURNS text LANGUAGE sql
        AS $$ INSERT INTO t VALUES (key, 9, 'newer') RETURNING note $$; BEGIN""")
    statement = "INSERT INTO t SELECT {}, v, CASE v WHEN 2 THEN insert_newer({}) END"
    statement += " FROM generate_series(1, 3) v"
    assert try_statement(session, statement.format(1, 1)) == "INSERT 0 1"
    assert try_statement(session, statement.format(2, 2) + " RETURNING version") == [(1,)]
    session.commit()
    assert try_statement(session, READ_ROWS) == [(1, 9, "newer"), (2, 9, "newer")]


@pytest.mark.parametrize(("clause", "expected"), [("", "COMMIT"), (" RETURNING id", "40001")])
def test_a_higher_version_conflicts_only_with_a_returned_row(
    session, open_session, clause, expected
):
    create_table(session)
    execute_statements(session, "INSERT INTO t VALUES (1, 1)", "BEGIN")
    session.execute(PLAIN_INSERT.format(1, 2, "late") + clause)
    open_session().execute(PLAIN_INSERT.format(1, 3, "new"))
    assert try_statement(session, "COMMIT") == expected
    assert try_statement(session, READ_ROWS) == [(1, 3, "new")]


def test_a_plain_insert_replaces_the_whole_row(session):
    create_table(session)
    session.execute("INSERT INTO t VALUES (1, 1, 'old')")
    session.cursor().executemany("INSERT INTO t VALUES (%s, %s)", [(1, 3), (2, 1), (1, 2), (2, 2)])
    assert try_statement(session, READ_ROWS) == [(1, 3, None), (2, 2, None)]


def test_a_deletion_after_a_reported_insert_fails_its_commit(session, open_session):
    create_table(session)
    session.execute("BEGIN")
    assert session.execute(UPSERTS[0].format(1, 1, "late")).rowcount == 1
    execute_statements(open_session(), "INSERT INTO t VALUES (1, 2)", "DELETE FROM t WHERE id = 1")
    assert try_statement(session, "COMMIT") == "40001"
    assert try_statement(session, READ_ROWS) == []


def test_a_tombstone_expires(session):
    create_table(session, ", tombstone_retention = '1 second'")
    execute_statements(session, "INSERT INTO t VALUES (1, 5)", "DELETE FROM t")
    wait_until(lambda: session.execute("INSERT INTO t VALUES (1, 4)").rowcount)


def test_a_rewrite_keeps_the_tombstones_unless_it_changes_the_key(session):
    create_table(session)
    notices = []
    session.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    execute_statements(
        session,
        "INSERT INTO t VALUES (1, 5, 'old'), (2, 5, 'old')",
        "DELETE FROM t WHERE id = 1",
        "ALTER TABLE t ALTER note SET NOT NULL",
        "INSERT INTO t VALUES (1, 4, 'late'), (2, 4, 'late')",
    )
    assert (try_statement(session, READ_ROWS), notices) == ([(2, 5, "old")], [])
    rewrite = "ALTER TABLE t ALTER id TYPE bigint"
    assert try_statement(session, f"DELETE FROM t; {rewrite}") == "0A000"
    session.execute(rewrite)
    assert "loses the versions of its deleted rows" in notices[0]


def test_pg_dump_keeps_the_options(session, schema_dsn, schema_name, tmp_path):
    create_table(session, ", tombstone_retention = '2 days'")
    session.execute("INSERT INTO t VALUES (1, 5, 'old')")
    run_program("pg_dump", schema_dsn, "-t", f"{schema_name}.t", "-f", tmp_path / "dump.sql")
    assert "tombstone_retention='2 days'" in (tmp_path / "dump.sql").read_text()
    session.execute("DROP TABLE t")
    run_program("psql", "-X", "-vON_ERROR_STOP=1", "-f", tmp_path / "dump.sql", schema_dsn)
    session.execute("INSERT INTO t VALUES (1, 4, 'late')")
    assert try_statement(session, READ_ROWS) == [(1, 5, "old")]


def test_invalid_definitions_and_writes_are_rejected(session):
    create_table(session)
    session.execute("INSERT INTO t VALUES (1, 5)")
    option = "WITH (version_column = version)"
    expected_errors = {
        f"CREATE TABLE u (id int PRIMARY KEY) {option}": "42P16",
        f"CREATE TABLE u (version int PRIMARY KEY) {option}": "42P16",
        f"CREATE TABLE u (id int PRIMARY KEY, version int) {option}": "42P16",
        f"CREATE TABLE u (id int PRIMARY KEY, version text NOT NULL) {option}": "42P16",
        f"CREATE TABLE u ({COLUMNS}) WITH (tombstone_retention = 0)": "22023",
        "ALTER TABLE t DROP version": "42P16",
        "ALTER TABLE t RENAME version TO other": "42P16",
        "ALTER TABLE t ALTER version DROP NOT NULL": "42P16",
        "ALTER TABLE t ALTER version TYPE text": "42P16",
        "ALTER TABLE t SET (version_column = id)": "0A000",
        "ALTER TABLE t SET (tombstone_retention = '1 hour')": "0A000",
        "ALTER TABLE t RESET (version_column)": "0A000",
        "UPDATE t SET id = 2": "0A000",
        UPSERTS[2].format(2, 1, "") + " RETURNING t.id": "0A000",
        "INSERT INTO t VALUES (1, NULL)": "23502",
    }
    assert expected_errors == {
        statement: try_statement(session, statement) for statement in expected_errors
    }
    assert try_statement(session, READ_ROWS) == [(1, 5, None)]


def test_an_insert_that_can_replace_rows_needs_the_update_privilege(gateway_pair):
    owner, role = gateway_pair.owner, gateway_pair.name
    create_table(owner)
    owner.execute(
        f"CREATE VIEW v AS TABLE t; GRANT USAGE ON SCHEMA {role} TO PUBLIC;"
        f"GRANT INSERT ON t, v TO {role}; GRANT UPDATE (id, version) ON t TO {role}"
    )
    session = gateway_pair.open_role_session(1)
    for statement in [
        "INSERT INTO t VALUES (1, 1)",
        "INSERT INTO v VALUES (1, 1)",
        "COPY t FROM STDIN",
    ]:
        assert try_statement(session, statement) == "42501"
    assert try_statement(session, INSERT_OR_SKIP.format(1, 1, "")) == "INSERT 0 1"
    owner.execute(f"GRANT UPDATE ON t TO {role}")
    assert try_statement(session, "INSERT INTO t VALUES (1, 2)") == "INSERT 0 1"
    owner.execute("ALTER TABLE t ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON t WITH CHECK (true)")
    for statement in ["INSERT INTO t VALUES (1, 3)", "COPY t FROM STDIN"]:
        assert try_statement(session, statement) == "0A000"


def test_an_insert_through_a_view_needs_privileges_for_the_columns_that_it_resets(gateway_pair):
    owner, role = gateway_pair.owner, gateway_pair.name
    owner.execute(f"""
        CREATE TABLE t ({COLUMNS}) PARTITION BY RANGE (id) WITH (version_column = version);
        CREATE TABLE part PARTITION OF t FOR VALUES FROM (0) TO (9);
        CREATE VIEW versions AS SELECT id, version FROM t;
        INSERT INTO t VALUES (1, 1, 'kept');
        GRANT INSERT, UPDATE (id, version) ON part, versions TO {role}
    """)
    session = gateway_pair.open_role_session(1)
    inserts = ["INSERT INTO part VALUES (1, 2)", "INSERT INTO versions VALUES (1, 2)"]
    for statement in [*inserts, "COPY part (id, version) FROM STDIN"]:
        assert try_statement(session, statement) == "42501", statement
    owner.execute(f"GRANT UPDATE (note) ON part TO {role}; GRANT DELETE ON versions TO {role}")
    for statement in inserts:
        assert try_statement(session, statement) == "INSERT 0 1", statement


@pytest.mark.parametrize("begin", ["SELECT", "BEGIN"])
@pytest.mark.parametrize("action", ["NOTHING", f"UPDATE {SET_ALL}"])
def test_an_outdated_row_does_not_hide_a_later_row_of_its_statement(session, begin, action):
    create_table(session)
    execute_statements(session, "INSERT INTO t VALUES (1, 5)", "DELETE FROM t", begin)
    statement = f"INSERT INTO t VALUES (1, 4, 'late'), (1, 6, 'new') ON CONFLICT (id) DO {action}"
    assert try_statement(session, statement) == "INSERT 0 1"
    session.commit()
    assert try_statement(session, READ_ROWS) == [(1, 6, "new")]


@pytest.mark.parametrize("uses_copy", [False, True])
@pytest.mark.parametrize(("concurrent_key", "expected"), [(1, "40001"), (2, "COMMIT")])
def test_repeatable_read_replaces_no_row_that_was_written_since_its_snapshot(
    session, open_session, uses_copy, concurrent_key, expected
):
    create_table(session)
    session.execute("INSERT INTO t VALUES (1, 1, 'old')")
    execute_statements(session, "BEGIN ISOLATION LEVEL REPEATABLE READ", READ_ROWS)
    open_session().execute(PLAIN_INSERT.format(concurrent_key, 2, "concurrent"))
    for _ in range(2):
        if uses_copy:
            with session.cursor().copy("COPY t FROM STDIN") as copy:
                copy.write("1\t2\town\n" * 2)
        else:
            session.execute("INSERT INTO t VALUES (1, 2, 'own'), (1, 2, 'own')")
    assert try_statement(session, "COMMIT") == expected


def test_a_concurrent_tombstone_hides_a_row_that_the_transaction_wrote_often(session, open_session):
    create_table(session)
    execute_statements(session, "BEGIN", "INSERT INTO t SELECT 1, generate_series(1, 100)")
    assert try_statement(session, READ_ROWS) == [(1, 100, None)]
    execute_statements(open_session(), "INSERT INTO t VALUES (1, 200)", "DELETE FROM t")
    assert try_statement(session, READ_ROWS) == []
