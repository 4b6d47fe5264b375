"""Runs the recorder against a local cluster, and follows its record."""

import contextlib
import os
import subprocess
import sys
import time
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

from cluster_control import BUILD_DIRECTORY, REPOSITORY_DIRECTORY, Cluster, wait_until

from history.record import CatalogChange, Event, EventReader, Header, Read, Write, append_event

_ROLES = ["writer", "row_reader", "range_reader", "past_reader", "stream_reader"]
# The clients with default timeouts.
NATIVE_CLIENTS = [f"native_{role}" for role in _ROLES]
DEFAULT_CLIENTS = [*NATIVE_CLIENTS, *(f"sql_{role}" for role in _ROLES)]
PARTITIONED_CLIENTS = [
    f"{interface}_partitioned_{role}"
    for interface in ("native", "sql")
    for role in ("writer", "reader", "past_reader")
]


class Workload:
    def __init__(
        self, process: subprocess.Popen[bytes], record_path: Path, changes_catalog: bool
    ) -> None:
        self._changes_catalog = changes_catalog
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

    def wait_for_success(self, clients: Iterable[str] = DEFAULT_CLIENTS) -> None:
        """Returns once each client has completed an operation that began after this call."""
        self._wait_for_operations(clients, lambda operation: operation.error is None)

    def wait_for_write_result(self) -> None:
        """Returns once a write that began after this call has ended, with any outcome."""
        self._wait_for_operations(["native_writer_1s"], lambda _: True)

    def wait_for_catalog_changes(self, kinds: Iterable[str]) -> None:
        """Returns once a change of each kind, begun after this call, has been acknowledged."""
        self._wait_for_operations(kinds, lambda change: change.error is None)

    def _wait_for_operations(
        self, names: Iterable[str], is_accepted: Callable[[Read | Write | CatalogChange], bool]
    ) -> None:
        """`names` are clients, or kinds of catalog changes."""
        start = time.monotonic_ns()
        pending_names = set(names)

        def is_finished() -> bool:
            if (exit_code := self._process.poll()) is not None:
                raise RuntimeError(f"the recorder exited with {exit_code}")
            for event in self._reader.read_new_events():
                if isinstance(event, Read | Write | CatalogChange) and event.start > start:
                    if event.end and is_accepted(event):
                        is_change = isinstance(event, CatalogChange)
                        pending_names.discard(event.kind if is_change else event.client)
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
    environment = {**os.environ, "PYTHONPATH": str(BUILD_DIRECTORY / "python")}
    with subprocess.Popen(command, cwd=REPOSITORY_DIRECTORY / "tests", env=environment) as process:
        try:
            workload = Workload(process, record_path, "--change-catalog" in flags)
            workload.wait_for_success([*DEFAULT_CLIENTS, "native_writer_1s", "native_producer"])
            yield workload
            process.terminate()
            if (exit_code := process.wait()) != 0:
                raise RuntimeError(f"the recorder exited with {exit_code}")
        finally:
            process.kill()
