"""Runs a random sequence of faults on a new local cluster."""

import itertools
import random
import time
from pathlib import Path

from cluster_control import Cluster

from history.faults import MINORITY_FAULTS, OPERATIONS, OUTAGE_FAULTS, FaultDriver
from history.workload import run_workload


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
    flags = [f"--seed={seed}", f"--history-window={generator.choice([10, 60])}"]
    flags += generator.choice([[], ["--change-catalog"]])
    print(flags, options, flush=True)
    directory.mkdir(parents=True)
    cluster = Cluster(directory)
    try:
        cluster.start_cluster(**options)
        with run_workload(cluster, directory / "history.jsonl", *flags) as workload:
            driver = FaultDriver(cluster, workload, seed, generator.choice([0, 2, 8]))
            deadline = time.monotonic() + duration_seconds
            faults = [*OPERATIONS, *MINORITY_FAULTS, *OUTAGE_FAULTS, FaultDriver.restart_gateways]
            generator.shuffle(faults)
            for inject_fault in itertools.cycle(faults):
                if time.monotonic() > deadline:
                    break
                print(time.strftime("%T"), inject_fault.__name__, flush=True)
                inject_fault(driver)
                workload.wait_for_success()
            driver.replace_master()
            workload.wait_for_success()
        driver.check_convergence()
    finally:
        cluster.stop_cluster()
