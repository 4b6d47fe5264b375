"""The Python package against a running cluster."""

import datetime
import decimal
import itertools
import os
import signal
import subprocess
import sys
import threading
import uuid

import duckdb
import nyala
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest
from cluster_control import BUILD_DIRECTORY, wait_until
from nyala import RowOutcome

TRUCK_SCHEMA = pa.schema({"id": pa.int64(), "speed": pa.float64(), "version": pa.int32()})


@pytest.fixture
def client(cluster):
    return nyala.connect(cluster.directory)


@pytest.fixture
def table_name(client):
    name = f"python_{uuid.uuid4().hex}"
    yield name
    client.drop_table(name)


@pytest.fixture
def trucks(client, table_name):
    return client.create_table(table_name, TRUCK_SCHEMA, "id", tablet_count=4)


def read_rows(table, **options):
    return table.scan(**options).read_all().sort_by(table.primary_key[0]).to_pylist()


def test_every_type_round_trips_and_matches_sql(cluster, client, table_name):
    moment = datetime.datetime(1969, 7, 20, 20, 17, 40, 123456)
    cells = {
        "flag": (pa.bool_(), True),
        "small": (pa.int16(), -7),
        "medium": (pa.int32(), 2**31 - 1),
        "single": (pa.float32(), 0.5),
        "double": (pa.float64(), -1e300),
        "price": (pa.decimal128(12, 2), decimal.Decimal("-12.34")),
        "huge": (pa.decimal128(38, 4), decimal.Decimal("9" * 34 + ".0001")),
        "label": (pa.string(), "größe'; --"),
        "blob": (pa.binary(), b"\0\xff"),
        "token": (pa.uuid(), uuid.UUID(int=5)),
        "day": (pa.date32(), moment.date()),
        "local_time": (pa.timestamp("us"), moment),
        "utc_time": (pa.timestamp("us", "UTC"), moment.replace(tzinfo=datetime.UTC)),
    }
    schema = pa.schema({"id": pa.int64()} | {name: cell[0] for name, cell in cells.items()})
    expected = [
        {"id": 1} | {name: cell[1] for name, cell in cells.items()},
        {"id": 2} | dict.fromkeys(cells),
    ]
    table = client.create_table(table_name, schema, "id")
    table.insert([expected[0] | {"token": str(uuid.UUID(int=5))}, expected[1]])
    assert table_name in client.list_tables()
    assert read_rows(table) == expected
    with cluster.open_connection() as connection:
        rows = connection.execute(f"SELECT * FROM {table_name} ORDER BY id").fetchall()
    assert rows == [tuple(row.values()) for row in expected]


def test_accepts_frames_and_matches_columns_by_name(trucks):
    trucks.upsert(pd.DataFrame({"speed": [1.0, None, 3.0], "id": [1, 2, 3]}).iloc[[2, 0, 1]])
    trucks.upsert(pd.DataFrame({"id": [1], "version": [8]}).set_index("id"))
    trucks.upsert(pl.DataFrame({"id": [3], "version": [9]}))
    assert read_rows(trucks) == [
        {"id": 1, "speed": 1.0, "version": 8},
        {"id": 2, "speed": None, "version": None},
        {"id": 3, "speed": 3.0, "version": 9},
    ]


def test_reports_the_outcome_of_each_row(trucks):
    trucks.insert({"id": [1, 2], "speed": [10, 20], "version": [5, 5]})
    result = trucks.update(
        {"id": [1, 2, 3], "speed": [1, 1, 1], "version": [6, 4, 1]},
        guard="version",
        increment="speed",
    )
    assert list(result.outcomes) == [RowOutcome.UPDATED, RowOutcome.SKIPPED, RowOutcome.NOT_FOUND]
    with pytest.raises(nyala.WriteError, match="DUPLICATE_KEY: row 1") as raised:
        trucks.insert({"id": [4, 2]})
    assert raised.value.result.counts == {RowOutcome.INSERTED: 1, RowOutcome.DUPLICATE_KEY: 1}
    assert trucks.delete([{"id": 4}]).counts == {RowOutcome.DELETED: 1}
    rows = trucks.get_rows({"id": [4, 2, 1]}, ["id", "speed"]).sort_by("id")
    assert rows.to_pydict() == {"id": [1, 2], "speed": [11.0, 20.0]}
    assert trucks.get_rows([]).num_rows == 0
    assert len(read_rows(trucks, timestamp=result.commit_timestamp)) == 2


@pytest.mark.parametrize(
    ("rows", "message"),
    [
        ({"id": range(50_000), "version": [1] * 49_999 + [2**40]}, 'row 49999, column "version"'),
        ({"id": [1, None]}, 'row 1, column "id"'),
        ({"id": [1.0, 2.5]}, 'row 1, column "id"'),
        ({"speed": [1.0]}, 'column "id"'),
        ({"id": [1], "sped": [1.0]}, 'no column "sped"'),
    ],
)
def test_bad_input_writes_nothing(trucks, rows, message):
    with pytest.raises(nyala.Error, match=message):
        trucks.upsert(rows)
    assert read_rows(trucks) == []


def test_restarted_producer_applies_each_sequence_once(cluster, table_name, trucks):
    for last_sequence in (3, 5):
        writer = nyala.connect(cluster.directory).open_table(table_name).create_writer(77)
        for sequence in range(1, last_sequence + 1):
            writer.upsert(
                {"id": range(20), "version": [1] * 20}, increment="version", sequence=sequence
            )
    assert [row["version"] for row in read_rows(trucks)] == [5] * 20


def test_resend_is_delivered_only_if_the_same_rows_were_applied(trucks):
    def send_row(writer, key, sequence):
        return writer.upsert({"id": [key], "version": [1]}, increment="version", sequence=sequence)

    writer = trucks.create_writer(78)
    for sequence in (1, 3):
        send_row(writer, 0, sequence)
    for key in range(1, 20):
        with pytest.raises(nyala.WriteError, match="used before for other rows"):
            send_row(trucks.create_writer(78), key, 1)
    writer = trucks.create_writer(78)
    assert send_row(writer, 0, 1).was_already_delivered
    with pytest.raises(nyala.WriteError, match="NOT_APPLIED=1"):
        send_row(writer, 0, 2)
    assert [(row["id"], row["version"]) for row in read_rows(trucks)] == [(0, 2)]


def test_streams_one_snapshot_into_duckdb_and_polars(trucks):
    trucks.insert({"id": range(200_000), "version": [1, None] * 100_000})
    reader = trucks.scan(["id"], [("version", "!=", None), ("id", ">=", 10)])
    trucks.delete({"id": range(100_000)})
    assert duckdb.from_arrow(reader).aggregate("count(*), min(id)").fetchall() == [(99_995, 10)]
    frame = pl.from_arrow(trucks.scan("id", [("id", "in", [5, 150_000])]).read_all())
    assert frame["id"].to_list() == [150_000]


def read_part_in_worker(directory, part):
    program = (
        "import sys, nyala; reader = nyala.connect(sys.argv[1]).scan_part(sys.stdin.buffer.read());"
        "print(*reader.read_all()['id'].to_pylist())"
    )
    output = subprocess.check_output(
        [sys.executable, "-c", program, directory], input=part, cwd=BUILD_DIRECTORY / "python"
    )
    return map(int, output.split())


def test_parts_of_a_split_scan_cover_the_snapshot(cluster, trucks):
    trucks.insert({"id": range(5000)})
    with trucks.hold_snapshot() as snapshot:
        trucks.delete({"id": range(1000)})
        parts = snapshot.split_scan(3, "id")
        ids = [id for part in parts for id in read_part_in_worker(cluster.directory, part)]
    assert len(parts) == 3
    assert sorted(ids) == list(range(5000))


def test_a_held_snapshot_covers_a_range_that_the_table_object_lacks(cluster, client, table_name):
    with cluster.open_connection() as connection:
        connection.execute(
            f"CREATE TABLE {table_name} (id int PRIMARY KEY) PARTITION BY RANGE (id)"
        )
        table = client.open_table(table_name)
        connection.execute(f"SELECT nyala.add_range_partition('{table_name}', 0, 10)")
        connection.execute(f"INSERT INTO {table_name} VALUES (1)")
    with table.hold_snapshot() as snapshot:
        assert table.scan(timestamp=snapshot.timestamp).read_all().num_rows == 1


def test_waiting_call_releases_the_gil_and_is_interruptible(create_cluster):
    stopped_cluster = create_cluster(tservers=1, masters=1, gateways=0)
    client = nyala.connect(stopped_cluster.directory, timeout_seconds=600)
    stopped_cluster.stop_cluster()
    # A process that a shell starts in the background inherits an ignored SIGINT.
    if signal.getsignal(signal.SIGINT) == signal.SIG_IGN:
        signal.signal(signal.SIGINT, signal.default_int_handler)
    threading.Timer(0.2, signal.raise_signal, [signal.SIGINT]).start()
    with pytest.raises(KeyboardInterrupt):
        client.list_tables()


@pytest.mark.parametrize("exception_type", [TimeoutError, KeyboardInterrupt])
def test_an_interrupted_write_has_an_unknown_outcome(create_cluster, exception_type):
    paused_cluster = create_cluster(tservers=1, masters=1, gateways=0)
    client = nyala.connect(paused_cluster.directory, timeout_seconds=600)
    table = client.create_table("accounts", pa.schema({"id": pa.int64()}), "id")
    table.upsert({"id": [1]})
    transaction = client.create_transaction()
    transaction.upsert(table, {"id": [2]})

    def raise_in_write(signal_number, frame):
        """Raises only while the native call waits for the paused server."""
        location = (frame.f_code.co_name, frame.f_lasti)
        if location in locations and location[0] in ("_commit_writes", "_write_rows"):
            raise exception_type
        locations.add(location)

    def send_signals():
        while not has_ended.wait(0.3):
            signal.raise_signal(signal.SIGUSR1)

    process_id = paused_cluster.get_node("tserver-0")["pid"]
    previous_handler = signal.signal(signal.SIGUSR1, raise_in_write)
    os.kill(process_id, signal.SIGSTOP)
    try:
        for write in (transaction.commit, lambda: table.upsert({"id": [3]})):
            locations, has_ended = set(), threading.Event()
            sender = threading.Thread(target=send_signals)
            sender.start()
            with pytest.raises((nyala.Error, KeyboardInterrupt)) as raised:
                write()
            has_ended.set()
            sender.join()
            error, interrupt = raised.value, raised.value.__cause__
            if exception_type is KeyboardInterrupt:
                error, interrupt = interrupt, error
            assert (error.code, type(interrupt)) == ("OUTCOME_UNKNOWN", exception_type)
    finally:
        has_ended.set()
        os.kill(process_id, signal.SIGCONT)
        signal.signal(signal.SIGUSR1, previous_handler)


def test_keys_and_filter_operands_are_never_rounded(client, table_name):
    schema = {"price": pa.decimal128(8, 2), "day": pa.date32(), "flag": pa.bool_(), "x": "float64"}
    table = client.create_table(table_name, pa.schema(schema), "price")
    noon = datetime.datetime(2024, 1, 1, 12)
    table.insert([{"price": 1.01, "day": noon, "flag": 1, "x": decimal.Decimal("19.99")}])
    for condition in [("price", ">", 1.006), ("day", "<", noon), ("flag", "==", 5)]:
        with pytest.raises(nyala.Error, match=f'filter on "{condition[0]}"'):
            table.scan(filters=[condition])
    for use_keys in (table.get_rows, table.delete):
        with pytest.raises(nyala.Error, match="more decimal places"):
            use_keys([{"price": 1.006}])
    with pytest.raises(TypeError, match="needs a collection"):
        table.scan(filters=[("price", "in", "12")])
    assert read_rows(table, filters=[("price", "==", 1.01), ("x", "==", 19.99)]) == [
        {"price": decimal.Decimal("1.01"), "day": noon.date(), "flag": True, "x": 19.99}
    ]


def test_floats_are_rounded_to_a_numeric_as_in_sql(cluster, client, table_name):
    table = client.create_table(
        table_name, pa.schema({"id": "int32", "price": pa.decimal128(26, 2)}), "id"
    )
    prices = [2.675, -1.005, 0.285, 0.004, -0.005, 0.0005, 9.995, 1e-30, 1e23, 7.0, 0.0, None]
    table.insert({"id": list(range(len(prices))), "price": prices})
    with cluster.open_connection() as connection:
        query = "SELECT unnest(%s::float8[])::numeric(26, 2)"
        expected_prices = [price for (price,) in connection.execute(query, [prices])]
    assert [row["price"] for row in read_rows(table)] == expected_prices
    for price in (1e24, float("nan")):
        with pytest.raises(nyala.Error, match='row 0, column "price"'):
            table.upsert([{"id": 1, "price": price}])


def test_numbers_outside_the_range_of_their_column_are_rejected(client, table_name):
    types = {"small": "int16", "day": "date32", "single": "float32", "double": "float64"}
    table = client.create_table(table_name, pa.schema({"id": "int32", **types}), "id")
    for column, values in [
        ("small", ["-1", "0xFFFF"]),
        ("day", pa.array([0, 2**60], pa.timestamp("s"))),
        ("single", [0.0, 1e300]),
        ("single", [float("inf"), -1e-300]),
        ("single", pa.array([0.0, 1e300]).dictionary_encode()),
        ("single", ["0e5", "1e300"]),
        ("double", ["inf", "1e999"]),
        ("double", pa.array([None, "1e-999"], pa.string_view())),
    ]:
        with pytest.raises(nyala.Error, match=f'row 1, column "{column}": out of range'):
            table.insert({"id": [1, 2], column: values})
    with pytest.raises(nyala.Error, match="out of range"):
        table.scan(filters=[("single", "==", 1e300)])
    table.insert({"id": [1, 2], "single": [float("-inf"), 2.0**-149], "double": ["0.0e9", "inf"]})
    assert read_rows(table, columns=["id", "single", "double"]) == [
        {"id": 1, "single": float("-inf"), "double": 0},
        {"id": 2, "single": 2.0**-149, "double": float("inf")},
    ]


def test_stale_read_misses_only_the_writes_of_other_clients(cluster, trucks, table_name):
    other_trucks = nyala.connect(cluster.directory).open_table(table_name)
    bound = datetime.timedelta(seconds=10)
    versions = itertools.count(1)

    def misses_write():
        trucks.get_rows({"id": [1]}, max_staleness=bound)
        version = next(versions)
        other_trucks.upsert({"id": [1], "version": [version]})
        rows = trucks.scan(["version"], max_staleness=bound).read_all()
        return rows.to_pydict() != {"version": [version]}

    wait_until(misses_write)
    trucks.upsert({"id": [1], "version": [0]})
    assert trucks.get_rows({"id": [1]}, ["version"], max_staleness=bound)["version"][0].as_py() == 0
    with pytest.raises(ValueError, match="max_staleness"):
        trucks.scan(max_staleness=-bound)
