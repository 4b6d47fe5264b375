"""The stream of rows that a scan returns."""

from collections.abc import Iterator
from typing import Any, Self

import pyarrow as pa

from nyala import _native
from nyala.errors import Error


class ScanReader:
    """The rows of one snapshot, with the methods of pyarrow.RecordBatchReader.

    DuckDB, Polars and pyarrow accept it as an Arrow stream. It can be read once: a second consumer,
    or a read after the end or after an error, raises Error. A RecordBatchReader cannot do that,
    since it reports such a read as the end of the rows.
    """

    def __init__(self, scanner: _native.Scanner) -> None:
        self._scanner: _native.Scanner | None = scanner
        # Reading now fixes the snapshot before the caller continues.
        first_rows = pa.table(scanner.read_rows())
        self.schema: pa.Schema = first_rows.schema
        self._batches = first_rows.to_batches()
        self._is_at_end = first_rows.num_rows == 0
        self._consumer: dict[str, object] = {}

    def _read_batch(self, consumer: object) -> pa.RecordBatch | None:
        # setdefault is atomic, so one of two concurrent consumers fails.
        if self._consumer.setdefault("first", consumer) is not consumer or self._scanner is None:
            raise Error(
                "INVALID_ARGUMENT",
                "the scan was already read, was closed or has failed; call scan again, or keep the "
                "result of read_all",
            )
        # An exception leaves the reader closed.
        scanner, self._scanner = self._scanner, None
        if not self._batches and not self._is_at_end:
            rows = pa.table(scanner.read_rows())
            self._batches = rows.to_batches() if rows.num_rows > 0 else []
        if not self._batches:
            return None
        self._scanner = scanner
        return self._batches.pop(0)

    def read_next_batch(self) -> pa.RecordBatch:
        """Raises StopIteration at the end."""
        batch = self._read_batch(None)
        if batch is None:
            raise StopIteration
        return batch

    def read_all(self) -> pa.Table:
        return pa.Table.from_batches(list(self), self.schema)

    def read_pandas(self, **options: Any) -> Any:
        return self.read_all().to_pandas(**options)

    def close(self) -> None:
        self._scanner = None

    def __iter__(self) -> Iterator[pa.RecordBatch]:
        return self

    def __next__(self) -> pa.RecordBatch:
        return self.read_next_batch()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def __arrow_c_schema__(self) -> object:
        return self.schema.__arrow_c_schema__()

    def __arrow_c_stream__(self, requested_schema: object = None) -> object:
        consumer = object()
        batches = iter(lambda: self._read_batch(consumer), None)
        reader = pa.RecordBatchReader.from_batches(self.schema, batches)
        return reader.__arrow_c_stream__(requested_schema)
