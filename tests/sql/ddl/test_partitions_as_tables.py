"""A partition is a view in the catalog, but statements and tools must treat it as a table."""

import subprocess
from concurrent.futures import ThreadPoolExecutor
from threading import Event, Semaphore

import pytest
from cluster_control import wait_until
from sql.client_programs import run_program
from sql.statements import execute_statements, try_statement
from sql.write_comparison import fetch_value

EVENTS_SQL = """
    CREATE TABLE events (id int, day int, note text DEFAULT 'none' CHECK (note <> ''),
        size serial, PRIMARY KEY (id, day)) PARTITION BY RANGE (day);
    CREATE TABLE early PARTITION OF events FOR VALUES FROM (MINVALUE) TO (10);
    CREATE TABLE late PARTITION OF events FOR VALUES FROM (10) TO (20);
    INSERT INTO events VALUES (1, 9), (1, 10), (2, 10)
"""
READERS_SQL = """
    CREATE FUNCTION read_late() RETURNS SETOF late STABLE LANGUAGE sql AS 'TABLE late';
    CREATE FUNCTION read_nested(n int = 0) RETURNS TABLE (id int) STABLE
        BEGIN ATOMIC SELECT id FROM read_late() WHERE id > n; END;
    CREATE VIEW invoker_view WITH (security_invoker) AS TABLE late
"""
READS = [
    "SELECT id FROM late",
    "SELECT (r).id FROM (SELECT r FROM read_late() r OFFSET 0)",
    "SELECT id FROM read_nested()",
    "SELECT id FROM invoker_view",
    "WITH copied AS MATERIALIZED (TABLE late) SELECT id FROM copied",
    "SELECT n FROM generate_series(1, 2) n WHERE EXISTS (SELECT FROM late WHERE id = n)",
    "SELECT id FROM late UNION SELECT id FROM late",
]
WRITES = [
    "INSERT INTO late VALUES (3, 10, 'new', 1)",
    "INSERT INTO late VALUES (3, 10, 'new', 1) ON CONFLICT (id, day) DO UPDATE SET size = 2",
    "UPDATE invoker_view SET size = 3 WHERE id = 3",
    "MERGE INTO late USING (SELECT 3 AS key) ON id = key WHEN MATCHED THEN UPDATE SET size = 4",
    "WITH deleted AS (DELETE FROM late WHERE id = 3 RETURNING size) TABLE deleted",
]
WRITE_RESULTS = ["INSERT 0 1", "INSERT 0 1", "UPDATE 1", "MERGE 1", [(4,)]]


def check_reads(session, expected):
    for query in READS:
        assert try_statement(session, f"{query} ORDER BY 1") == expected, query


def check_full_access(session):
    check_reads(session, [(1,), (2,)])
    assert [try_statement(session, write) for write in WRITES] == WRITE_RESULTS
    with session.cursor().copy("COPY late FROM STDIN WHERE late.id = 3") as copy:
        copy.write("3\t10\tnew\t1\n4\t10\tnew\t1\n")
    assert try_statement(session, "DELETE FROM late WHERE id > 2") == "DELETE 1"


@pytest.mark.parametrize("owned_tables", [[], ["late"], ["events"], ["events", "late"]])
@pytest.mark.parametrize("row_security", ["DISABLE", "ENABLE", "ENABLE ROW LEVEL SECURITY, FORCE"])
def test_access_does_not_depend_on_the_owners(gateway_pair, owned_tables, row_security):
    role = gateway_pair.name
    owner_changes = [f"ALTER TABLE {name} OWNER TO {role}_owner;" for name in owned_tables]
    gateway_pair.owner.execute(f"""
        {EVENTS_SQL}; {READERS_SQL}; CREATE ROLE {role}_owner; {"".join(owner_changes)}
        GRANT ALL ON late, invoker_view TO {role};
        CREATE POLICY first_id ON events TO {role} USING (id = (SELECT 1));
        CREATE POLICY second_id ON events TO {role}_owner USING (id = 2);
        ALTER TABLE events {row_security} ROW LEVEL SECURITY
    """)
    check_full_access(gateway_pair.owner)
    session = gateway_pair.open_role_session(1)
    for statement in ("TABLE events", "TABLE early", "DELETE FROM events USING late"):
        assert try_statement(session, statement) in ("42501", "0A000"), statement
    if "FORCE" not in row_security:
        check_full_access(session)
        return
    check_reads(session, [(1,)])
    for write in [*WRITES, "COPY late FROM STDIN"]:
        assert try_statement(session, write) == "0A000", write


def test_prepared_statement_follows_the_role(session, schema_name):
    session.execute(f"""
        {EVENTS_SQL}; CREATE ROLE {schema_name}; GRANT USAGE ON SCHEMA {schema_name} TO PUBLIC;
        GRANT SELECT ON late TO PUBLIC; CREATE POLICY first_id ON events USING (id = 1);
        ALTER TABLE events ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
        PREPARE count_rows AS SELECT count(*) FROM late
    """)
    for role, expected in [("NONE", 2), (schema_name, 1), ("NONE", 2)]:
        session.execute(f"SET ROLE {role}")
        assert fetch_value(session, "EXECUTE count_rows") == expected


def test_estimates_reveal_no_value_of_another_partition(gateway_pair):
    execute_statements(
        gateway_pair.owner,
        f"{EVENTS_SQL}; GRANT SELECT ON late TO PUBLIC; CREATE INDEX ON events (lower(note))",
        "INSERT INTO events SELECT id, 9 + id % 2, CASE id % 2 WHEN 0 THEN 'secret'"
        " ELSE id::text END, 0 FROM generate_series(10, 20000) id",
        "ANALYZE events",
    )

    def list_estimates(session, column):
        query = f"EXPLAIN (FORMAT JSON) SELECT * FROM late WHERE {column} = "
        plans = [fetch_value(session, query + value) for value in ("'secret'", "'absent'")]
        return {plan[0]["Plan"]["Plan Rows"] for plan in plans}

    assert len(list_estimates(gateway_pair.owner, "note")) == 2
    for column in ("note", "lower(note)"):
        assert len(list_estimates(gateway_pair.open_role_session(0), column)) == 1


def test_defaults_and_definitions_match_postgresql(comparison, schema_name):
    comparison.connection.execute("CREATE DOMAIN plan_name AS text DEFAULT 'free'")
    comparison.reference_connection.execute("SET search_path = pg_temp")
    defaults = "note = DEFAULT, plan = DEFAULT, tier = DEFAULT, size = DEFAULT"
    for statement in (
        *EVENTS_SQL.split(";"),
        f"ALTER TABLE events ADD plan {schema_name}.plan_name DEFAULT 'paid',"
        f" ADD tier {schema_name}.plan_name",
        "ALTER TABLE events ALTER note SET DEFAULT 'changed'",
        "INSERT INTO late VALUES (3, 10)",
        "INSERT INTO late (id, day, plan) VALUES (4, 10, DEFAULT), (5, 10, 'trial')",
        f"UPDATE late SET {defaults} WHERE id = 1",
        f"INSERT INTO late VALUES (2, 10) ON CONFLICT (id, day) DO UPDATE SET {defaults}",
        f"MERGE INTO late USING (SELECT) ON id = 5 WHEN MATCHED THEN UPDATE SET {defaults}",
        "MERGE INTO late USING (SELECT) ON id = 6 WHEN NOT MATCHED THEN INSERT VALUES (6, 10)",
        "CREATE VIEW late_keys AS SELECT id, day FROM late",
        "INSERT INTO late_keys VALUES (7, 10)",
        "INSERT INTO late DEFAULT VALUES",
        'CREATE TABLE archive (extra int, LIKE "late"/* all */INCLUDING ALL)',
        *["INSERT INTO archive (id, day) VALUES (1, 99) RETURNING *"] * 2,
        "INSERT INTO archive (id, day, note) VALUES (2, 99, '')",
        "CREATE TEMPORARY TABLE staging (LIKE late)",
        "INSERT INTO staging (id) VALUES (1)",
        "ALTER TABLE events ALTER size DROP DEFAULT",
        "DROP SEQUENCE events_size_seq CASCADE",
        "ALTER TABLE events ALTER size ADD GENERATED ALWAYS AS IDENTITY",
        "UPDATE late SET size = DEFAULT WHERE id = 7",
        "INSERT INTO late (id, day, size) VALUES (8, 10, DEFAULT), (9, 10, DEFAULT)",
        "INSERT INTO late (id, day, size) VALUES (10, 10, 1)",
        "COMMENT ON TABLE late IS 'it''s late'",
        "SELECT obj_description('late'::regclass)",
        "SELECT inhrelid::regclass::text FROM pg_inherits WHERE inhparent = 'events'::regclass",
        "DROP TABLE early",
        "SELECT inhrelid::regclass::text FROM pg_inherits WHERE inhparent = 'events'::regclass",
    ):
        comparison.compare_statement(statement, prepare=False)
        comparison.compare_statement("SELECT to_json(t) FROM events t", prepare=False)


def test_only_and_own_definitions_are_rejected(session):
    session.execute(EVENTS_SQL)
    session.execute("""CREATE FUNCTION read_only() RETURNS SETOF events STABLE
        BEGIN ATOMIC TABLE ONLY events; END""")
    for statement in (
        "TABLE ONLY events",
        "SELECT (SELECT count(*) FROM ONLY events)",
        "SELECT * FROM read_only()",
        "DELETE FROM late USING ONLY events",
        "ALTER TABLE ONLY events DROP note",
        "ALTER TABLE ONLY events ADD weight int",
        "ALTER TABLE ONLY events RENAME note TO remark",
        "ALTER TABLE ONLY events ALTER note SET DEFAULT 'other'",
        "ALTER TABLE ONLY events DROP CONSTRAINT events_note_check",
        "CREATE INDEX ON late (note)",
        "CREATE POLICY no_rows ON late USING (false)",
    ):
        assert try_statement(session, statement) == "0A000", statement


def test_joins_of_a_partition_outlive_a_dropped_column(session):
    session.execute(f"{EVENTS_SQL}; CREATE TABLE devices AS SELECT 2 AS id, 'truck' AS name")
    queries = [
        "SELECT day, name FROM late JOIN devices ON devices.id = late.id",
        "SELECT day, name FROM devices JOIN late USING (id)",
        "SELECT j.b, (SELECT j.e) FROM (late JOIN devices USING (id)) j (a, b, c, d, e)",
        "SELECT a.day, name FROM late a FULL JOIN late b USING (id) JOIN devices USING (id)",
    ]
    for index, query in enumerate(queries):
        session.execute(f"""CREATE VIEW view_{index} AS {query};
            CREATE MATERIALIZED VIEW copy_{index} AS {query};
            CREATE FUNCTION read_{index}() RETURNS TABLE (day int, name text)
                BEGIN ATOMIC {query}; END""")
    for command in ("DROP note", "ADD weight int", "ALTER size TYPE bigint", "DROP size"):
        session.execute(f"ALTER TABLE events {command}")
        for index in range(len(queries)):
            session.execute(f"REFRESH MATERIALIZED VIEW copy_{index}")
            for query in (
                f"TABLE view_{index}",
                f"TABLE copy_{index}",
                f"SELECT * FROM read_{index}()",
                fetch_value(session, f"SELECT pg_get_viewdef('view_{index}')"),
            ):
                assert try_statement(session, query) == [(10, "truck")], (command, query)


def test_drop_with_other_tables_and_like_are_replayed(gateway_pair):
    execute_statements(
        gateway_pair.owner,
        EVENTS_SQL,
        f"DROP TABLE late, events; {EVENTS_SQL}",
        f"SELECT 'é'; CREATE TABLE archive (LIKE {gateway_pair.name} . late INCLUDING ALL)",
    )
    session = gateway_pair.open_session(1)
    assert fetch_value(session, "SELECT count(*) FROM late") == 2
    assert fetch_value(session, "INSERT INTO archive VALUES (1, 1) RETURNING note") == "none"


@pytest.mark.parametrize("command", ["RENAME TO retired", "OWNER TO {0}", "SET SCHEMA public"])
def test_altered_partition_excludes_writers(gateway_pair, command):
    owner = gateway_pair.owner
    execute_statements(owner, EVENTS_SQL, "BEGIN")
    owner.execute(f"ALTER TABLE late {command.format(gateway_pair.name)}")
    writer = gateway_pair.open_session(0)
    writer.execute("SET lock_timeout = '10ms'")
    assert try_statement(writer, "INSERT INTO events VALUES (3, 10)") == "55P03"


def test_altered_partition_conflicts_with_writer_of_other_gateway(gateway_pair):
    owner = gateway_pair.owner
    execute_statements(owner, EVENTS_SQL, "BEGIN; ALTER TABLE late RENAME TO retired")
    owner.execute("TABLE retired")
    gateway_pair.open_session(1).execute("INSERT INTO events VALUES (3, 10, 'new', 1)")
    assert try_statement(owner, "DROP TABLE retired; COMMIT") == "40001"


def test_partition_without_its_range_covers_no_new_partition(session):
    execute_statements(session, EVENTS_SQL, "SELECT nyala.drop_range_partition('events', 10, 20)")
    statement = "CREATE TABLE later PARTITION OF events FOR VALUES FROM (15) TO (30)"
    assert try_statement(session, statement) == "42P17"
    execute_statements(session, "DROP TABLE late", statement)


@pytest.mark.parametrize("flags", [[], ["--data-only"], ["--inserts"]])
def test_dump_has_the_rows_of_a_partition_or_fails(cluster, session, schema_name, flags):
    session.execute(f"{EVENTS_SQL}; UPDATE late SET note = 'archived'")
    command = ["pg_dump", "-d", cluster.get_dsn(), "-t", f"{schema_name}.late"]
    result = subprocess.run([*command, *flags], capture_output=True, text=True, check=False)
    assert result.returncode != 0
    assert 'cannot dump the rows of partition "late"' in result.stderr
    assert run_program(*command, *flags, "-t", f"{schema_name}.events").count("archived") == 2
    assert "DEFAULT" not in run_program(*command, "--schema-only")


@pytest.mark.parametrize("flags", [[], ["--clean"]], ids=["dropped", "clean"])
def test_restore_of_a_partition_alone_fails(cluster, session, schema_name, tmp_path, flags):
    execute_statements(session, EVENTS_SQL)
    dsn, path = cluster.get_dsn(), tmp_path / "dump"
    run_program("pg_dump", "-Fc", "-f", path, "-n", schema_name, dsn)
    session.execute("DELETE FROM late" if flags else "DROP TABLE late")
    command = ["pg_restore", "-d", dsn, path]
    result = subprocess.run(
        [*command, "--table=late", *flags], capture_output=True, text=True, check=False
    )
    assert result.returncode != 0
    assert 'the rows of partition "late" only as data of table' in result.stderr
    run_program(*command, "--clean", "--if-exists", "--table=events", "--table=late")
    assert try_statement(session, "SELECT count(*) FROM late") == [(2,)]
    session.execute("DROP VIEW late")
    run_program(*command, "--table=late", "--schema-only")
    assert try_statement(session, "SELECT count(*) FROM late") == [(2,)]


@pytest.mark.parametrize(
    "statement",
    ["DROP TABLE late", "DROP TABLE early, late", "ALTER TABLE late RENAME TO retired"],
)
def test_change_of_a_partition_waits_for_a_user_of_its_table(gateway_pair, statement):
    gateway_pair.owner.execute(f"{EVENTS_SQL}; GRANT SELECT ON events, late TO {gateway_pair.name}")
    reader = gateway_pair.open_role_session(0)
    reader.execute("BEGIN; TABLE events")
    waiter_query = f"SELECT {reader.info.backend_pid} = ANY (pg_blocking_pids(%s))"
    with ThreadPoolExecutor() as executor:
        future = executor.submit(gateway_pair.owner.execute, statement)
        try:
            owner_pid = gateway_pair.owner.info.backend_pid
            wait_until(lambda: reader.execute(waiter_query, [owner_pid]).fetchone()[0])
            assert try_statement(reader, "SELECT count(*) FROM late") == [(2,)]
        finally:
            reader.execute("COMMIT")
        future.result()


@pytest.mark.parametrize("statement", ["ALTER TABLE events ADD extra int", "DROP TABLE late"])
def test_change_of_a_partition_ends_under_load(gateway_pair, statement):
    gateway_pair.owner.execute(f"{EVENTS_SQL}; GRANT SELECT ON events, late TO {gateway_pair.name}")
    queries = [f"SELECT pg_sleep(0.0{length}) FROM events LIMIT 1" for length in range(50, 99, 8)]
    queries.append("SELECT FROM late")
    sessions = [gateway_pair.open_role_session(0) for _ in queries]
    finished_queries, stop_event = Semaphore(0), Event()

    def repeat_query(session, query):
        while not stop_event.is_set():
            try_statement(session, query)
            finished_queries.release()

    with ThreadPoolExecutor(len(queries)) as executor:
        futures = [
            executor.submit(repeat_query, *pair) for pair in zip(sessions, queries, strict=True)
        ]
        try:
            for _ in range(50):
                assert finished_queries.acquire(timeout=120)
            gateway_pair.owner.execute("SET statement_timeout = '120s'")
            gateway_pair.owner.execute(statement)
        finally:
            stop_event.set()
    for future in futures:
        future.result()


def test_dropped_column_cascades_to_the_views_of_a_partition(gateway_pair):
    owner = gateway_pair.owner
    owner.execute("""
        CREATE TABLE t (day int PRIMARY KEY, note text, size int) PARTITION BY RANGE (day);
        CREATE TABLE part PARTITION OF t FOR VALUES FROM (0) TO (9);
        CREATE VIEW notes AS SELECT note, size FROM part;
        CREATE VIEW days AS SELECT day FROM part""")
    owner.execute("CREATE MATERIALIZED VIEW saved AS SELECT note FROM part")
    assert try_statement(owner, "ALTER TABLE t DROP note") == "2BP01"
    owner.execute("ALTER TABLE t DROP note CASCADE")
    owner.execute(
        f"INSERT INTO part VALUES (1, 5); GRANT SELECT ON part, days TO {gateway_pair.name}"
    )
    for session in owner, gateway_pair.open_role_session(1):
        results = [
            try_statement(session, f"TABLE {name}") for name in ("part", "days", "notes", "saved")
        ]
        assert results == [[(1, 5)], [(1,)], "42P01", "42P01"]
    owner.execute("CREATE TABLE saved (id int)")


def test_catalogs_show_the_defaults_of_the_table(cluster, session, schema_name):
    session.execute("""
        CREATE TABLE t (gap int, id serial, day int, note text DEFAULT 'a', plain int,
            number int GENERATED ALWAYS AS IDENTITY) PARTITION BY RANGE (day);
        ALTER TABLE t DROP gap""")
    session.execute("CREATE TABLE part PARTITION OF t FOR VALUES FROM (0) TO (9)")
    session.execute("ALTER TABLE t ALTER note SET DEFAULT 'changed'")
    query = """SELECT column_default FROM information_schema.columns
        WHERE table_schema = current_schema AND table_name = %s ORDER BY ordinal_position"""
    defaults = ["nextval('t_id_seq'::regclass)", None, "'changed'::text", None, None]
    for name in "t", "part":
        assert [text for (text,) in session.execute(query, [name])] == defaults
    query = """SELECT pg_get_expr(adbin, (SELECT adrelid), (SELECT true)) FROM pg_attrdef
        WHERE (adrelid, adnum) IN (('t'::regclass, 4), ('part'::regclass, 3))"""
    assert session.execute(query).fetchall() == [("'changed'::text",)] * 2
    description = run_program("psql", cluster.get_dsn(), "-c", rf"\d {schema_name}.part")
    assert "'changed'::text" in description
    assert "DEFAULT" not in description


def test_defaults_need_no_privilege_for_internal_functions(create_cluster):
    session = create_cluster(masters=1, tservers=1, memory_limit="256MiB").open_connection()
    session.execute(f"""{EVENTS_SQL}; CREATE ROLE reader; GRANT SELECT ON late TO reader;
        REVOKE EXECUTE ON ALL FUNCTIONS IN SCHEMA nyala FROM PUBLIC""")
    session.execute("SET ROLE reader")
    query = """SELECT column_default FROM information_schema.columns
        WHERE table_name = 'late' AND column_name = 'note'"""
    assert fetch_value(session, query) == "'none'::text"
    query = """SELECT min(pg_get_expr(adbin, adrelid)) FROM pg_attrdef
        WHERE adrelid = 'late'::regclass AND adnum = 3"""
    assert fetch_value(session, query) == "'none'::text"


def test_a_policy_reads_a_partition_of_its_own_table(gateway_pair):
    gateway_pair.owner.execute(f"""
        {EVENTS_SQL}; GRANT SELECT ON events, early, late TO {gateway_pair.name};
        CREATE POLICY known_id ON events USING (id IN (SELECT id FROM early));
        ALTER TABLE events ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY
    """)
    session = gateway_pair.open_role_session(1)
    assert try_statement(session, "SELECT id, day FROM events ORDER BY 2") == [(1, 9), (1, 10)]
    assert try_statement(session, "SELECT id FROM late") == [(1,)]
    query = "SELECT (SELECT max(id) FROM late) FROM events WHERE day = 9"
    assert try_statement(session, query) == [(1,)]
