"""What the recorder requires of the SQL and native interfaces."""

import random
import time
import zlib
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from typing import Any, Protocol

from history.record import Read, Write
from history.schema import COLUMNS

# Per row of a stream. A slow consumer keeps the stream open across faults.
_STREAM_DELAY_SECONDS = 0.001


@dataclass(frozen=True)
class Target:
    masters: str
    credentials: str
    dsn: str | None
    table: str


class Session(Protocol):
    """Connects on demand. Each call stores its result or its error in the operation."""

    def connect(self) -> bool:
        """Returns whether the session is ready for an operation."""

    def execute_write(self, write: Write) -> None: ...

    def execute_read(self, read: Read) -> None: ...


@dataclass(frozen=True)
class Call:
    client: str
    session: Session
    method: str
    generator: random.Random


@dataclass(frozen=True)
class Client:
    session: Session
    methods: list[str]
    # Returns false after a failure.
    run_operation: Callable[[Call], bool]
    # Replaces the default delay between two operations.
    delay_seconds: float | None = None


def choose_recent_item[T](generator: random.Random, items: list[T]) -> T:
    """The distance from the end of `items` is distributed log-uniformly."""
    return items[-int(min(len(items), 50_000) ** generator.random())]


def append_rows(read: Read, rows: Iterable[Sequence[Any]]) -> None:
    """Adds `rows` to the result. With padding, stores its checksum and delays the caller."""
    padded_row_count = 0
    for row in rows:
        values = [None if value is None else int(value) for value in row[: len(COLUMNS)]]
        if len(row) > len(COLUMNS):
            values.append(zlib.crc32(row[-1] or b""))
            padded_row_count += bool(row[-1])
        read.rows.append(values)  # type: ignore[arg-type]  # The checker rejects a NULL.
    if not read.is_final:
        time.sleep(padded_row_count * _STREAM_DELAY_SECONDS)
