"""Changes through the Python client and `nyala export`."""

import random
import uuid
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta

import nyala
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

SCHEMA = pa.schema({"id": pa.int64(), "note": pa.string()})


@pytest.fixture
def table_name(cluster):
    client = nyala.connect(cluster.directory)
    name = f"changes_{uuid.uuid4().hex}"
    table = client.create_table(name, SCHEMA, "id", tablet_count=2)
    table.insert([{"id": key, "note": "old"} for key in range(3)])
    yield name
    client.drop_table(name)


@pytest.fixture
def table(cluster, table_name):
    return nyala.connect(cluster.directory).open_table(table_name)


def list_rows(rows):
    return sorted(tuple(row.values()) for row in pa.table(rows).to_pylist())


def test_filters_apply_to_each_returned_version(table):
    since = table.hold_snapshot().timestamp
    table.upsert([{"id": 0, "note": "new"}])
    table.delete([{"id": 1}])
    until = table.hold_snapshot().timestamp
    assert list_rows(table.read_changes(since, until)) == [
        (0, "new", "upsert"),
        (1, "old", "delete"),
    ]
    old_rows = table.read_changes(
        since, until, "id", [("note", "==", "old")], include_replaced=True
    )
    assert old_rows.schema.names == ["id", "_change"]
    assert list_rows(old_rows) == [(0, "replaced"), (1, "delete")]
    assert list_rows(table.read_changes(since, until, "id", [("id", "in", [1, 2])])) == [
        (1, "delete")
    ]


def test_the_number_of_consumers_is_limited(table):
    for index in range(32):
        table.create_consumer(f"sink_{index:02}", timedelta(hours=1))
    assert table.list_consumers()[0] == nyala.Consumer("sink_00", 0, timedelta(hours=1))
    with pytest.raises(nyala.Error, match="max_consumer_count=32"):
        table.create_consumer("excess")


def test_concurrent_clients_get_the_same_batch(cluster, table, table_name):
    table.create_consumer("sink")
    tables = [nyala.connect(cluster.directory).open_table(table_name) for _ in range(4)]
    position = 0
    with ThreadPoolExecutor(len(tables)) as executor:
        for _ in range(20):
            [batch] = set(executor.map(lambda handle: handle.open_change_batch("sink"), tables))
            assert batch.since == position
            position = batch.until
            calls = [
                executor.submit(handle.acknowledge_change_batch, "sink", position)
                for handle in tables
            ]
            assert [call.exception() for call in calls] == [None] * len(tables)


def test_export_acknowledges_only_a_batch_that_it_has_written(cluster, table, table_name, tmp_path):
    def export_changes(file_name, *options):
        return cluster.run_command(
            "export", table_name, tmp_path / file_name, *options, check=False
        )

    assert "does not exist" in export_changes("1.parquet", "--consumer", "sink").stderr
    table.create_consumer("sink")
    assert "Exported 3 changes" in export_changes("1.parquet", "--consumer", "sink").stdout
    position = table.list_consumers()[0].position
    table.delete([{"id": 1}])
    assert "exists" in export_changes("1.parquet", "--consumer", "sink").stderr
    assert export_changes("absent/2.parquet", "--consumer", "sink").returncode == 1
    export_changes("2.parquet", "--consumer", "sink")
    assert list_rows(pq.read_table(tmp_path / "2.parquet")) == [(1, "old", "delete")]
    assert "Exported 0 changes" in export_changes("3.parquet", "--consumer", "sink").stdout
    export_changes("4.csv", "--since", position)
    assert (tmp_path / "4.csv").read_text() == 'id,note,_change\n1,"old","delete"\n'
    assert "Exported 3 changes" in export_changes("4.csv", "--since", 0, "--until", position).stdout


def test_a_copy_stays_exact_across_splits_and_crashes(create_cluster):
    cluster = create_cluster(memory_limit="512MiB")
    client = nyala.connect(cluster.directory, timeout_seconds=120)
    table = client.create_table("t", SCHEMA, "id", tablet_count=2)
    table.create_consumer("sink")
    generator = random.Random(1)
    expected, copy = {}, {}
    faults = [
        lambda: cluster.restart_nodes("tserver-0"),
        lambda: client.set_tablet_count("t", 4),
        lambda: cluster.restart_nodes(*cluster.list_node_names("master"), "tserver-1"),
        lambda: cluster.restart_nodes(*cluster.list_node_names("tserver")),
    ]
    for round_index, inject_fault in enumerate(faults):
        # The rows exceed the scanner's read-ahead, so each fault is in the middle of the scan.
        rows = {key: f"{round_index} {key:2000}" for key in generator.sample(range(40_000), 20_000)}
        deleted_keys = generator.sample(range(40_000), 10_000)
        table.upsert(pa.table({"id": list(rows), "note": list(rows.values())}))
        table.delete(
            pa.table({"id": [key for key in deleted_keys if key in expected or key in rows]})
        )
        expected |= rows
        for key in deleted_keys:
            expected.pop(key, None)
        batch = table.open_change_batch("sink")
        changes = table.read_changes(batch.since, batch.until)
        inject_fault()
        for key, note, change in list_rows(changes):
            if change == "delete":
                assert copy.pop(key) == note
            else:
                assert copy.get(key) != note
                copy[key] = note
        table.acknowledge_change_batch("sink", batch.until)
        assert copy == expected
