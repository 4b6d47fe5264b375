"""Writes of long or many strings keep a tablet server within its memory limit."""

import pytest

LIMIT_MIB = 256


@pytest.fixture
def small_cluster(create_cluster):
    return create_cluster(
        "--tserver-flag=--threads=4", tservers=1, masters=1, memory_limit=f"{LIMIT_MIB}MiB"
    )


def assert_within_limit(cluster):
    assert cluster.read_peak_resident_bytes() >> 20 <= LIMIT_MIB


def restart_server(cluster):
    cluster.kill_nodes("tserver-0")
    cluster.start_nodes("tserver-0")


@pytest.mark.parametrize("is_alternating", [False, True])
def test_transaction_appends_to_one_row(small_cluster, is_alternating):
    session = small_cluster.open_connection()
    session.execute("CREATE TABLE jobs (id int PRIMARY KEY, log text, line_count int)")
    session.execute("INSERT INTO jobs VALUES (1, '', 0)")
    lines = [f"{index:100}" for index in range(5000)]
    with session.transaction():
        for line in lines:
            session.execute("UPDATE jobs SET log = log || %s WHERE id = 1", [line])
            if is_alternating:
                session.execute("UPDATE jobs SET line_count = line_count + 1 WHERE id = 1")
    expected = [("".join(lines), len(lines) if is_alternating else 0)]
    assert session.execute("SELECT log, line_count FROM jobs").fetchall() == expected
    assert_within_limit(small_cluster)
    restart_server(small_cluster)
    assert session.execute("SELECT log, line_count FROM jobs").fetchall() == expected
    assert_within_limit(small_cluster)


def test_text_columns_of_many_tables(small_cluster):
    session = small_cluster.open_connection()
    queries = []
    for table_index in range(20):
        # Tables with equal schemas share their dictionaries, so the column names differ.
        columns = [f"text_{table_index}_{index}" for index in range(20)]
        definitions = ", ".join(f"{column} text" for column in columns)
        session.execute(f"CREATE TABLE table_{table_index} (id int PRIMARY KEY, {definitions})")
        session.execute(
            f"INSERT INTO table_{table_index} SELECT g, {', '.join(['hash'] * len(columns))} "
            "FROM generate_series(1, 9000) g, md5(g::text) hash"
        )
        counts = ", ".join(f"count(DISTINCT {column})" for column in columns)
        queries.append(f"SELECT {counts} FROM table_{table_index}")
    assert_within_limit(small_cluster)
    restart_server(small_cluster)
    for query in queries:
        assert set(session.execute(query).fetchone()) == {9000}
    assert_within_limit(small_cluster)


def test_added_column_with_long_default(small_cluster):
    session = small_cluster.open_connection()
    session.execute("CREATE TABLE users (id int PRIMARY KEY, age int) WITH (tablets = 1)")
    session.execute("INSERT INTO users SELECT generate_series(1, 3700)")
    session.execute("ALTER TABLE users ADD COLUMN avatar text DEFAULT repeat('x', 200000)")
    assert session.execute("SELECT avatar FROM users WHERE id = 1").fetchone() == ("x" * 200_000,)
    query = "SELECT length(avatar), count(*) FROM users WHERE id > 3690 GROUP BY 1 ORDER BY 1"
    session.execute("INSERT INTO users VALUES (3701, 1, 'a')")
    session.execute("UPDATE users SET avatar = 'bb' WHERE id = 3700")
    for stop_nodes in (small_cluster.kill_nodes, small_cluster.stop_nodes):
        assert_within_limit(small_cluster)
        stop_nodes("tserver-0")
        small_cluster.start_nodes("tserver-0")
        assert session.execute(query).fetchall() == [(1, 1), (2, 1), (200_000, 9)]
    assert_within_limit(small_cluster)


def test_largest_row_is_readable(small_cluster, tmp_path):
    value_bytes = 16 << 20
    session = small_cluster.open_connection()
    session.execute("CREATE TABLE scans (id int PRIMARY KEY, front text, back text)")
    session.execute(f"INSERT INTO scans VALUES (1, repeat('a', {value_bytes}))")
    session.execute(f"UPDATE scans SET back = repeat('b', {value_bytes})")
    ((_, front, back),) = session.execute("SELECT * FROM scans").fetchall()
    assert (front.count("a"), back.count("b")) == (value_bytes, value_bytes)
    assert small_cluster.run_command("backup", tmp_path / "backup").returncode == 0
