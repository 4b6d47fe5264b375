"""Runs concurrent clients against a cluster and records their operations. It checks nothing."""

import random
import sys
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass, field, replace
from functools import partial
from pathlib import Path
from types import ModuleType

import nyala

from history import native_session, sql_session
from history.catalog_changer import CatalogChanger
from history.dashboard_clients import DashboardClients
from history.ddl_clients import DdlClients
from history.ledger_clients import LedgerClients
from history.native_session import NativeSession, ProducerSession
from history.record import Header, Outcome, Read, Write, append_event
from history.schema import (
    DEFAULT_HISTORY_WINDOW_SECONDS,
    MAX_AMOUNT,
    MIN_KEY,
    OWNED_KEY_BASE,
    PARTITIONED_KEY_BASE,
    TIMESTAMP_UNITS_PER_SECOND,
    WRITER_COUNT,
)
from history.session import Call, Client, Session, Target, choose_recent_item
from history.sql_session import SqlSession

# Most operations use a small window of keys, which advances so that new rows are inserted.
_WINDOW_KEY_COUNT = 24
_WINDOW_KEYS_PER_SECOND = 4
# The mean delay between two steps of the catalog changer.
_CATALOG_DELAY_SECONDS = 0.25
_FILLER_DELAY_SECONDS = 0.5
_RETRY_DELAY_SECONDS = 0.1
_DEFAULT_TIMEOUT_SECONDS = 30


@dataclass(frozen=True)
class RecorderOptions:
    output_path: Path
    duration_seconds: float
    seed: int
    tablet_count: int
    preloaded_row_count: int
    # The mean delay between two operations of a client.
    delay_seconds: float
    # The limit for creating the table, for the clients to stop, and for each final read.
    outage_timeout_seconds: float
    # The rest need a gateway.
    history_window_seconds: int
    changes_catalog: bool
    runs_transactions: bool
    runs_ddl_transactions: bool
    runs_dashboards: bool
    probe_dsn: str | None


@dataclass
class _Writer:
    index: int
    # The keys that it has deleted, or on which it had an unknown outcome.
    retired_keys: set[int] = field(default_factory=set)
    # Its own rows that exist, in the order of insertion.
    deletable_keys: dict[int, None] = field(default_factory=dict)

    def update_keys(self, write: Write) -> None:
        for key, outcome in zip(write.keys, write.outcomes, strict=True):
            if outcome == Outcome.UNKNOWN or (outcome == Outcome.APPLIED and write.is_delete):
                self.retired_keys.add(key)
                self.deletable_keys.pop(key, None)
            elif outcome == Outcome.APPLIED and key >= OWNED_KEY_BASE:
                self.deletable_keys[key] = None


def _choose_key_in_window(generator: random.Random, window_key: int, writer_index: int) -> int:
    """Returns a key that all writers share, or one that `writer_index` owns."""
    key = window_key + generator.randrange(_WINDOW_KEY_COUNT)
    return key if generator.random() < 0.75 else OWNED_KEY_BASE + key * WRITER_COUNT + writer_index


class Recorder:
    def __init__(self, target: Target, options: RecorderOptions) -> None:
        self._target = target
        self._options = options
        self.should_stop = threading.Event()
        self._start_time = time.monotonic()
        self._preload_timestamp = 0
        # Each timestamp that the cluster has returned, with the window's lower key at that time.
        self._observed_timestamps: list[tuple[int, int]] = []
        self._failed_clients: list[str] = []
        self._changer = CatalogChanger(target)
        self._ledger = LedgerClients(target, options.output_path, options.delay_seconds)
        self._ddl = DdlClients(target, options.output_path, options.delay_seconds)
        self._dashboards = DashboardClients(
            target, options.output_path, options.delay_seconds, self.should_stop
        )

    def record_history(self) -> None:
        """Runs until the duration ends or `should_stop` is set, and then reads the whole table."""
        options = self._options
        self._create_tables()
        clients = self._make_clients()
        if options.changes_catalog:
            clients |= self._make_catalog_clients()
        if options.runs_transactions:
            clients |= self._ledger.make_clients()
        if options.runs_ddl_transactions:
            clients |= self._ddl.make_clients(options.probe_dsn or "")
        if options.runs_dashboards:
            clients |= self._dashboards.make_clients()
        options.output_path.write_bytes(b"")
        header = Header(
            self._target.table,
            options.seed,
            options.preloaded_row_count,
            [*clients],
            options.history_window_seconds,
        )
        append_event(options.output_path, header)
        print(f"recording table {self._target.table}", file=sys.stderr)
        threads = [
            threading.Thread(target=self._run_client, args=item, name=item[0], daemon=True)
            for item in clients.items()
        ]
        for thread in threads:
            thread.start()
        # The timeout of Event.wait follows the wall clock in some builds of Python.
        deadline = time.monotonic() + options.duration_seconds
        while not self.should_stop.is_set() and time.monotonic() < deadline:
            time.sleep(_RETRY_DELAY_SECONDS)
        self.should_stop.set()
        deadline = time.monotonic() + options.outage_timeout_seconds
        for thread in threads:
            thread.join(max(deadline - time.monotonic(), 0))
        final_reads = {
            "native_final": partial(self._read_final_state, self._open_native(), "stream")
        }
        if self._target.dsn:
            final_reads["sql_final"] = partial(
                self._read_final_state, SqlSession(self._target), "cursor"
            )
        if options.runs_transactions:
            final_reads["ledger_final"] = self._ledger.read_final_state
        if options.runs_dashboards:
            final_reads["dashboard_final"] = self._dashboards.read_final_state
        for client, try_read in final_reads.items():
            deadline = time.monotonic() + options.outage_timeout_seconds
            while not try_read(client):
                if time.monotonic() > deadline:
                    raise TimeoutError(f"{client} failed for {options.outage_timeout_seconds} s")
                time.sleep(1)
        blocked_clients = [thread.name for thread in threads if thread.is_alive()]
        if blocked_clients or self._failed_clients:
            raise RuntimeError(
                f"blocked clients: {blocked_clients}; failed: {self._failed_clients}"
            )

    def _create_tables(self) -> None:
        options = self._options
        deadline = time.monotonic() + options.outage_timeout_seconds
        while not self._preload_timestamp:
            try:
                self._preload_timestamp = native_session.create_table(
                    self._target, options.tablet_count, options.preloaded_row_count
                )
            except nyala.Error as error:
                if time.monotonic() > deadline:
                    raise
                print(f"cannot create the table yet: {error}", file=sys.stderr)
                time.sleep(1)
        statements = [self._changer.get_creation_statement()] if options.changes_catalog else []
        if (seconds := options.history_window_seconds) != DEFAULT_HISTORY_WINDOW_SECONDS:
            statements.append(
                f"ALTER TABLE {self._target.table} SET (history_window = '{seconds}s')"
            )
        if options.runs_transactions:
            statements += self._ledger.list_creation_statements()
        if options.runs_ddl_transactions:
            statements += self._ddl.list_creation_statements()
        if options.runs_dashboards:
            statements += self._dashboards.list_creation_statements()
        for statement in statements:
            while message := self._changer.session.execute_statement(statement):
                if time.monotonic() > deadline:
                    raise TimeoutError(f"{statement}: {message}")
                time.sleep(1)
        if options.runs_dashboards:
            self._dashboards.load_rows()

    def _open_native(self, timeout_seconds: float = _DEFAULT_TIMEOUT_SECONDS) -> NativeSession:
        return NativeSession(self._target, timeout_seconds)

    def _make_clients(self) -> dict[str, Client]:
        """Short timeouts produce the "not applied" and "unknown" outcomes."""
        target = self._target
        producer = ProducerSession(target, self.should_stop, self._options.seed)
        writers: dict[str, Session] = {
            "native_writer": self._open_native(),
            "native_writer_1s": self._open_native(1),
            "native_writer_100ms": self._open_native(0.1),
            "native_producer": producer,
        }
        interfaces: dict[str, tuple[ModuleType, Callable[[], Session]]] = {
            "native": (native_session, self._open_native)
        }
        if target.dsn:
            writers["sql_writer"] = SqlSession(target)
            writers["sql_writer_1s"] = SqlSession(target, "-c nyala.commit_timeout=1s")
            writers["sql_writer_100ms"] = SqlSession(target, "-c statement_timeout=100ms")
            interfaces["sql"] = (sql_session, partial(SqlSession, target))
        clients = {}
        for writer_index, (name, session) in enumerate(writers.items()):
            methods = interfaces[name.split("_")[0]][0].WRITE_METHODS
            clients[name] = Client(
                session, methods, partial(self._write_rows, _Writer(writer_index))
            )
        for prefix, (module, open_session) in interfaces.items():
            for role, methods, run_operation in (
                ("row_reader", module.LATEST_READ_METHODS, partial(self._read_latest, 1)),
                ("range_reader", module.LATEST_READ_METHODS, partial(self._read_latest, 32)),
                ("past_reader", module.PAST_READ_METHODS, self._read_past),
                ("stream_reader", module.STREAM_METHODS, self._read_stream),
            ):
                clients[f"{prefix}_{role}"] = Client(open_session(), methods, run_operation)
        filler = self._open_native()
        clients["native_filler"] = Client(
            filler,
            ["churn"],
            lambda call: filler.churn_filler_rows(call.generator),
            _FILLER_DELAY_SECONDS,
        )
        return clients

    def _make_catalog_clients(self) -> dict[str, Client]:
        """The changer, and the clients of the partitioned table."""
        target = replace(self._target, table=self._changer.partitioned_table)
        clients = {
            "catalog_changer": Client(
                self._changer.session, ["ddl"], self._change_catalog, _CATALOG_DELAY_SECONDS
            )
        }
        for prefix, module, open_session in (
            ("native", native_session, partial(NativeSession, target, _DEFAULT_TIMEOUT_SECONDS)),
            ("sql", sql_session, partial(SqlSession, target)),
        ):
            for role, methods, run_operation in (
                ("writer", module.WRITE_METHODS, self._write_partitioned),
                (
                    "reader",
                    module.LATEST_READ_METHODS + module.STREAM_METHODS,
                    self._read_partitioned,
                ),
                ("past_reader", module.PAST_READ_METHODS, self._read_partitioned_past),
            ):
                clients[f"{prefix}_partitioned_{role}"] = Client(
                    open_session(), methods, run_operation, 2 * self._options.delay_seconds
                )
        return clients

    def _run_client(self, name: str, client: Client) -> None:
        generator = random.Random(f"{self._options.seed} {name}")
        delay_seconds = client.delay_seconds or self._options.delay_seconds
        try:
            while not self.should_stop.is_set():
                time.sleep(generator.uniform(0, 2 * delay_seconds))
                call = Call(name, client.session, generator.choice(client.methods), generator)
                if not (client.session.connect() and client.run_operation(call)):
                    time.sleep(_RETRY_DELAY_SECONDS)
        except BaseException:
            self._failed_clients.append(name)
            raise

    def _get_window_key(self) -> int:
        return int((time.monotonic() - self._start_time) * _WINDOW_KEYS_PER_SECOND)

    def _choose_key(self, generator: random.Random, writer_index: int) -> int:
        window_key = self._get_window_key()
        if generator.random() < 0.1:
            return generator.randint(-self._options.preloaded_row_count, window_key)
        return _choose_key_in_window(generator, window_key, writer_index)

    def _observe_timestamp(self, timestamp: int | None) -> None:
        if timestamp is not None and timestamp > self._preload_timestamp:
            self._observed_timestamps.append((timestamp, self._get_window_key()))

    def _choose_write(self, writer: _Writer, call: Call) -> tuple[str, list[int]]:
        """Returns a method and keys, which may be empty."""
        generator = call.generator
        if writer.deletable_keys and generator.random() < 0.1:
            return "delete", [choose_recent_item(generator, list(writer.deletable_keys))]
        if generator.random() < 0.02:
            keys = {generator.randint(-self._options.preloaded_row_count, 0) for _ in range(32)}
        else:
            key_count = generator.choice([1, 1, 1, 2, 8])
            keys = {self._choose_key(generator, writer.index) for _ in range(key_count)}
        return call.method, list(keys - writer.retired_keys)

    def _write_rows(self, writer: _Writer, call: Call) -> bool:
        method, keys = self._choose_write(writer, call)
        if not keys:
            return True
        write = self._execute_write(call, method, writer.index, keys)
        writer.update_keys(write)
        return write.error is None

    def _write_partitioned(self, call: Call) -> bool:
        """A failure needs no delay, because some keys are outside every range on purpose."""
        if (key := self._changer.allocate_key(call.generator)) is not None:
            self._execute_write(call, call.method, 0, [key])
        return True

    def _execute_write(self, call: Call, method: str, writer_index: int, keys: list[int]) -> Write:
        amount = call.generator.randrange(1, MAX_AMOUNT)
        outcomes = [Outcome.UNKNOWN] * len(keys)
        start = time.monotonic_ns()
        write = Write(call.client, method, start, writer_index, keys, amount, outcomes)
        append_event(self._options.output_path, write)
        call.session.execute_write(write)
        write.end = time.monotonic_ns()
        append_event(self._options.output_path, write)
        self._observe_timestamp(write.commit_timestamp)
        return write

    def _change_catalog(self, _: Call) -> bool:
        for change in self._changer.make_next_changes():
            append_event(self._options.output_path, change)
        return True

    def _read_latest(self, key_count: int, call: Call) -> bool:
        writer_index = call.generator.randrange(WRITER_COUNT)
        lower_key = self._choose_key(call.generator, writer_index) - key_count // 2
        read = Read(call.client, call.method, time.monotonic_ns(), lower_key, lower_key + key_count)
        is_complete = self._execute_read(call.session, read)
        self._observe_timestamp(read.timestamp)
        return is_complete

    def _read_past(self, call: Call) -> bool:
        """Reads at, just before or 20 ms after a timestamp that the cluster has returned."""
        if not self._observed_timestamps:
            return False
        timestamp, window_key = choose_recent_item(call.generator, self._observed_timestamps)
        timestamp += call.generator.choice([0, 0, -1, TIMESTAMP_UNITS_PER_SECOND // 50])
        lower_key = _choose_key_in_window(call.generator, window_key, 0) - _WINDOW_KEY_COUNT
        upper_key = lower_key + 2 * _WINDOW_KEY_COUNT
        start = time.monotonic_ns()
        read = Read(call.client, call.method, start, lower_key, upper_key, False, timestamp)
        return self._execute_read(call.session, read)

    def _read_stream(self, call: Call) -> bool:
        read = Read(call.client, call.method, time.monotonic_ns(), MIN_KEY, PARTITIONED_KEY_BASE)
        return self._execute_read(call.session, read)

    def _read_partitioned(self, call: Call) -> bool:
        keys = self._changer.get_used_keys()
        read = Read(call.client, call.method, time.monotonic_ns(), keys.start, keys.stop)
        return self._execute_read(call.session, read)

    def _read_partitioned_past(self, call: Call) -> bool:
        if not self._observed_timestamps:
            return False
        timestamp, _ = choose_recent_item(call.generator, self._observed_timestamps)
        keys = self._changer.get_used_keys()
        start = time.monotonic_ns()
        read = Read(call.client, call.method, start, keys.start, keys.stop, False, timestamp)
        return self._execute_read(call.session, read)

    def _read_final_state(self, session: Session, method: str, client: str) -> bool:
        start = time.monotonic_ns()
        read = Read(client, method, start, MIN_KEY, PARTITIONED_KEY_BASE, is_final=True)
        return session.connect() and self._execute_read(session, read)

    def _execute_read(self, session: Session, read: Read) -> bool:
        session.execute_read(read)
        read.end = time.monotonic_ns()
        append_event(self._options.output_path, read)
        return read.error is None
