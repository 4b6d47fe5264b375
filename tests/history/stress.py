"""Runs a random sequence of faults on a new local cluster."""

import contextlib
import itertools
import random
import time
from pathlib import Path

from cluster_control import Cluster

from history.faults import GATEWAY_FAULTS, MINORITY_FAULTS, OPERATIONS, OUTAGE_FAULTS, FaultDriver
from history.workload import run_workload

# These require progress without the masters, which a client with an outdated schema cannot make.
_MASTER_OUTAGES = [
    FaultDriver.kill_all_masters_and_minority,
    FaultDriver.wipe_master_disk,
    FaultDriver.restore_master_disk,
]


def run_random_faults(directory: Path, seed: int, duration_seconds: float) -> None:
    """Leaves the record, history.jsonl, and the stopped cluster in `directory`."""
    generator = random.Random(seed)
    options = {
        "tservers": generator.choice([3, 3, 5]),
        "gateways": 2,
        # The lower limit causes frequent flushes, compactions and replica copies.
        "memory_limit": generator.choice(["256MiB", "1GiB"]),
        "master_flag": f"--repair-grace-seconds={generator.choice([3, 30])}",
    }
    # The shorter window makes the servers discard history, and the streams depend on leases.
    flags = [f"--seed={seed}", "--transactions", f"--history-window={generator.choice([10, 60])}"]
    faults = [*OPERATIONS, *MINORITY_FAULTS, *OUTAGE_FAULTS, *GATEWAY_FAULTS]
    if generator.random() < 0.5:
        flags.append(generator.choice(["--change-catalog", "--ddl-transactions"]))
        faults = [fault for fault in faults if fault not in _MASTER_OUTAGES]
    flags.append("--dashboards")
    generator.shuffle(faults)
    print(flags, options, flush=True)
    directory.mkdir(parents=True)
    cluster = Cluster(directory)
    try:
        cluster.start_cluster(**options)
        with run_workload(cluster, directory / "history.jsonl", *flags) as workload:
            driver = FaultDriver(cluster, workload, seed, generator.choice([0, 2, 8]))
            deadline = time.monotonic() + duration_seconds
            for inject_fault in itertools.cycle(faults):
                if time.monotonic() > deadline:
                    break
                print(time.strftime("%T"), inject_fault.__name__, flush=True)
                is_stalled = generator.random() < 0.75
                with driver.stall_servers(0.1) if is_stalled else contextlib.nullcontext():
                    inject_fault(driver)
                    workload.wait_for_success()
            driver.replace_master()
            workload.wait_for_success()
        driver.check_convergence()
    finally:
        cluster.stop_cluster()
