"""Large and slow transactions finish within the memory limit."""

import random

import numpy
import nyala
import pytest
from cluster_control import has_sanitizer

LIMIT_MIB = 256


@pytest.fixture
def small_cluster(create_cluster):
    return create_cluster(
        "--tserver-flag=--threads=4", tservers=1, masters=1, memory_limit=f"{LIMIT_MIB}MiB"
    )


def create_notes(session, row_count):
    """Each row has 1 KiB of text, so reading one decodes a page of 4 MiB."""
    session.execute(
        "CREATE TABLE notes (id int PRIMARY KEY, body text, tag int) WITH (tablets = 4)"
    )
    for first_id in range(0, row_count, 50_000):
        session.execute(
            "INSERT INTO notes SELECT g, repeat(md5(g::text), 32), 0 "
            f"FROM generate_series({first_id}, {first_id + 49_999}) g"
        )


def test_update_of_unordered_keys_in_a_table_larger_than_memory(small_cluster):
    session = small_cluster.open_connection()
    create_notes(session, 1_000_000)
    ids = random.Random(1).sample(range(1_000_000), 30_000)
    result = session.execute(
        "UPDATE notes SET body = body || 'x' FROM unnest(%s::int[]) u (id) WHERE notes.id = u.id",
        [ids],
    )
    assert result.rowcount == len(ids)
    query = "SELECT count(*), sum(id) FROM notes WHERE length(body) = 1025"
    assert session.execute(query).fetchone() == (len(ids), sum(ids))


def test_insert_of_unordered_keys(small_cluster):
    session = small_cluster.open_connection()
    session.execute("CREATE TABLE parcels (id int PRIMARY KEY)")
    client = nyala.connect(small_cluster.directory)
    table = client.open_table("parcels")
    row_count, batch_row_count, id_sum = 36_000_000, 1_000_000, 0
    # The passes of the dry run take quadratic time, and all rows exceed pytest's timeout.
    if has_sanitizer(small_cluster.get_node("tserver-0")["pid"]):
        row_count //= 4
    with client.create_transaction() as transaction:
        for first_index in range(0, row_count, batch_row_count):
            ids = numpy.arange(first_index, first_index + batch_row_count) * 1_327_217_885 % 2**31
            transaction.insert(table, {"id": ids})
            id_sum += ids.sum()
    result = session.execute("SELECT count(*), sum(id) FROM parcels").fetchone()
    assert result == (row_count, id_sum)


@pytest.mark.parametrize("assignment", ["tag = tag + 1", "tag = length(body || 'x') - 4096"])
def test_transaction_that_writes_its_keys_twice(small_cluster, assignment):
    session = small_cluster.open_connection()
    create_notes(session, 0)
    with session.transaction():
        session.execute(
            "INSERT INTO notes SELECT g, repeat(md5(g::text), 128), 0 "
            "FROM generate_series(1, 80000) g"
        )
        session.execute(
            "INSERT INTO notes AS stored SELECT generate_series(1, 80000) "
            "ON CONFLICT (id) DO UPDATE SET "
            + assignment.replace("= tag", "= stored.tag").replace("body", "stored.body")
        )
    assert session.execute("SELECT count(*), sum(tag) FROM notes").fetchone() == (80_000, 80_000)
    assert small_cluster.read_peak_resident_bytes() >> 20 <= LIMIT_MIB
