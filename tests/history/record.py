"""The events of a history and their JSON-lines file.

`start` and `end` are nanoseconds of the recording machine's monotonic clock, so no wall clock
affects a check. Timestamps are the cluster's.
"""

import json
import os
from collections.abc import Iterator
from dataclasses import dataclass, field
from enum import StrEnum
from pathlib import Path

from history.dashboard_schema import ParcelRow
from history.schema import DEFAULT_HISTORY_WINDOW_SECONDS, Row

FORMAT_VERSION = 1


class Outcome(StrEnum):
    APPLIED = "applied"
    NOT_APPLIED = "not_applied"
    UNKNOWN = "unknown"


@dataclass
class Header:
    table: str
    seed: int
    preloaded_row_count: int
    clients: list[str]
    history_window_seconds: int = DEFAULT_HISTORY_WINDOW_SECONDS
    format_version: int = FORMAT_VERSION


@dataclass
class Write:
    """Recorded before it is sent, without `end`, and again with its result."""

    client: str
    method: str
    start: int
    writer_index: int
    keys: list[int]
    amount: int
    outcomes: list[Outcome]
    end: int | None = None
    commit_timestamp: int | None = None
    # If false, `commit_timestamp` is only an upper bound, as for a batch over several tablets.
    is_timestamp_exact: bool = False
    error: str | None = None

    @property
    def is_delete(self) -> bool:
        return self.method == "delete"


@dataclass
class Read:
    """A read of the keys in [lower_key, upper_key). With `error`, `rows` may be incomplete."""

    client: str
    method: str
    start: int
    lower_key: int
    upper_key: int
    # If false, the client chose `timestamp`.
    is_latest: bool = True
    timestamp: int | None = None
    # Whether it reads the whole table after all writers have stopped.
    is_final: bool = False
    end: int | None = None
    rows: list[Row] = field(default_factory=list)
    error: str | None = None


@dataclass
class CatalogChange:
    """A DDL statement, which removes the rows in [lower_key, upper_key) if it takes effect."""

    kind: str
    start: int
    end: int
    lower_key: int
    upper_key: int
    # With an error, the outcome is unknown.
    error: str | None = None

    def covers_key(self, key: int) -> bool:
        return self.lower_key <= key < self.upper_key


@dataclass
class Fault:
    """An interval throughout which the fault was in effect."""

    name: str
    nodes: list[str]
    start: int
    end: int
    # Whether no tablet had a running majority.
    is_majority_down: bool = False


@dataclass
class Transaction:
    """Adds the amount of `number` to the counters `keys` of the ledger (see ledger_schema.py)."""

    client: str
    method: str
    start: int
    number: int
    keys: list[int]
    # Pairs of a counter's key and the value that it was told the counter had before it.
    prior_values: list[list[int]] = field(default_factory=list)
    # The register that it sets, if that holds a lower version.
    guard_key: int | None = None
    guard_version: int = 0
    # What it was told about the register, by a row count or a duplicate key error.
    has_passed_guard: bool | None = None
    outcome: Outcome = Outcome.UNKNOWN
    end: int = 0
    commit_timestamp: int | None = None
    error: str | None = None


@dataclass
class LedgerRead:
    """A read of the ledger's keys in [lower_key, upper_key), which may be in several tables."""

    client: str
    method: str
    start: int
    lower_key: int
    upper_key: int
    is_latest: bool = True
    timestamp: int | None = None
    is_final: bool = False
    end: int = 0
    rows: list[Row] = field(default_factory=list)
    error: str | None = None


@dataclass
class DdlTransaction:
    """Gives `subject` the value `value`, which no other one gives it (see ddl_clients.py)."""

    client: str
    method: str
    start: int
    subject: str
    value: int
    outcome: Outcome = Outcome.UNKNOWN
    end: int = 0
    error: str | None = None


@dataclass
class DdlProbe:
    """Observes `subject` through one gateway or a native client."""

    client: str
    start: int
    subject: str
    # Pairs of a value and the number of rows that had it.
    value_counts: list[list[int]] = field(default_factory=list)
    expected_row_count: int = 1
    end: int = 0
    error: str | None = None


@dataclass
class DashboardChange:
    """An atomic change of the dashboards' table (see dashboard_schema.py), with its retries."""

    client: str
    method: str
    start: int
    writer_index: int
    number: int
    # The columns that it writes. `rows` have all, as they are afterwards.
    columns: list[str] = field(default_factory=list)
    rows: list[ParcelRow] = field(default_factory=list)
    deleted_keys: list[int] = field(default_factory=list)
    end: int = 0
    attempt_errors: list[str] = field(default_factory=list)
    # Known only if the first attempt succeeded.
    commit_timestamp: int | None = None
    # That of the last attempt, if the recording ended before one succeeded.
    error: str | None = None


@dataclass
class DashboardQuery:
    client: str
    method: str
    start: int
    name: str
    parameters: dict[str, int]
    is_latest: bool = True
    timestamp: int | None = None
    end: int = 0
    rows: list[list[int | str | None]] = field(default_factory=list)
    error: str | None = None


type Request = (
    Write
    | Read
    | Transaction
    | LedgerRead
    | DdlTransaction
    | DdlProbe
    | DashboardChange
    | DashboardQuery
)
type Event = Header | CatalogChange | Fault | Request

REQUEST_TYPES = (
    Write,
    Read,
    Transaction,
    LedgerRead,
    DdlTransaction,
    DdlProbe,
    DashboardChange,
    DashboardQuery,
)
_EVENT_TYPES = {
    event_type.__name__: event_type for event_type in (Header, CatalogChange, Fault, *REQUEST_TYPES)
}


def append_event(path: Path, event: Event) -> None:
    """Appends one line with one system call, so that threads and processes can share `path`."""
    line = json.dumps({"type": type(event).__name__, **vars(event)}, separators=(",", ":"))
    data = f"{line}\n".encode()
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o644)
    try:
        if (written_bytes := os.write(descriptor, data)) != len(data):
            raise OSError(f"wrote {written_bytes} of {len(data)} bytes to {path}")
    finally:
        os.close(descriptor)


class EventReader:
    """Reads a file that may still be growing."""

    def __init__(self, path: Path, offset: int = 0) -> None:
        self._path = path
        self._offset = offset

    def read_new_events(self) -> Iterator[Event]:
        with self._path.open("rb") as file:
            file.seek(self._offset)
            for line in file:
                if not line.endswith(b"\n"):
                    return
                self._offset += len(line)
                fields = json.loads(line)
                yield _EVENT_TYPES[fields.pop("type")](**fields)


@dataclass
class History:
    header: Header
    writes: list[Write]
    reads: list[Read]
    faults: list[Fault]
    catalog_changes: list[CatalogChange] = field(default_factory=list)
    transactions: list[Transaction] = field(default_factory=list)
    ledger_reads: list[LedgerRead] = field(default_factory=list)
    ddl_transactions: list[DdlTransaction] = field(default_factory=list)
    ddl_probes: list[DdlProbe] = field(default_factory=list)
    dashboard_changes: list[DashboardChange] = field(default_factory=list)
    dashboard_queries: list[DashboardQuery] = field(default_factory=list)

    def list_requests(self) -> list[Request]:
        requests: list[Request] = [*self.writes, *self.reads, *self.transactions]
        requests += [*self.ledger_reads, *self.ddl_transactions, *self.ddl_probes]
        return [*requests, *self.dashboard_changes, *self.dashboard_queries]


def load_history(path: Path) -> History:
    events = list(EventReader(path).read_new_events())
    if not events or not isinstance(header := events[0], Header):
        raise ValueError(f"{path} does not start with a header")
    if header.format_version != FORMAT_VERSION:
        raise ValueError(f"{path} has version {header.format_version}, expected {FORMAT_VERSION}")
    writes = {(event.client, event.start): event for event in events if isinstance(event, Write)}
    return History(
        header,
        list(writes.values()),
        [event for event in events if isinstance(event, Read)],
        [event for event in events if isinstance(event, Fault)],
        [event for event in events if isinstance(event, CatalogChange)],
        [event for event in events if isinstance(event, Transaction)],
        [event for event in events if isinstance(event, LedgerRead)],
        [event for event in events if isinstance(event, DdlTransaction)],
        [event for event in events if isinstance(event, DdlProbe)],
        [event for event in events if isinstance(event, DashboardChange)],
        [event for event in events if isinstance(event, DashboardQuery)],
    )
