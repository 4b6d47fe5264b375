"""Atomic writes from Python and from `nyala import --atomic`."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import nyala
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from process.interchange.table_helpers import create_table, read_rows


@pytest.fixture
def client(cluster):
    return nyala.connect(cluster.directory)


@pytest.fixture
def names(connection):
    return [create_table(connection, "id int PRIMARY KEY, amount int") for _ in range(2)]


def test_writes_to_several_tables_commit_at_one_timestamp(client, connection, names):
    first, second = map(client.open_table, names)
    second.insert([{"id": 9, "amount": 9}])
    with client.create_transaction() as transaction:
        transaction.insert(first, {"id": range(3), "amount": [1, 2, 3]})
        transaction.update(first, [{"id": 0, "amount": 10}], increment="amount")
        transaction.delete(second, [{"id": 9}])
        transaction.upsert(second, [{"id": 1, "amount": 5}])
        assert read_rows(connection, names[0]) == []
    outcome = nyala.RowOutcome
    assert transaction.result.counts == {
        outcome.INSERTED: 4,
        outcome.UPDATED: 1,
        outcome.DELETED: 1,
    }
    assert read_rows(connection, names[0]) == ["(0,11)", "(1,2)", "(2,3)"]
    timestamp = transaction.result.commit_timestamp
    assert first.scan(timestamp=timestamp - 1).read_all().num_rows == 0
    assert second.scan(timestamp=timestamp - 1).read_all()["id"].to_pylist() == [9]
    assert second.scan(timestamp=timestamp).read_all()["id"].to_pylist() == [1]
    with pytest.raises(nyala.Error, match="has ended"):
        transaction.commit()


@pytest.mark.parametrize(
    ("failure", "expected_message"),
    [("duplicate", "DUPLICATE_KEY"), ("exception", "stopped"), ("ignored", "failed write")],
)
def test_a_failed_transaction_has_no_effect(client, connection, names, failure, expected_message):
    first, second = map(client.open_table, names)
    second.insert([{"id": 1, "amount": 1}])
    with (
        pytest.raises((nyala.Error, RuntimeError), match=expected_message),
        client.create_transaction() as transaction,
    ):
        transaction.upsert(first, {"id": range(1000)})
        if failure == "exception":
            raise RuntimeError("stopped")
        with contextlib.suppress(nyala.Error):
            transaction.insert(second, [{"id": 1, "amount": "x" if failure == "ignored" else 2}])
    assert [read_rows(connection, name) for name in names] == [[], ["(1,1)"]]


@pytest.mark.parametrize("other_row_count", [0, 300_000])
@pytest.mark.parametrize(
    ("method", "key", "options", "expected_code"),
    [
        ("update", 2, {"increment": "amount"}, "NOT_FOUND"),
        ("delete", 2, {}, "NOT_FOUND"),
        ("update", 1, {"guard": "amount"}, "SKIPPED"),
        ("upsert", 1, {"guard": "amount"}, "SKIPPED"),
    ],
)
def test_a_required_row_that_does_not_apply_rejects_the_commit(
    client, names, method, key, options, expected_code, other_row_count
):
    first, second = map(client.open_table, names)
    second.insert([{"id": 1, "amount": 5}])

    def commit_writes(require_applied):
        with client.create_transaction() as transaction:
            transaction.upsert(first, {"id": range(other_row_count)}, require_applied=True)
            rows = [{"id": key, "amount": 5}]
            getattr(transaction, method)(second, rows, require_applied=require_applied, **options)
        return transaction.result

    message = rf'{expected_code}: table "{names[1]}".* \(id\)=\({key}\)'
    with pytest.raises(nyala.RejectedRowError, match=message):
        commit_writes(require_applied=True)
    assert first.scan().read_all().num_rows == 0
    assert commit_writes(require_applied=False).counts[nyala.RowOutcome[expected_code]] == 1
    assert first.scan().read_all().num_rows == other_row_count


def test_a_required_row_sees_the_earlier_writes_of_its_transaction(client, connection, names):
    table = client.open_table(names[0])
    with client.create_transaction() as transaction:
        transaction.insert(table, [{"id": 1, "amount": 5}])
        transaction.update(table, [{"id": 1, "amount": 5}], require_applied=True)
    with pytest.raises(nyala.RejectedRowError), client.create_transaction() as transaction:
        transaction.delete(table, [{"id": 1}], require_applied=True)
        transaction.update(table, [{"id": 1, "amount": 6}], require_applied=True)
    assert read_rows(connection, names[0]) == ["(1,5)"]


def test_an_atomic_import_is_visible_whole_or_not_at_all(cluster, connection, names, tmp_path):
    paths = [tmp_path / "first.parquet", tmp_path / "second.csv"]
    pq.write_table(pa.table({"id": range(1_000_000), "amount": [1] * 1_000_000}), paths[0])
    paths[1].write_text("id,amount\n0,2\n")
    query, states = f"SELECT count(*), sum(amount) FROM {names[0]}", set()
    with ThreadPoolExecutor() as executor:
        command = executor.submit(cluster.run_command, "import", "--atomic", names[0], *paths)
        while not command.done():
            states.add(connection.execute(query).fetchone())
        assert "Imported 1000001 rows" in command.result().stdout
    assert connection.execute(query).fetchone() == (1_000_000, 1_000_001)
    assert states <= {(0, None), (1_000_000, 1_000_001)}
