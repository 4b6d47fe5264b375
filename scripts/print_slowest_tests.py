"""Usage: print_slowest_tests.py REPORT... prints the slowest tests and suites of JUnit reports."""

import sys
from collections import defaultdict
from xml.etree import ElementTree

PRINTED_COUNT = 20


def print_slowest(title: str, seconds_by_name: dict[str, float]) -> None:
    print(f"{title}, of {sum(seconds_by_name.values()):.0f} s in all:")
    for name in sorted(seconds_by_name, key=seconds_by_name.__getitem__)[::-1][:PRINTED_COUNT]:
        print(f"{seconds_by_name[name]:8.1f} s  {name}")


def print_report(path: str) -> None:
    tests: dict[str, float] = {}
    suites: dict[str, float] = defaultdict(float)
    for case in ElementTree.parse(path).iter("testcase"):
        # CTest repeats the full name as the class name.
        name, class_name = case.attrib["name"], case.attrib["classname"]
        suite = ".".join(name.split(".")[:2]) if class_name == name else class_name
        tests[name if class_name == name else f"{suite}.{name}"] = float(case.attrib["time"])
        suites[suite] += float(case.attrib["time"])
    print_slowest(f"The slowest tests in {path}", tests)
    print_slowest(f"The slowest suites in {path}", suites)


if __name__ == "__main__":
    for report_path in sys.argv[1:]:
        print_report(report_path)
