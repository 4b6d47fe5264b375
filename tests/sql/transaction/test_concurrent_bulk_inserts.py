"""Transactions whose rows together exceed what the tablets may hold all commit."""

from concurrent.futures import ThreadPoolExecutor

import pytest


@pytest.mark.parametrize(
    ("tablet_count", "session_count", "row_count"), [(6, 40, 7000), (64, 16, 20_000)]
)
def test_concurrent_bulk_inserts_commit(create_cluster, tablet_count, session_count, row_count):
    cluster = create_cluster("--tserver-flag=--threads=4", masters=1, memory_limit="256MiB")
    sessions = [cluster.open_connection() for _ in range(session_count)]
    sessions[0].execute(
        f"CREATE TABLE notes (id bigint PRIMARY KEY, body text) WITH (tablets = {tablet_count})"
    )

    def insert_rows(session_index):
        sessions[session_index].execute("SET nyala.commit_timeout = '90s'")
        return (
            sessions[session_index]
            .execute(
                f"INSERT INTO notes SELECT {session_index * row_count} + g,"
                f" repeat(md5(g::text), 20) "
                f"FROM generate_series(1, {row_count}) g"
            )
            .rowcount
        )

    with ThreadPoolExecutor(session_count) as pool:
        assert set(pool.map(insert_rows, range(session_count))) == {row_count}
    total_count = session_count * row_count
    assert sessions[0].execute("SELECT count(*) FROM notes").fetchone() == (total_count,)
