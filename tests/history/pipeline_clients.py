"""Clients that keep many small submissions of one C++ session in flight, so that they merge."""

import itertools
import random
import subprocess
import time
from functools import partial
from pathlib import Path

import nyala
import pyarrow as pa
from cluster_control import BUILD_DIRECTORY
from nyala.writer import OperationKind

from history.native_session import NativeSession
from history.pipeline_checker import BURST_KEY_COUNT
from history.record import Burst, BurstRead, append_event
from history.schema import MAX_AMOUNT
from history.session import Call, Client, Target

# A key has at most 2 ** _WRITES_PER_KEY possible rows after unknown outcomes.
_WRITES_PER_KEY = 8
_KINDS = ["UPSERT", "UPSERT", "UPSERT", "UPDATE", "UPDATE", "INSERT", "DELETE"]
_BURST_DELAY_SECONDS = 0.05


def _choose_submissions(
    generator: random.Random, lower_key: int
) -> list[tuple[str, int, list[int]]]:
    submissions = []
    for _ in range(_WRITES_PER_KEY):
        keys = generator.sample(range(lower_key, lower_key + BURST_KEY_COUNT), BURST_KEY_COUNT)
        for batch in itertools.batched(keys, generator.choice([1, 2, 3, 5])):
            amount = generator.randrange(1, MAX_AMOUNT)
            submissions.append((generator.choice(_KINDS), amount, list(batch)))
    return submissions


class _PipelinedSession(NativeSession):
    """Writes through pipelined_writer_main.cc, which exits when this process closes its input."""

    _process: subprocess.Popen[str] | None = None

    def connect(self) -> bool:
        if self._process is None:
            target = self._target
            program = BUILD_DIRECTORY / "bin" / "nyala-pipelined-writer"
            command = [program, f"{target.table}_bursts", target.credentials]
            process = subprocess.Popen(
                command + target.masters.split(","),
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                text=True,
            )
            if process.stdout.readline() != "ready\n":
                process.communicate()
                return False
            self._process = process
        return super().connect()

    def execute_burst(self, burst: Burst, generator: random.Random) -> None:
        submissions = _choose_submissions(generator, burst.lower_key)
        for kind, amount, keys in submissions:
            is_affected = generator.random() < 0.2
            timeout_milliseconds = 2 if burst.method == "timeouts" and is_affected else 30_000
            is_cancelled = int(burst.method == "cancellations" and is_affected)
            delay_microseconds = generator.choice([0, 0, 0, 20, 200])
            fields = [amount, timeout_milliseconds, delay_microseconds, is_cancelled]
            print(OperationKind[kind].value, *fields, *keys, file=self._process.stdin)
        print(file=self._process.stdin, flush=True)
        for kind, amount, keys in submissions:
            for key, outcome in zip(keys, self._process.stdout.readline().split(), strict=True):
                burst.operations.append((key, kind, amount, nyala.RowOutcome(int(outcome)).name))


class PipelineClients:
    """Thread-safe: each client runs in its own thread."""

    def __init__(self, target: Target, output_path: Path) -> None:
        self._target = target
        self._output_path = output_path
        self._table = f"{target.table}_bursts"
        self._lower_keys = itertools.count(step=BURST_KEY_COUNT)

    def list_creation_statements(self) -> list[str]:
        return [
            f"CREATE TABLE IF NOT EXISTS {self._table} (id bigint PRIMARY KEY, total bigint, "
            "last_amount bigint) WITH (tablets = 4)"
        ]

    def make_clients(self) -> dict[str, Client]:
        clients = {}
        for name, methods in {
            "pipeline_writer": ["default"],
            "pipeline_interrupted_writer": ["timeouts", "cancellations"],
        }.items():
            session = _PipelinedSession(self._target, 30)
            write_burst = partial(self._write_burst, session)
            clients[name] = Client(session, methods, write_burst, _BURST_DELAY_SECONDS)
        return clients

    def read_final_state(self, client: str) -> bool:
        session = NativeSession(self._target, 30)
        read = BurstRead(client, time.monotonic_ns(), 0, next(self._lower_keys), is_final=True)
        return session.connect() and self._execute_read(session, read)

    def _write_burst(self, session: _PipelinedSession, call: Call) -> bool:
        burst = Burst(call.client, call.method, time.monotonic_ns(), next(self._lower_keys))
        session.execute_burst(burst, call.generator)
        burst.end = time.monotonic_ns()
        append_event(self._output_path, burst)
        upper_key = burst.lower_key + BURST_KEY_COUNT
        return self._execute_read(
            session, BurstRead(call.client, burst.end, burst.lower_key, upper_key)
        )

    def _execute_read(self, session: NativeSession, read: BurstRead) -> bool:
        filters = [("id", ">=", read.lower_key), ("id", "<", read.upper_key)]
        try:
            reader = session.open_table(self._table).scan(["id", "total", "last_amount"], filters)
            read.rows = [list(row.values()) for row in reader.read_all().to_pylist()]
        except (nyala.Error, pa.ArrowException, OSError) as error:
            read.error = str(error)
        read.end = time.monotonic_ns()
        append_event(self._output_path, read)
        return read.error is None
