"""A producer's resends after its restart."""

import uuid

import nyala
import pyarrow as pa
import pytest

CLIENT_ID = 5
ROWS = pa.table(
    {"id": range(100), "total": pa.array([30000] * 100, pa.int16()), "status": [7] * 100}
)


@pytest.fixture
def table(cluster):
    client = nyala.connect(cluster.directory)
    name = f"totals_{uuid.uuid4().hex}"
    yield client.create_table(name, ROWS.schema, "id")
    client.drop_table(name)


def send_later_sequence(table):
    """Makes every tablet discard the stored results of sequence 1."""
    table.create_writer(CLIENT_ID).insert({"id": range(1000, 1200)}, sequence=2)


@pytest.mark.parametrize(
    "resent_rows",
    [
        pa.concat_tables([ROWS[:50], ROWS[50:]]),
        ROWS.select(["status", "total", "id"]),
        ROWS.to_pylist(),
    ],
    ids=["two_chunks", "column_order", "dictionaries"],
)
def test_resend_in_another_form_is_the_same_rows(table, resent_rows):
    first = table.create_writer(CLIENT_ID).upsert(ROWS, increment="status", sequence=1)
    assert (
        table.create_writer(CLIENT_ID).upsert(resent_rows, increment="status", sequence=1) == first
    )
    assert set(table.scan("status").read_all()["status"].to_pylist()) == {7}


@pytest.mark.parametrize(
    ("write_rows", "expected_code"),
    [
        (lambda writer: writer.insert(ROWS, sequence=1), "DUPLICATE_KEY"),
        (lambda writer: writer.upsert(ROWS, increment="total", sequence=1), "OVERFLOW"),
        (lambda writer: writer.insert({"id": range(99, 300)}, sequence=1), "DUPLICATE_KEY"),
    ],
)
def test_resend_of_rejected_rows_raises(table, write_rows, expected_code):
    table.insert(ROWS)
    with pytest.raises(nyala.WriteError):
        write_rows(table.create_writer(CLIENT_ID))
    send_later_sequence(table)
    with pytest.raises(nyala.WriteError) as raised:
        write_rows(table.create_writer(CLIENT_ID))
    assert raised.value.code == expected_code


def test_scan_at_commit_timestamp_of_delivered_resend_has_its_rows(table):
    table.create_writer(CLIENT_ID).upsert(ROWS, sequence=1)
    send_later_sequence(table)
    result = table.create_writer(CLIENT_ID).upsert(ROWS, sequence=1)
    assert result.was_already_delivered
    ids = table.scan(timestamp=result.commit_timestamp).read_all()["id"].to_pylist()
    assert set(range(100)) <= set(ids)
