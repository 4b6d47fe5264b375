"""A damaged temporary file of buffered writes fails its transaction."""

from pathlib import Path

from sql.statements import try_statement


def flip_spilled_bit(backend_pid):
    descriptors = Path(f"/proc/{backend_pid}/fd").iterdir()
    (path,) = [path for path in descriptors if "nyala_spill_" in path.readlink().name]
    with path.open("r+b") as spill_file:
        spill_file.seek(spill_file.read().index(b"x" * 100) + 50)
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
