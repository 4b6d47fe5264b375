"""Which DDL excludes the writers of other gateways, for which roles, and without a deadlock."""

import pytest
from cluster_control import wait_until
from sql.ddl.test_waiting_writers import MAX_ATTEMPT_COUNT, PAUSE, run_writer
from sql.paused_statement import PAUSE as LOCK_WAIT
from sql.statements import try_statement


@pytest.fixture
def owner(gateway_pair):
    gateway_pair.owner.execute("""
        CREATE TABLE t (id int PRIMARY KEY, value int) WITH (tablets = 1);
        CREATE TABLE other (LIKE t INCLUDING ALL) WITH (tablets = 1)
    """)
    return gateway_pair.owner


@pytest.mark.parametrize("has_second_tablet", [False, True])
def test_opposite_reloads_beside_writers_do_not_deadlock(gateway_pair, owner, has_second_tablet):
    owner.execute("CREATE TABLE log (id int PRIMARY KEY)")
    loaders = [gateway_pair.open_session(index) for index in (0, 1)]
    writers = [gateway_pair.open_session(index) for index in (0, 1)]
    for index, (writer, name) in enumerate(zip(writers, ["other", "t"], strict=True)):
        writer.execute(f"SET statement_timeout = '120s'; BEGIN; INSERT INTO {name} VALUES (1, 1)")
        if has_second_tablet:
            writer.execute(f"INSERT INTO log VALUES ({index})")
    for loader, name in zip(loaders, ["t", "other"], strict=True):
        loader.execute(f"SET lock_timeout = '120s'; BEGIN; TRUNCATE {name}")
    reloads = [
        gateway_pair.start_statement(loader, f"TRUNCATE {name}; COMMIT")
        for loader, name in zip(loaders, ["other", "t"], strict=True)
    ]
    commits = [gateway_pair.start_statement(writer, "COMMIT") for writer in writers]
    assert {reload.result() for reload in reloads} <= {"TRUNCATE TABLE", "40001"}
    assert {commit.result() for commit in commits} <= {"COMMIT", "40001"}


@pytest.fixture
def analyst(gateway_pair, owner):
    owner.execute(f"GRANT CREATE ON SCHEMA {gateway_pair.name} TO {gateway_pair.name}")
    return gateway_pair.open_role_session(0)


SWITCH = "CREATE OR REPLACE VIEW v AS TABLE other"
REPORT = "CREATE OR REPLACE VIEW v AS SELECT * FROM t WHERE id > 0; CREATE TABLE report AS TABLE v"


@pytest.mark.parametrize(
    ("privileges", "options", "statements", "expected_outcome"),
    [
        (None, "", SWITCH, "COMMIT"),
        ("SELECT", "", REPORT, "COMMIT"),
        ("SELECT", "", "DROP VIEW v", "COMMIT"),
        (None, "WITH (security_invoker)", SWITCH, "COMMIT"),
        ("SELECT, INSERT (id)", "", SWITCH, "COMMIT"),
        # The commit checks a table that was read behind a locked view, if that can pass writes.
        ("SELECT, INSERT", "", REPORT, "40001"),
    ],
)
def test_view_does_not_stop_writers_that_its_role_cannot_lock_out(
    gateway_pair, owner, analyst, privileges, options, statements, expected_outcome
):
    if privileges:
        owner.execute(f"GRANT {privileges} ON t TO {gateway_pair.name}")
    analyst.execute(f"CREATE VIEW v {options} AS TABLE t")
    writer = gateway_pair.open_session(1)
    writer.execute("SET lock_timeout = '2s'")
    analyst.execute(f"BEGIN; {statements}")
    with run_writer(gateway_pair, lambda _: analyst.execute(PAUSE)):
        outcome = try_statement(writer, "INSERT INTO t VALUES (1, 1)")
    assert (outcome, try_statement(analyst, "COMMIT")) == ("INSERT 0 1", expected_outcome)


def test_view_is_checked_after_its_owner_has_lost_its_privileges(gateway_pair, owner, analyst):
    role = gateway_pair.name
    owner.execute(f"GRANT INSERT ON t TO {role}")
    analyst.execute("CREATE VIEW v AS TABLE t")
    writer = gateway_pair.open_role_session(1)
    owner.execute(f"BEGIN; REVOKE INSERT ON t FROM {role}; SET LOCAL ROLE {role}; {SWITCH}")
    writer.execute("INSERT INTO v VALUES (1, 1)")
    assert try_statement(owner, "COMMIT") == "40001"


@pytest.mark.parametrize(
    ("name", "switch"),
    [
        ("t", "ALTER TABLE t RENAME TO retired; CREATE TABLE t (LIKE other INCLUDING ALL)"),
        ("t", "ALTER TABLE t RENAME value TO retired; ALTER TABLE t ADD value int"),
        ("v", SWITCH),
    ],
)
@pytest.mark.parametrize("request_format", ["{}", "DO $$BEGIN {}; END$$"])
def test_write_that_a_rotation_has_not_read_reaches_the_new_table(
    gateway_pair, owner, name, switch, request_format
):
    owner.execute("""
        CREATE VIEW v AS TABLE t; CREATE TABLE totals (id int PRIMARY KEY);
        CREATE TABLE segments (row_count int); SET test.lock_id = '1'
    """)
    observer, writer = gateway_pair.open_session(0), gateway_pair.open_session(1)
    observer.execute("SELECT pg_advisory_lock(1)")
    is_blocked = f"SELECT FROM unnest(pg_blocking_pids({owner.info.backend_pid}))"
    statements = f"""{switch}; INSERT INTO segments SELECT count(*) FROM totals;
        INSERT INTO segments SELECT 0 WHERE NOT {LOCK_WAIT}"""
    rotation = gateway_pair.start_statement(owner, request_format.format(statements))
    wait_until(lambda: observer.execute(is_blocked).fetchall())
    write = gateway_pair.start_statement(
        writer, f"INSERT INTO {name} (id, value) VALUES (1, 1); INSERT INTO totals VALUES (1)"
    )
    observer.execute("SELECT pg_advisory_unlock(1)")
    rotation_outcome, write_outcome = rotation.result(), write.result()
    assert rotation_outcome in ["DO", "ALTER TABLE", "CREATE VIEW", "40001"]
    assert write_outcome in ["INSERT 0 1", "40001"]
    [(retired_count,)] = owner.execute(
        f"SELECT count(*) - (SELECT count(value) FROM {name}) FROM totals"
    )
    expected_rows = [] if rotation_outcome == "40001" else [(retired_count,)]
    assert try_statement(owner, "TABLE segments") == expected_rows


RECREATION = "CREATE VIEW v AS SELECT id, value FROM other"


@pytest.mark.parametrize("has_write", [False, True])
@pytest.mark.parametrize(
    "statements",
    [
        f"DROP FUNCTION is_shown CASCADE; {RECREATION}",
        f"DROP OWNED BY {{role}}; {RECREATION}",
        "CREATE OR REPLACE VIEW v AS SELECT id, spare AS value, value AS spare FROM t",
        "CREATE OR REPLACE VIEW base AS SELECT id, spare AS value, value AS spare FROM t",
        "ALTER VIEW v RENAME value TO old; ALTER VIEW v RENAME spare TO value",
    ],
)
def test_indirect_switch_of_a_view_fails_after_a_write(gateway_pair, owner, statements, has_write):
    role = gateway_pair.name
    owner.execute(f"""
        ALTER TABLE t ADD spare int; CREATE VIEW base AS TABLE t; GRANT ALL ON base TO {role};
        CREATE FUNCTION is_shown() RETURNS bool RETURN true;
        CREATE VIEW v AS SELECT * FROM base WHERE is_shown(); ALTER VIEW v OWNER TO {role}
    """)
    owner.execute(f"BEGIN; {statements.format(role=role)}")
    # The write through the view returns once the idle transaction has lost its lock.
    gateway_pair.open_session(1).execute(f"INSERT INTO {'v' if has_write else 't'} VALUES (1, 1)")
    assert try_statement(owner, "COMMIT") == ("40001" if has_write else "COMMIT")


@pytest.mark.parametrize("gateway_index", [0, 1])
@pytest.mark.parametrize(
    ("backfill", "expected_value"),
    [
        ("ALTER TABLE t ADD new bigint; UPDATE t SET new = value", 7),
        (
            "UPDATE t SET spare = value + (SELECT 0 FROM t); ALTER TABLE t RENAME spare TO new",
            7,
        ),
        ("ALTER TABLE t ADD new bigint; TABLE t", None),
    ],
)
def test_backfill_covers_a_write_after_the_drop_of_a_view(
    gateway_pair, owner, backfill, expected_value, gateway_index
):
    owner.execute("ALTER TABLE t ADD spare int; CREATE VIEW v AS TABLE t")
    owner.execute("BEGIN; DROP VIEW v; ALTER TABLE other ADD note text")
    gateway_pair.open_session(gateway_index).execute("INSERT INTO t VALUES (1, 7)")
    owner.execute(f"""
        {backfill}; ALTER TABLE t RENAME value TO old;
        ALTER TABLE t RENAME new TO value; CREATE VIEW v AS TABLE t
    """)
    assert try_statement(owner, "COMMIT") == "COMMIT"
    assert try_statement(owner, "SELECT id, value, old FROM v") == [(1, expected_value, 7)]


ROTATION = "ALTER TABLE t RENAME TO retired; CREATE TABLE t (LIKE other INCLUDING ALL)"


@pytest.mark.parametrize(
    "statements",
    [
        f"TABLE other; {PAUSE}; {ROTATION}; TABLE other",
        f"DROP VIEW v; TABLE other; {PAUSE}; CREATE VIEW v AS TABLE other",
    ],
)
def test_request_that_reads_after_a_switch_commits_beside_a_writer(gateway_pair, owner, statements):
    owner.execute("CREATE VIEW v AS TABLE t")
    owner.execute("SET default_transaction_isolation = 'repeatable read'")
    writer = gateway_pair.open_session(1)
    insert = "INSERT INTO t VALUES ({}, 0)"
    with run_writer(gateway_pair, lambda row_id: try_statement(writer, insert.format(row_id))):
        outcomes = (try_statement(owner, statements) for _ in range(MAX_ATTEMPT_COUNT))
        assert next((outcome for outcome in outcomes if outcome != "40001"), "40001") in [
            [],
            "DROP VIEW",
        ]


@pytest.mark.parametrize("change", ["CREATE OR REPLACE VIEW v AS TABLE t", "DROP VIEW v CASCADE"])
def test_later_ddl_does_not_scan_all_dependent_views(owner, change):
    view_count = 300
    owner.execute("CREATE VIEW v AS TABLE t")
    owner.execute(";".join(f"CREATE VIEW v{index} AS TABLE v" for index in range(view_count)))
    query = "SELECT pg_stat_get_xact_numscans('pg_namespace_oid_index'::regclass)"
    owner.execute(f"BEGIN; {change}")
    [(first_count,)] = owner.execute(query)
    owner.execute("CREATE VIEW unrelated AS SELECT")
    [(last_count,)] = owner.execute(query)
    owner.execute("ROLLBACK")
    assert 0 < first_count <= last_count < first_count + view_count
