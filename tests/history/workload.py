"""Runs the recorder against a local cluster, and follows its record."""

import contextlib
import os
import subprocess
import sys
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path

from cluster_control import REPOSITORY_DIRECTORY, Cluster, wait_until

from history.record import (
    REQUEST_TYPES,
    CatalogChange,
    DdlTransaction,
    Event,
    EventReader,
    Header,
    History,
    Request,
    append_event,
)

_ROLES = ["writer", "row_reader", "range_reader", "past_reader", "stream_reader"]
# The clients with default timeouts.
NATIVE_CLIENTS = [f"native_{role}" for role in _ROLES]
DEFAULT_CLIENTS = [*NATIVE_CLIENTS, *(f"sql_{role}" for role in _ROLES)]
PARTITIONED_CLIENTS = [
    f"{interface}_partitioned_{role}"
    for interface in ("native", "sql")
    for role in ("writer", "reader", "past_reader")
]
LEDGER_CLIENTS = [
    "ledger_sql_writer_0",
    "ledger_native_writer",
    "ledger_sql_reader",
    "ledger_native_reader",
]
DASHBOARD_CLIENTS = [
    "dashboard_sql_writer",
    "dashboard_native_writer",
    *(f"dashboard_reader_{index}" for index in range(5)),
]
DDL_PROBES = ["ddl_probe_0", "ddl_probe_1", "ddl_probe_native"]


def _is_conflict(request: Request) -> bool:
    """A REPEATABLE READ transaction fails if another writer changed one of its rows."""
    return request.method == "repeatable_block" and "could not serialize" in request.error


def list_failed_requests(history: History) -> list[tuple[str, str, str]]:
    """Returns the writes and latest reads that failed although they had default timeouts."""
    reads = [read for read in (*history.reads, *history.dashboard_queries) if read.is_latest]
    failures = [
        (request.client, request.method, request.error)
        for request in (*reads, *history.writes)
        if request.error and not _is_conflict(request)
    ]
    failures += [
        (change.client, change.method, error)
        for change in history.dashboard_changes
        for error in change.attempt_errors
    ]
    return [failure for failure in failures if failure[0] in DEFAULT_CLIENTS + DASHBOARD_CLIENTS]


def _get_event_name(event: Request | CatalogChange) -> str:
    if isinstance(event, CatalogChange):
        return event.kind
    return event.method if isinstance(event, DdlTransaction) else event.client


class Workload:
    def __init__(
        self, process: subprocess.Popen[bytes], record_path: Path, flags: Sequence[str]
    ) -> None:
        self._changes_catalog = "--change-catalog" in flags or "--ddl-transactions" in flags
        self._default_clients = DEFAULT_CLIENTS + (
            LEDGER_CLIENTS if "--transactions" in flags else []
        )
        if "--dashboards" in flags:
            self._default_clients += DASHBOARD_CLIENTS
        self._process = process
        self._record_path = record_path
        self._reader = EventReader(record_path)

    def append_event(self, event: Event) -> None:
        append_event(self._record_path, event)

    def get_table_name(self) -> str:
        header = next(EventReader(self._record_path).read_new_events())
        assert isinstance(header, Header)
        return header.table

    def is_changing_catalog(self) -> bool:
        return self._changes_catalog and self._process.poll() is None

    def wait_for_success(self, clients: Iterable[str] = ()) -> None:
        """Returns once each client has completed an operation that began after this call.

        The default is the clients with default timeouts, other than those of catalog changes.
        """
        self._wait_for_operations(
            clients or self._default_clients, lambda operation: operation.error is None
        )

    def wait_for_write_result(self) -> None:
        """Returns once a write that began after this call has ended, with any outcome."""
        self._wait_for_operations(["native_writer_1s"], lambda _: True)

    def wait_for_catalog_changes(self, kinds: Iterable[str]) -> None:
        """Returns once a change of each kind, begun after this call, has been acknowledged."""
        self._wait_for_operations(kinds, lambda change: change.error is None)

    def wait_for_ddl_transactions(self, methods: Iterable[str]) -> None:
        """Returns once each method, begun after this call, has been acknowledged."""
        self._wait_for_operations(methods, lambda change: change.error is None)

    def _wait_for_operations(
        self, names: Iterable[str], is_accepted: Callable[[Request | CatalogChange], bool]
    ) -> None:
        """`names` are clients, kinds of catalog changes, or methods of DDL transactions."""
        start = time.monotonic_ns()
        pending_names = set(names)

        def is_finished() -> bool:
            if (exit_code := self._process.poll()) is not None:
                raise RuntimeError(f"the recorder exited with {exit_code}")
            for event in self._reader.read_new_events():
                if isinstance(event, (*REQUEST_TYPES, CatalogChange)) and event.start > start:
                    if event.end and is_accepted(event):
                        pending_names.discard(_get_event_name(event))
            return not pending_names

        try:
            wait_until(is_finished)
        except TimeoutError as error:
            raise TimeoutError(f"no progress of {sorted(pending_names)}") from error


@contextlib.contextmanager
def run_workload(cluster: Cluster, record_path: Path, *flags: str) -> Iterator[Workload]:
    """Records until the block ends. `flags` are those of `python -m history record`."""
    status = cluster.get_status()
    command = [
        *(sys.executable, "-m", "history", "record", "--duration=1e6", f"--output={record_path}"),
        f"--masters={','.join(status['masters'])}",
        f"--credentials={status['credentials_directory']}",
        f"--dsn={status['dsn']}",
        *flags,
    ]
    record_path.touch(exist_ok=False)
    environment = {**os.environ, "PYTHONPATH": os.pathsep.join(sys.path)}
    with subprocess.Popen(command, cwd=REPOSITORY_DIRECTORY / "tests", env=environment) as process:
        try:
            workload = Workload(process, record_path, flags)
            workload.wait_for_success(["native_writer_1s", "native_producer"])
            workload.wait_for_success()
            yield workload
            process.terminate()
            if (exit_code := process.wait()) != 0:
                raise RuntimeError(f"the recorder exited with {exit_code}")
        finally:
            process.kill()
