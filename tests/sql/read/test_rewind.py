"""Keeping the rows of a repeated subquery or of a cursor changes no result."""

import pytest
from sql.statements import try_statement


def test_repeated_subquery_repeats_its_volatile_calls(session):
    for name, row_count in (("trucks", 1000), ("depots", 20)):
        session.execute(f"CREATE TABLE {name} (id int PRIMARY KEY)")
        session.execute(f"INSERT INTO {name} SELECT generate_series(1, {row_count})")
        session.execute(f"ANALYZE {name}")
    for subquery in [
        "SELECT id FROM trucks ORDER BY id OFFSET floor(random() * 1000) LIMIT 1",
        "SELECT count(*) id FROM trucks t JOIN depots d ON random() * t.id < d.id",
        "SELECT id FROM trucks t WHERE (SELECT random() + 0 * t.id) < 0.05 ORDER BY id LIMIT 1",
    ]:
        query = f"SELECT (SELECT pick.id + 0 * o.id FROM ({subquery}) pick) FROM depots o"
        assert len(set(session.execute(query))) > 1, subquery


@pytest.fixture
def limited_session(session):
    session.execute("CREATE TABLE t (id int PRIMARY KEY, payload text)")
    session.execute("INSERT INTO t SELECT generate_series(1, 10000), repeat('x', 1000)")
    session.execute("SET work_mem = '1MB'; SET temp_file_limit = '1MB'")
    return session


def test_forward_cursor_needs_no_temporary_file(limited_session):
    with limited_session.transaction():
        limited_session.execute("DECLARE c CURSOR FOR TABLE t; MOVE 5 c")
        assert try_statement(limited_session, "MOVE BACKWARD ALL c") == "MOVE 4"
        assert try_statement(limited_session, "MOVE ALL c") == "MOVE 10000"


@pytest.mark.parametrize("commit_row", [10, 9000])
def test_loop_over_a_cursor_can_commit(limited_session, commit_row):
    limited_session.execute("SET temp_file_limit = '32MB'")
    limited_session.execute(f"""DO $$
        DECLARE c CURSOR FOR TABLE t; row_count int = 0; total int = 0;
        BEGIN
            FOR r IN c LOOP
                row_count = row_count + 1;
                total = total + r.id;
                IF row_count = {commit_row} THEN COMMIT; END IF;
            END LOOP;
            ASSERT (row_count, total) = (10000, 50005000);
        END $$""")
