"""One server without CPU time stalls writes for seconds, although a majority is healthy.

It is the closest small reproduction of journal/bugs/open/unexplained-stalls.md.
"""

import json

from cluster_control import run_nyala
from known_bugs.marks import assert_equal, timing_dependent_bug


@timing_dependent_bug
def test_starved_server_stalls_no_write_for_a_second(tmp_path):
    flags = ["--profile=smoke", "--memory-limit=1GiB", "--duration=8", "--json"]
    flags += ["--tservers=8", "--tablets=96", "--tserver-flag=--threads=2", "--connections=200"]
    fault_flags = ["--fault=busy-server", "--fault-start=1", "--fault-duration=6"]
    result = run_nyala("bench", *flags, "--query-rate=300", *fault_flags, "--work-dir", tmp_path)
    stall_ms = json.loads(result.stdout)["fault"]["longest_write_stall_ms"]
    assert_equal(0, int(stall_ms // 1000))
