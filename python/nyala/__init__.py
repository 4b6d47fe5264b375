"""The Python client of Nyala. docs/guide/python-client.md is its manual."""

from importlib.util import find_spec

# Another version of Python does not find the extension module, and may not parse the other modules.
if find_spec("nyala._native") is None:
    raise ImportError("nyala has no extension module for this interpreter: it needs Python 3.12")

from nyala.changes import ChangeBatch, Consumer
from nyala.client import Client, connect
from nyala.errors import Error
from nyala.scan import ScanReader
from nyala.table import Snapshot, Table
from nyala.transaction import CommitResult, RejectedRowError, Transaction
from nyala.writer import RowOutcome, WriteError, Writer, WriteResult

__all__ = [
    "ChangeBatch",
    "Client",
    "CommitResult",
    "Consumer",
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
