"""A damaged temporary file of buffered writes fails its transaction."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster_control import wait_until
from sql.statements import try_statement


def flip_spilled_bit(backend_pid, file_prefix="nyala_spill_"):
    descriptors = Path(f"/proc/{backend_pid}/fd").iterdir()
    (path,) = [path for path in descriptors if file_prefix in path.readlink().name]
    with path.open("r+b") as spill_file:
        spill_file.seek(spill_file.read().index(b"x" * 100, 1 << 20) + 50)
        spill_file.write(b"y")


def test_a_commit_stores_no_damaged_value(session):
    session.execute("CREATE TABLE documents (id int PRIMARY KEY, payload text)")
    session.execute("BEGIN")
    session.execute(
        "INSERT INTO documents SELECT id, repeat('x', 1000) FROM generate_series(1, 90000) AS id"
    )
    flip_spilled_bit(session.info.backend_pid)
    assert try_statement(session, "COMMIT") == "XX001"
    assert try_statement(session, "SELECT count(*) FROM documents") == [(0,)]


def test_a_rewrite_stores_no_damaged_value(cluster, session):
    backend_pid = session.info.backend_pid
    session.execute(f"""
        CREATE TABLE documents (id int PRIMARY KEY, revision int, payload text);
        INSERT INTO documents SELECT id, 1, repeat('x', 1000) FROM generate_series(1, 8000) AS id;
        CREATE FUNCTION wait_for_lock(int) RETURNS int LANGUAGE sql
            AS 'SELECT pg_advisory_xact_lock({backend_pid}); SELECT $1';
        SET maintenance_work_mem = '1MB'
    """)
    rewrite = "ALTER TABLE documents ALTER revision TYPE bigint USING wait_for_lock(revision)"
    query = f"SELECT wait_event FROM pg_stat_activity WHERE pid = {backend_pid}"
    with ThreadPoolExecutor() as executor, cluster.open_connection() as other:
        other.execute(f"SELECT pg_advisory_lock({backend_pid})")
        outcome = executor.submit(try_statement, session, rewrite)
        wait_until(lambda: try_statement(other, query) == [("advisory",)])
        flip_spilled_bit(backend_pid, "pgsql_tmp")
    assert outcome.result() == "XX001"
    assert try_statement(session, "SELECT DISTINCT payload FROM documents") == [("x" * 1000,)]
