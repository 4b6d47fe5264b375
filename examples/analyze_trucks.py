"""Streams one snapshot of the table that cpp_producer fills into DuckDB.

Usage: python analyze_trucks.py CLUSTER_DIRECTORY
"""

import sys

import duckdb
import nyala


def analyze_trucks(cluster_directory: str) -> None:
    trucks = nyala.connect(cluster_directory).open_table("trucks")
    fast_trucks = trucks.scan(["speed_kmh", "report_count"], [("speed_kmh", ">=", 90)])
    summary = duckdb.from_arrow(fast_trucks).aggregate(
        "count(*), avg(speed_kmh), sum(report_count)"
    )
    for truck_count, average_speed, report_count in summary.fetchall():
        print(f"{truck_count} fast trucks average {average_speed} km/h in {report_count} reports")


if __name__ == "__main__":
    analyze_trucks(sys.argv[1])
