"""Updates that grow rows, or that replace much more than they store, keep the memory limit."""

import hashlib
import os

import pytest
from cluster_control import has_sanitizer
from faults.memory import assert_nodes_within

LIMIT_MIB = 256


@pytest.fixture
def small_cluster(create_cluster):
    return create_cluster(tservers=1, masters=1, memory_limit=f"{LIMIT_MIB}MiB")


def assert_result_survives_restart(cluster, session, query, expected):
    assert session.execute(query).fetchall() == expected
    assert_nodes_within(cluster, LIMIT_MIB)
    cluster.kill_nodes("tserver-0")
    cluster.start_nodes("tserver-0")
    assert session.execute(query).fetchall() == expected
    assert_nodes_within(cluster, LIMIT_MIB)


def open_session(cluster):
    session = cluster.open_connection()
    session.execute("SET nyala.commit_timeout = '240s'")
    return session


@pytest.mark.parametrize(
    ("thread_count", "tablet_count", "row_count", "is_one_statement"),
    [(4, 4, 1000, False), (8, 1, 500, False), (8, 1, 500, True), (8, 8, 500, True)],
)
def test_existing_rows_grow(
    create_cluster, thread_count, tablet_count, row_count, is_one_statement
):
    small_cluster = create_cluster(
        f"--tserver-flag=--threads={thread_count}",
        tservers=1,
        masters=1,
        memory_limit=f"{LIMIT_MIB}MiB",
    )
    session = open_session(small_cluster)
    session.execute(
        f"CREATE TABLE shipments (id int PRIMARY KEY, receipt text) WITH (tablets = {tablet_count})"
    )
    session.execute("INSERT INTO shipments SELECT generate_series(0, 5000)")
    upsert = (
        "INSERT INTO shipments SELECT g, repeat(md5(g::text), 32000) "
        "FROM generate_series(%s::int, %s::int) g "
        "ON CONFLICT (id) DO UPDATE SET receipt = excluded.receipt"
    )
    step = row_count if is_one_statement else 1
    for first_id in range(0, row_count, step):
        session.execute(upsert, [first_id, first_id + step - 1])
    assert_result_survives_restart(
        small_cluster,
        session,
        "SELECT id, length(receipt), right(receipt, 32) FROM shipments "
        "WHERE receipt IS NOT NULL ORDER BY id",
        [
            (row_id, 1_024_000, hashlib.md5(str(row_id).encode()).hexdigest())
            for row_id in range(row_count)
        ],
    )


@pytest.mark.parametrize(
    ("value", "expected_size"), [("NULL", None), ("repeat(md5(id::text), 6250)", 200_000)]
)
def test_long_default_is_overwritten(small_cluster, value, expected_size):
    session = open_session(small_cluster)
    session.execute("CREATE TABLE users (id int PRIMARY KEY) WITH (tablets = 1)")
    session.execute("INSERT INTO users SELECT generate_series(1, 4000)")
    session.execute("ALTER TABLE users ADD avatar text DEFAULT repeat('d', 200000)")
    reader = small_cluster.open_connection()
    reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    reader.execute("SELECT count(*) FROM users")
    session.execute(f"UPDATE users SET avatar = {value}")
    assert reader.execute("SELECT avatar FROM users WHERE id = 7").fetchall() == [("d" * 200_000,)]
    reader.execute("COMMIT")
    assert_result_survives_restart(
        small_cluster,
        session,
        "SELECT length(avatar), count(*) FROM users GROUP BY 1",
        [(expected_size, 4000)],
    )


@pytest.mark.parametrize("atomic_commit", ["on", "off"])
@pytest.mark.parametrize(("row_count", "step"), [(400, 1), (400_000, 5)])
def test_one_entry_overwrites_many_blocks(small_cluster, atomic_commit, row_count, step):
    session = open_session(small_cluster)
    session.execute(
        "CREATE TABLE files (id int PRIMARY KEY, body text, version int) WITH (tablets = 1)"
    )
    session.execute(f"SET nyala.atomic_commit = {atomic_commit}")
    session.execute(
        f"INSERT INTO files SELECT g, repeat(md5(g::text), {12_800_000 // row_count}), 1 "
        f"FROM generate_series(1, {row_count}) g"
    )
    # With the small rows, each block gets too many writes to defer them.
    session.execute(
        f"INSERT INTO files SELECT generate_series({step}, {row_count}, {step}), '', 1 "
        "ON CONFLICT (id) DO UPDATE SET body = excluded.body, version = files.version + 1"
    )
    assert_result_survives_restart(
        small_cluster,
        session,
        f"SELECT count(*) FROM files WHERE (body = '', version - 1) = "
        f"(id % {step} = 0, (id % {step} = 0)::int)",
        [(row_count,)],
    )


def test_different_statements_compute_long_strings(small_cluster):
    session = open_session(small_cluster)
    flags = [f"flag_{index}" for index in range(24)]
    definitions = ", ".join(f"{flag} int" for flag in flags)
    session.execute(f"CREATE TABLE jobs (id int PRIMARY KEY, log text, {definitions})")
    session.execute("INSERT INTO jobs VALUES (1, repeat('x', 10000000))")
    for flag in flags:
        session.execute(
            f"UPDATE jobs SET log = '-' || log, {flag} = coalesce({flag}, 1) WHERE id = 1"
        )
    assert_result_survives_restart(
        small_cluster, session, "SELECT length(log) FROM jobs", [(10_000_000 + len(flags),)]
    )


def test_different_statements_have_long_lists(small_cluster):
    session = open_session(small_cluster)
    session.execute("CREATE TABLE counters (id int PRIMARY KEY, total int)")
    session.execute("INSERT INTO counters VALUES (1, 0)")
    for total in range(300):
        totals = ",".join(map(str, range(total, total + 20_000)))
        session.execute(
            "INSERT INTO counters VALUES (1, 0) ON CONFLICT (id) DO UPDATE "
            f"SET total = counters.total + 1 WHERE counters.total = ANY ('{{{totals}}}')"
        )
    assert_result_survives_restart(small_cluster, session, "SELECT total FROM counters", [(300,)])


def test_split_shares_a_long_default(small_cluster):
    """A merge that copied the default into each row would process 39 GB before the next write."""
    session = small_cluster.open_connection()
    session.execute("CREATE TABLE users (id int PRIMARY KEY) WITH (tablets = 1)")
    session.execute("INSERT INTO users SELECT generate_series(1, 60000)")
    session.execute("ALTER TABLE users ADD avatar text DEFAULT repeat('d', 650000)")
    session.execute("UPDATE users SET avatar = NULL WHERE id = 30000")
    for row_id in range(1, 41):
        session.execute(f"UPDATE users SET avatar = repeat('u', 900000) WHERE id = {row_id}")
    session.execute("UPDATE users SET avatar = 'a' WHERE id = 50000")
    default = "d" * 650_000
    expected = {40: "u" * 900_000, 41: default, 20000: default, 30000: None, 30001: default}
    expected |= {50000: "a", 50001: default}
    assert_result_survives_restart(
        small_cluster,
        session,
        f"SELECT id, avatar FROM users WHERE id IN {tuple(expected)} ORDER BY id",
        list(expected.items()),
    )


def test_split_does_not_wait_for_the_rate_limit(create_cluster):
    """At this rate, the second split would follow the first after 10 minutes."""
    cluster = create_cluster(
        "--tserver-flag=--maintenance-rate-limit=20KiB",
        tservers=1,
        masters=1,
        memory_limit=f"{LIMIT_MIB}MiB",
    )
    if has_sanitizer(cluster.get_node("tserver-0")["pid"]):
        pytest.skip("the sanitizer's resident size forces flushes, which obey the rate limit")
    session = cluster.open_connection()
    session.execute("CREATE TABLE files (id int PRIMARY KEY, body bytea) WITH (tablets = 1)")
    session.execute("INSERT INTO files SELECT generate_series(0, 100)")
    for row_id in range(30):
        session.execute("UPDATE files SET body = %s WHERE id = %s", [os.urandom(1 << 20), row_id])
    assert session.execute("SELECT sum(length(body)) FROM files").fetchone() == (30 << 20,)
