"""The test table, whose rows identify the writes that they contain.

Each writer has its own column, and a write adds a random amount to that column and to `total`.
A writer never writes to a row again after an unknown outcome on it. So every correct value of its
column is the sum of a prefix of its writes to the row, and the value determines the prefix.

Rows with negative keys are loaded before the history starts. Their padding makes a row stream
larger than a client's read-ahead, so that a fault interrupts it. A row from OWNED_KEY_BASE up has
one writer, which may delete it as its last write to it. Keys below MIN_KEY are never read.

Keys from PARTITIONED_KEY_BASE up belong to a second table with the same columns, which is truncated
and whose ranges are added and dropped. Each of them is written once.
"""

import hashlib

WRITER_COUNT = 7
WRITER_COLUMNS = [f"writer_{writer_index}" for writer_index in range(WRITER_COUNT)]
INCREMENTED_COLUMNS = [*WRITER_COLUMNS, "total"]
COLUMNS = ["id", *INCREMENTED_COLUMNS, "last_amount"]
PADDING_BYTES = 32 * 1024
MAX_AMOUNT = 2**36
MIN_KEY = -(2**31)
OWNED_KEY_BASE = 2**30
PARTITIONED_KEY_BASE = 2**31
MAX_KEY = 2**32
RANGE_KEY_COUNT = 128
DEFAULT_HISTORY_WINDOW_SECONDS = 60
TIMESTAMP_UNITS_PER_SECOND = 1024 * 10**6

# The values of COLUMNS. A row from a stream also has the CRC-32 of its padding.
type Row = list[int]


def make_write_row(key: int, writer_index: int, amount: int) -> Row:
    increments = [amount if index == writer_index else 0 for index in range(WRITER_COUNT)]
    return [key, *increments, amount, amount]


def make_padding(key: int) -> bytes:
    return hashlib.shake_128(str(key).encode()).digest(PADDING_BYTES) if key < 0 else b""
