"""ADD COLUMN with a long default keeps stored rows within the limit of 32 MiB."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import nyala
import psycopg
import pytest

VALUE_BYTES = 16_700_000
SPARE_BYTES = (32 << 20) - 2 * VALUE_BYTES


def test_added_default_keeps_rows_within_limit(create_cluster):
    cluster = create_cluster(masters=1, tservers=1, memory_limit="2GiB")
    session = cluster.open_connection()
    session.execute(
        'CREATE TABLE documents (id int PRIMARY KEY, "A" text, b bytea, note jsonb, tag varchar) '
        "WITH (tablets = 1)"
    )
    session.execute(
        f"INSERT INTO documents VALUES (1, repeat('a', {VALUE_BYTES}), "
        f"repeat('b', {VALUE_BYTES})::bytea, '[1]', repeat('t', 16384)), (2, NULL, '', NULL, '')"
    )
    session.execute("CREATE ROLE editor")
    session.execute("ALTER TABLE documents OWNER TO editor")
    session.execute("ALTER TABLE documents ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY")
    session.execute("SET ROLE editor")
    for sizes in [[SPARE_BYTES + 1], [SPARE_BYTES - 20_000, 20_001]]:
        additions = [f"ADD c{size} text DEFAULT repeat('c', {size})" for size in sizes]
        with pytest.raises(psycopg.errors.ProgramLimitExceeded, match="past the limit of 32 MiB"):
            session.execute(f"ALTER TABLE documents {', '.join(additions)}")
    session.execute(f"ALTER TABLE documents ADD c text DEFAULT repeat('c', {SPARE_BYTES})")
    session.execute("ALTER TABLE documents ADD d text DEFAULT repeat('d', 16384)")
    with pytest.raises(psycopg.errors.ProgramLimitExceeded):
        session.execute("ALTER TABLE documents ADD e text DEFAULT repeat('e', 16385)")
    assert session.execute("SELECT current_user").fetchone() == ("editor",)
    session.execute("RESET ROLE")
    session.execute("ALTER TABLE documents DISABLE ROW LEVEL SECURITY")

    path = cluster.scratch_directory / "documents.parquet"
    cluster.run_command("export", "documents", path)
    session.execute("TRUNCATE documents")
    cluster.run_command("import", "documents", path)
    backup_directory = cluster.scratch_directory / "backup"
    cluster.run_command("backup", backup_directory)
    session.execute("DROP TABLE documents")
    cluster.run_command("restore", backup_directory, "documents")
    query = 'SELECT length("A") + length(b) + length(c) FROM documents ORDER BY id'
    assert session.execute(query).fetchall() == [(32 << 20,), (None,)]


def test_check_of_added_default_ignores_concurrent_writes(create_cluster):
    cluster = create_cluster(masters=1, tservers=1, gateways=2, memory_limit="1GiB")
    session = cluster.open_connection()
    session.execute("CREATE TABLE notes (id int PRIMARY KEY, a text, b text)")
    with session.transaction():
        session.execute("ALTER TABLE notes ADD c text DEFAULT repeat('c', 20000)")
        cluster.open_connection("gateway-1").execute("INSERT INTO notes VALUES (1)")
    assert session.execute("SELECT length(c) FROM notes").fetchall() == [(20_000,)]


def test_check_of_added_default_needs_no_privilege_of_the_owner(create_cluster):
    session = create_cluster(masters=1, tservers=1).open_connection()
    session.execute("""
        CREATE ROLE clerk; CREATE SCHEMA hidden;
        CREATE TABLE hidden.notes (id int PRIMARY KEY, first text, second text);
        ALTER TABLE hidden.notes OWNER TO clerk; REVOKE ALL ON hidden.notes FROM clerk""")
    session.execute("INSERT INTO hidden.notes VALUES (1)")
    session.execute("ALTER TABLE hidden.notes ADD third text DEFAULT repeat('x', 20000)")
    assert session.execute("SELECT length(third) FROM hidden.notes").fetchall() == [(20000,)]


def test_check_of_added_default_runs_no_function_as_superuser(create_cluster):
    session = create_cluster(masters=1, tservers=1).open_connection()
    user_names = set()
    session.add_notice_handler(lambda notice: user_names.add(notice.message_primary))
    session.execute("CREATE ROLE analyst")
    session.execute("GRANT CREATE ON SCHEMA public TO analyst")
    session.execute("SET ROLE analyst")
    session.execute(
        "CREATE FUNCTION get_min_id() RETURNS int IMMUTABLE LANGUAGE plpgsql "
        "AS $$ BEGIN RAISE NOTICE '%', current_user; RETURN 0; END $$"
    )
    session.execute(
        "CREATE TABLE notes (id int PRIMARY KEY CHECK (id > get_min_id()), a text, b text)"
    )
    session.execute("SET constraint_exclusion = on")
    session.execute("ALTER TABLE notes ADD c text DEFAULT repeat('c', 20000)")
    session.execute("RESET ROLE")
    session.execute("ALTER TABLE notes ADD d text DEFAULT repeat('d', 20000)")
    assert user_names <= {"analyst"}


ADDITION = f"ALTER TABLE notes ADD c text DEFAULT repeat('c', {SPARE_BYTES + 1})"


def create_notes(session):
    """Row 1 has no room for ADDITION once `b` is as long as `a`."""
    session.execute("DROP TABLE IF EXISTS notes")
    session.execute("CREATE TABLE notes (id int PRIMARY KEY, a text, b text) WITH (tablets = 2)")
    session.execute(f"INSERT INTO notes VALUES (1, repeat('a', {VALUE_BYTES}), '')")


def test_added_default_conflicts_with_a_row_that_grows_after_its_check(create_cluster):
    cluster = create_cluster(masters=1, tservers=1, gateways=2, memory_limit="2GiB")
    session, writer = cluster.open_connection("gateway-0"), cluster.open_connection("gateway-1")

    def insert_row():
        values = ["x" * VALUE_BYTES]
        table = nyala.connect(cluster.directory).open_table("notes")
        table.insert({"id": [2], "a": values, "b": values})

    def copy_value():
        writer.execute("INSERT INTO notes VALUES (1) ON CONFLICT (id) DO UPDATE SET b = notes.a")

    def insert_row_and_restart():
        insert_row()
        cluster.restart_nodes("tserver-0")

    for grow_row in (insert_row, copy_value, insert_row_and_restart):
        create_notes(session)
        session.execute(f"BEGIN; {ADDITION}")
        grow_row()
        with pytest.raises(psycopg.errors.SerializationFailure, match="may have grown"):
            session.execute("COMMIT")
        with pytest.raises(psycopg.errors.ProgramLimitExceeded):
            session.execute(ADDITION)

    create_notes(session)
    session.execute(f"BEGIN; CREATE ROLE clerk; SAVEPOINT first; {ADDITION}; ROLLBACK TO first")
    insert_row()
    session.execute("COMMIT")


def test_added_default_races_with_writers(create_cluster):
    cluster = create_cluster(masters=1, tservers=1, memory_limit="2GiB")
    session = cluster.open_connection()

    def insert_short_rows(stop_event):
        table = nyala.connect(cluster.directory).open_table("notes")
        row_count = 0
        while not stop_event.is_set():
            row_count += 1
            table.insert({"id": [-row_count], "a": ["short"]})
        return row_count

    def grow_row(table, delay_seconds):
        time.sleep(delay_seconds)
        table.update({"id": [1], "b": ["b" * VALUE_BYTES]})

    for commit_delay_ms in (0, 10, 20, 40, 80, 160, 320, 640):
        create_notes(session)
        table = nyala.connect(cluster.directory).open_table("notes")
        stop_event = threading.Event()
        with ThreadPoolExecutor(3) as pool:
            short_rows = pool.submit(insert_short_rows, stop_event)
            try:
                session.execute(f"BEGIN; {ADDITION}")
                growth = pool.submit(grow_row, table, 0.01)
                time.sleep(commit_delay_ms / 1000)
                commit_error = pool.submit(session.execute, "COMMIT").exception()
                growth.exception()
            finally:
                stop_event.set()
        if commit_error is not None:
            assert isinstance(commit_error, psycopg.errors.SerializationFailure)
        expected = (short_rows.result() + 1, VALUE_BYTES if commit_error else 0)
        assert session.execute("SELECT count(*), max(length(b)) FROM notes").fetchone() == expected


def test_added_default_ignores_writes_that_leave_room_for_it(create_cluster):
    cluster = create_cluster(masters=1, tservers=1, gateways=2, memory_limit="1GiB")
    session, writer = cluster.open_connection("gateway-0"), cluster.open_connection("gateway-1")
    session.execute(
        "CREATE TABLE notes (id int PRIMARY KEY, a text, b text DEFAULT repeat('b', 20000))"
    )
    with session.transaction():
        session.execute(ADDITION)
        writer.execute("INSERT INTO notes VALUES (1, repeat('a', 1000000)), (2, 'a')")
        writer.execute(
            "INSERT INTO notes VALUES (2) ON CONFLICT (id) DO UPDATE SET a = notes.a || 'a'"
        )
    assert session.execute("SELECT sum(length(a)), count(c) FROM notes").fetchone() == (1000002, 2)
