"""Writes through handles that were opened before a range was replaced by others."""

import nyala
import pytest
from nyala import RowOutcome


@pytest.fixture
def cluster(create_cluster):
    cluster = create_cluster(masters=1, tservers=1)
    session = cluster.open_connection()
    session.execute(
        "CREATE TABLE events (id int, day int, total int, PRIMARY KEY (id, day)) "
        "PARTITION BY RANGE (day) WITH (tablets = 2)"
    )
    session.execute("SELECT nyala.add_range_partition('events', '0', '10')")
    session.execute("SELECT nyala.add_range_partition('events', '10', NULL)")
    return cluster


def replace_unbounded_range(cluster):
    session = cluster.open_connection()
    session.execute("SELECT nyala.drop_range_partition('events', '10', NULL)")
    session.execute("SELECT nyala.add_range_partition('events', '10', '20')")
    session.execute("SELECT nyala.add_range_partition('events', '20', '30')")


def open_stale_table(cluster):
    table = nyala.connect(cluster.directory).open_table("events")
    replace_unbounded_range(cluster)
    return table


def fetch_totals(cluster):
    return dict(cluster.open_connection().execute("SELECT day, sum(total) FROM events GROUP BY 1"))


@pytest.mark.parametrize("repeat_count", [1, 20_000])
def test_each_row_applies_once_in_the_new_ranges(cluster, repeat_count):
    rows = [{"id": 1, "day": day, "total": 1} for day in (15, 5, 25)] * repeat_count
    result = open_stale_table(cluster).upsert(rows, increment="total")
    expected = [RowOutcome.INSERTED] * 3 + [RowOutcome.UPDATED] * (len(rows) - 3)
    assert list(result.outcomes) == expected
    assert fetch_totals(cluster) == dict.fromkeys((5, 15, 25), repeat_count)


def test_the_last_write_to_a_row_applies_last(cluster):
    rows = [{"id": 1, "day": 15, "total": total} for total in range(60_000)]
    open_stale_table(cluster).upsert(rows)
    assert fetch_totals(cluster) == {15: 59_999}


@pytest.mark.parametrize("other_day", [15, -5])
def test_no_batch_overtakes_the_rows_of_a_replaced_range(cluster, other_day):
    table = open_stale_table(cluster)
    cluster.open_connection().execute("SELECT nyala.add_range_partition('events', '-10', '0')")
    row_count = 600_000
    days = [15] * row_count
    # A day without a known range makes the client fetch the routes.
    days[20_000] = other_day
    table.upsert({"id": [1] * row_count, "day": days, "total": list(range(row_count))})
    assert fetch_totals(cluster)[15] == row_count - 1


@pytest.mark.parametrize("is_resend", [False, True])
def test_a_sequence_applies_once_across_the_new_ranges(cluster, is_resend):
    rows = [{"id": 1, "day": day, "total": 1} for day in (15, 5, 25)]
    if is_resend:
        table = nyala.connect(cluster.directory).open_table("events")
        table.create_writer(7).upsert(rows, increment="total", sequence=1)
    open_stale_table(cluster).create_writer(7).upsert(rows, increment="total", sequence=1)
    assert fetch_totals(cluster) == ({5: 1} if is_resend else {5: 1, 15: 1, 25: 1})


def test_a_row_without_a_new_range_is_not_applied(cluster):
    with pytest.raises(nyala.WriteError) as raised:
        open_stale_table(cluster).insert({"id": [1, 1], "day": [5, 35], "total": [1, 1]})
    assert raised.value.code == "SCHEMA_MISMATCH"
    assert list(raised.value.result.outcomes) == [RowOutcome.INSERTED, RowOutcome.NOT_APPLIED]
    assert fetch_totals(cluster) == {5: 1}


@pytest.mark.parametrize("repeat_count", [1, 100_000])
def test_a_commit_applies_each_row_once_in_the_new_ranges(cluster, repeat_count):
    client = nyala.connect(cluster.directory)
    table = client.open_table("events")
    replace_unbounded_range(cluster)
    rows = [{"id": index, "day": day, "total": 1} for index in range(4) for day in (15, 5, 25)]
    with client.create_transaction() as transaction:
        transaction.upsert(table, rows * repeat_count, increment="total")
    assert fetch_totals(cluster) == dict.fromkeys((5, 15, 25), 4 * repeat_count)


def test_a_commit_keeps_the_order_of_rows_before_and_after_the_replacement(cluster):
    client = nyala.connect(cluster.directory)
    table = client.open_table("events")
    with client.create_transaction() as transaction:
        transaction.upsert(table, {"id": [1, 1], "day": [15, 25], "total": [1, 1]})
        replace_unbounded_range(cluster)
        transaction.upsert(client.open_table("events"), {"id": [1], "day": [15], "total": [2]})
    assert fetch_totals(cluster) == {15: 2, 25: 1}


def test_a_commit_with_a_row_without_a_new_range_has_no_effect(cluster):
    client = nyala.connect(cluster.directory)
    table = client.open_table("events")
    replace_unbounded_range(cluster)
    with pytest.raises(nyala.Error) as raised, client.create_transaction() as transaction:
        transaction.upsert(table, {"id": [1, 1, 1], "day": [5, 15, 35], "total": [1, 1, 1]})
    assert raised.value.code == "SCHEMA_MISMATCH"
    assert fetch_totals(cluster) == {}
