"""Operations through the `nyala` package."""

import itertools
import random
import threading
import time

import nyala
import pyarrow as pa

from history.record import Outcome, Read, Write
from history.schema import COLUMNS, INCREMENTED_COLUMNS, MIN_KEY, make_padding, make_write_row
from history.session import Target, append_rows

WRITE_METHODS = ["upsert"]
LATEST_READ_METHODS = ["get_rows", "scan", "held_scan"]
PAST_READ_METHODS = ["scan"]
STREAM_METHODS = ["stream", "split_stream"]

_FILLER_ROW_COUNT = 5000
_PADDED_COLUMNS = [*COLUMNS, "padding"]
_OUTCOMES = {
    nyala.RowOutcome.INSERTED: Outcome.APPLIED,
    nyala.RowOutcome.UPDATED: Outcome.APPLIED,
    nyala.RowOutcome.DELETED: Outcome.APPLIED,
    nyala.RowOutcome.UNKNOWN: Outcome.UNKNOWN,
}


def _connect_client(target: Target, timeout_seconds: float) -> nyala.Client:
    return nyala.connect(
        masters=target.masters, credentials=target.credentials, timeout_seconds=timeout_seconds
    )


def create_table(target: Target, tablet_count: int, preloaded_row_count: int) -> int:
    """Creates and loads the table unless that is done, and returns a timestamp after the load."""
    client = _connect_client(target, 60)
    if target.table not in client.list_tables():
        schema = pa.schema({**dict.fromkeys(COLUMNS, pa.int64()), "padding": pa.binary()})
        client.create_table(target.table, schema, "id", tablet_count=tablet_count)
    table = client.open_table(target.table)
    timestamp = 0
    for keys in itertools.batched(range(-preloaded_row_count, 0), 128):
        rows = [
            {**dict.fromkeys(COLUMNS, 0), "id": key, "padding": make_padding(key)} for key in keys
        ]
        # Under the guard, a delayed request of an earlier attempt cannot overwrite a later write.
        timestamp = max(timestamp, table.upsert(rows, guard="total").commit_timestamp)
    return timestamp


def _apply_write(
    writer: nyala.Writer, write: Write, sequence: int | None = None
) -> nyala.WriteResult:
    if write.is_delete:
        return writer.delete({"id": write.keys}, sequence=sequence)
    # Rewriting the padding fills the WAL and the write buffers, which causes flushes and copies.
    rows = [
        [*make_write_row(key, write.writer_index, write.amount), make_padding(key)]
        for key in write.keys
    ]
    columns = dict(zip(_PADDED_COLUMNS, map(list, zip(*rows, strict=True)), strict=True))
    return writer.upsert(columns, increment=INCREMENTED_COLUMNS, sequence=sequence)


def _store_result(write: Write, result: nyala.WriteResult) -> None:
    write.outcomes = [_OUTCOMES.get(each, Outcome.NOT_APPLIED) for each in result.outcomes]
    if Outcome.APPLIED in write.outcomes:
        write.commit_timestamp = result.commit_timestamp
        write.is_timestamp_exact = len(write.keys) == 1


class NativeSession:
    def __init__(self, target: Target, timeout_seconds: float) -> None:
        self._target = target
        self._timeout_seconds = timeout_seconds
        self._is_connected = False
        self._other_tables: dict[str, nyala.Table] = {}

    def connect(self) -> bool:
        if not self._is_connected:
            try:
                self.client = _connect_client(self._target, self._timeout_seconds)
                self._table = self.client.open_table(self._target.table)
            except nyala.Error:
                return False
            self._is_connected = True
        return True

    def open_table(self, name: str) -> nyala.Table:
        """Returns the same handle for each call with `name`."""
        if name not in self._other_tables:
            self._other_tables[name] = self.client.open_table(name)
        return self._other_tables[name]

    def execute_write(self, write: Write) -> None:
        try:
            result = _apply_write(self._table, write)
        except nyala.WriteError as error:
            result, write.error = error.result, str(error)
        except nyala.Error as error:
            write.error = str(error)
            return
        _store_result(write, result)

    def churn_filler_rows(self, generator: random.Random) -> bool:
        """Inserts and deletes rows that no read covers, so that the servers merge rowsets."""
        keys = {"id": generator.sample(range(2 * MIN_KEY, MIN_KEY), _FILLER_ROW_COUNT)}
        try:
            self._table.upsert(keys)
            self._table.delete(keys)
        except nyala.Error:
            return False
        return True

    def execute_read(self, read: Read) -> None:
        try:
            self._read_rows(read)
        except (nyala.Error, pa.ArrowException, OSError) as error:
            read.error = str(error)

    def _read_rows(self, read: Read) -> None:
        def append_batches(batches: pa.RecordBatchReader) -> None:
            for batch in batches:
                append_rows(read, zip(*batch.to_pydict().values(), strict=True))

        table = self._table
        filters = [("id", ">=", read.lower_key), ("id", "<", read.upper_key)]
        match read.method:
            case "get_rows":
                keys = {"id": list(range(read.lower_key, read.upper_key))}
                append_batches(table.get_rows(keys, COLUMNS).to_reader())
            case "scan":
                append_batches(table.scan(COLUMNS, filters, timestamp=read.timestamp))
            case "held_scan":
                with table.hold_snapshot() as snapshot:
                    read.timestamp = snapshot.timestamp
                    append_batches(table.scan(COLUMNS, filters, timestamp=read.timestamp))
            case "stream":
                append_batches(table.scan(_PADDED_COLUMNS, filters))
            case "split_stream":
                with table.hold_snapshot() as snapshot:
                    read.timestamp = snapshot.timestamp
                    for part in snapshot.split_scan(3, _PADDED_COLUMNS, filters):
                        append_batches(self.client.scan_part(part))


class ProducerSession(NativeSession):
    """Writes with a client ID. Repeats a sequence number through a new writer, as a restarted
    producer does, after every failure and after some successes."""

    def __init__(self, target: Target, should_stop: threading.Event, seed: int) -> None:
        super().__init__(target, timeout_seconds=1)
        self._should_stop = should_stop
        self._random = random.Random(seed)
        self._client_id = self._random.randrange(1, 2**63)
        self._sequence = 0

    def execute_write(self, write: Write) -> None:
        self._sequence += 1
        while not (result := self._send_write(write)):
            if self._should_stop.is_set():
                return
            time.sleep(0.1)
        write.error = None
        if result.was_already_delivered:
            write.outcomes = [Outcome.APPLIED] * len(write.keys)
        else:
            _store_result(write, result)
        if self._random.random() < 0.2:
            self._send_write(write)
            write.error = None

    def _send_write(self, write: Write) -> nyala.WriteResult | None:
        try:
            return _apply_write(self._table.create_writer(self._client_id), write, self._sequence)
        except nyala.Error as error:
            write.error = str(error)
            return None
