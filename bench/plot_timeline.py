"""Plots the timeline of a benchmark run. Usage: plot_timeline.py REPORT.json OUTPUT.png"""

import json
import sys
from pathlib import Path

from matplotlib.figure import Figure

GIBIBYTE = 2**30
# Per panel: its title, and per line the label, the keys within an interval and a divisor.
PANELS = {
    "status_board, ms": [
        ("p99", "status_board", "p99_ms", 1),
        ("p50", "status_board", "p50_ms", 1),
    ],
    "Scan CPU, ns per row": [("all queries", "tablet_servers", "scan_ns_per_row", 1)],
    "Acknowledgement, ms": [
        ("p99", "acknowledgements", "p99_ms", 1),
        ("p50", "acknowledgements", "p50_ms", 1),
    ],
    "Memory of all servers, GiB": [("resident", "tablet_servers", "resident_bytes", GIBIBYTE)],
    "Storage of all servers, GiB": [
        ("data files", "metrics", "nyala_disk_bytes", GIBIBYTE),
        ("history", "metrics", "nyala_history_bytes", GIBIBYTE),
        ("WAL", "metrics", "nyala_wal_bytes", GIBIBYTE),
    ],
    "Counts over all servers": [
        ("data files", "metrics", "nyala_data_files", 1),
        ("leases", "metrics", "nyala_snapshot_leases", 1),
    ],
}


def plot_timeline(report_path: Path, output_path: Path) -> None:
    timeline = json.loads(report_path.read_text())["timeline"]
    minutes = [interval["end_seconds"] / 60 for interval in timeline]
    figure = Figure(figsize=(12, 6), layout="constrained")
    for index, (title, lines) in enumerate(PANELS.items()):
        axes = figure.add_subplot(2, 3, index + 1, title=title, xlabel="minutes")
        for label, section, key, divisor in lines:
            axes.plot(
                minutes, [interval[section][key] / divisor for interval in timeline], label=label
            )
        axes.set_ylim(bottom=0)
        axes.legend()
    figure.savefig(output_path, dpi=90)


if __name__ == "__main__":
    plot_timeline(Path(sys.argv[1]), Path(sys.argv[2]))
