"""The sizes in docs/reference/limits.md: the limit is accepted, and more is refused without any
effect."""

import nyala
import pyarrow as pa
import pytest
from process.interchange.table_helpers import make_table_name

MIB = 1 << 20


@pytest.fixture
def client(cluster):
    return nyala.connect(cluster.directory)


def test_the_largest_row_is_stored_and_larger_ones_are_rejected(client):
    schema = pa.schema(dict.fromkeys("kabc", pa.string()))
    table = client.create_table(make_table_name(), schema, "k", tablet_count=1)
    largest_row = {"k": "k" * 16_000, "a": "a" * 16 * MIB, "b": "b" * 16 * MIB, "c": "c" * 16_384}
    for excess in ({"k": "k" * 16_385}, {"a": "a" * (16 * MIB + 1), "b": ""}, {"c": "c" * 16_385}):
        with pytest.raises(nyala.Error) as raised:
            table.upsert([dict.fromkeys("kabc", "small"), largest_row | excess])
        assert raised.value.code == "LIMIT_EXCEEDED"
    table.upsert([largest_row])
    is_equal = table.scan().read_all().to_pylist() == [largest_row]
    assert is_equal


def test_an_update_cannot_grow_a_row_past_the_limit(client):
    schema = pa.schema(dict.fromkeys("kabc", pa.string()))
    table = client.create_table(make_table_name(), schema, "k", tablet_count=1)
    for column in "ab":
        table.upsert([{"k": "k", column: "x" * 11 * MIB}])
    with pytest.raises(nyala.WriteError) as raised:
        table.upsert([{"k": "k", "c": "x" * 11 * MIB}])
    assert raised.value.result.counts == {nyala.RowOutcome.ROW_TOO_LARGE: 1}
    assert table.scan().read_all()["c"].null_count == 1


@pytest.mark.parametrize(("column_count", "key_count"), [(1001, 32), (1000, 33)])
def test_a_table_with_too_many_columns_is_rejected(client, column_count, key_count):
    name = make_table_name()
    names = [f"c{index}" for index in range(column_count)]
    with pytest.raises(nyala.Error, match="the limits are 1000 and 32"):
        client.create_table(name, pa.schema(dict.fromkeys(names, pa.int64())), names[:key_count])
    schema = pa.schema(dict.fromkeys(names[:1000], pa.int64()))
    row = dict.fromkeys(schema.names, 7)
    table = client.create_table(name, schema, names[:32], tablet_count=1)
    table.insert([row])
    assert table.get_rows([row]).to_pylist() == [row]
