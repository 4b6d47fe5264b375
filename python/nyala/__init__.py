"""The Python client of Nyala. docs/guide/python-client.md is its manual."""

from nyala.client import Client, connect
from nyala.errors import Error
from nyala.scan import ScanReader
from nyala.table import Snapshot, Table
from nyala.transaction import CommitResult, RejectedRowError, Transaction
from nyala.writer import RowOutcome, WriteError, Writer, WriteResult

__all__ = [
    "Client",
    "CommitResult",
    "Error",
    "RejectedRowError",
    "RowOutcome",
    "ScanReader",
    "Snapshot",
    "Table",
    "Transaction",
    "WriteError",
    "WriteResult",
    "Writer",
    "connect",
]
