"""What the recorder requires of the SQL and native interfaces."""

import time
import zlib
from collections.abc import Iterable, Sequence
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
