"""Prints one machine's cumulative counters as JSON lines, until it is killed.

Usage: sampler.py BUNDLE MACHINE
"""

import json
import os
import re
import sys
import time
import urllib.request
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

from machine import Machine

INTERVAL_SECONDS = 2
SAMPLES_PER_METRICS_REQUEST = 5
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")

Sample = defaultdict[str, float]


def sample_machine(sample: Sample) -> None:
    ticks = Path("/proc/stat").read_text().split()[1:]
    for state, count in zip(CPU_STATES, ticks, strict=False):
        sample[f"cpu:{state}"] = int(count) / TICKS_PER_SECOND
    # A tunnel counts the same bytes as the device below it, so the busiest device is taken.
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        fields = line.replace(":", " ").split()
        for name, index in (("received_bytes", 1), ("sent_bytes", 9)):
            sample[name] = max(sample[name], int(fields[index]))
    names, counts = re.findall(r"^Tcp: (.*)", Path("/proc/net/snmp").read_text(), re.MULTILINE)
    sample["retransmitted_segments"] = int(counts.split()[names.split().index("RetransSegs")])


def sample_tablet_server(sample: Sample, process_id: int) -> None:
    """Adds the seconds for which each pool of threads has run, and has waited for a core."""
    for task in Path(f"/proc/{process_id}/task").iterdir():
        name = re.sub(r"-?\d*\n", "", (task / "comm").read_text())
        run_nanoseconds, wait_nanoseconds, _ = map(int, (task / "schedstat").read_text().split())
        sample[f"thread:{name}"] += run_nanoseconds / 1e9
        sample["core_wait_seconds"] += wait_nanoseconds / 1e9
    lines = Path(f"/proc/{process_id}/io").read_text().splitlines()
    counters = dict(line.split(": ") for line in lines)
    sample["disk_written_bytes"] = int(counters["write_bytes"])
    sample["disk_read_bytes"] = int(counters["read_bytes"])


def sample_metrics(sample: Sample, port: int) -> None:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://127.0.0.1:{port}/metrics", timeout=1) as response:
        page = response.read().decode()
    for name, value in re.findall(r"^(nyala_\w+)(?:\{.*\})? (\S+)$", page, re.MULTILINE):
        if not name.endswith("_bucket"):
            sample[name] += float(value)


def print_samples(machine: Machine) -> None:
    deployment = machine.deployment
    ports = [
        deployment.get_port(machine.name, service)
        for service, names in (
            ("tserver_http", deployment.servers),
            ("gateway_http", deployment.gateways),
        )
        if machine.name in names
    ]
    for index in range(sys.maxsize):
        sample: Sample = defaultdict(float, time=time.time())
        sample_machine(sample)
        # A process may be down, and a thread may exit while it is read.
        with suppress(OSError):
            if process_id := machine.find_process("tserver"):
                sample_tablet_server(sample, process_id)
        for port in ports if index % SAMPLES_PER_METRICS_REQUEST == 0 else []:
            with suppress(OSError):
                sample_metrics(sample, port)
        print(json.dumps({name: round(value, 3) for name, value in sample.items()}), flush=True)
        time.sleep(INTERVAL_SECONDS)


if __name__ == "__main__":
    print_samples(Machine(Path(sys.argv[1]), sys.argv[2]))
