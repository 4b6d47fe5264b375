"""Stops each tablet server for a moment, again and again, as a busy shared machine does."""

import contextlib
import os
import random
import signal
import threading
import time
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster_control import Cluster

_MIN_STALL_SECONDS = 0.02
_MAX_STALL_SECONDS = 0.1


class StallInjector:
    """Other faults may kill and restart the servers meanwhile."""

    def __init__(self, cluster: Cluster, seed: int) -> None:
        self._cluster = cluster
        self._seed = seed
        self._locks: dict[str, threading.Lock] = defaultdict(threading.Lock)
        self.stall_count = 0

    @contextlib.contextmanager
    def exempt_nodes(self, nodes: list[str]) -> Iterator[None]:
        """The end of a stall would resume a node that another fault has paused."""
        with contextlib.ExitStack() as stack:
            for node in nodes:
                stack.enter_context(self._locks[node])
            yield

    @contextlib.contextmanager
    def stall_nodes(self, nodes: list[str], fraction: float) -> Iterator[None]:
        """Stops each node independently, for `fraction` of the time."""
        should_stop = threading.Event()
        with ThreadPoolExecutor(len(nodes)) as executor:
            futures = [
                executor.submit(self._repeat_stalls, node, self._locks[node], fraction, should_stop)
                for node in nodes
            ]
            try:
                yield
            finally:
                should_stop.set()
        for future in futures:
            future.result()

    def _repeat_stalls(
        self, node: str, lock: threading.Lock, fraction: float, should_stop: threading.Event
    ) -> None:
        generator = random.Random(f"{self._seed} {node}")
        mean_gap_seconds = (_MIN_STALL_SECONDS + _MAX_STALL_SECONDS) / 2 * (1 - fraction) / fraction
        while not should_stop.wait(generator.expovariate(1 / mean_gap_seconds)):
            # The node may be down, or may die during the stall.
            with lock, contextlib.suppress(ProcessLookupError, FileNotFoundError):
                self._stall_node(node, generator.uniform(_MIN_STALL_SECONDS, _MAX_STALL_SECONDS))

    def _stall_node(self, node: str, seconds: float) -> None:
        directory = self._cluster.directory.resolve()
        for pid in (directory / "run" / f"{node}.pid").read_text().split()[:1]:
            # Another process may have the ID of a node that was killed.
            if f"={directory / node}\0" in Path(f"/proc/{pid}/cmdline").read_text():
                os.kill(int(pid), signal.SIGSTOP)
                time.sleep(seconds)
                os.kill(int(pid), signal.SIGCONT)
                self.stall_count += 1
