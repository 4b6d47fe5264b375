"""Seeds that the simulator fails. Each ID names a file journal/bug-ID.md."""

import subprocess

import pytest
from cluster_control import BUILD_DIRECTORY
from known_bugs.marks import assert_equal, timing_dependent_bug

SEEDS = {
    "power-loss-in-move-blocks-disk-check": 106004460,
    "hot-rows-time-out-with-many-sessions": 106004938,
    "write-times-out-across-broken-link-and-truncate": 104030295,
    "election-in-truncate-makes-resend-unknown": 106045509,
    "server-timestamp-is-refused-as-future": 102009389,
}


# Any change of the servers can change a seed's schedule.
@timing_dependent_bug
@pytest.mark.parametrize("seed", SEEDS.values(), ids=SEEDS.keys())
def test_seed_passes(seed):
    command = [BUILD_DIRECTORY / "bin" / "nyala-simulate", "--seed", str(seed)]
    assert_equal(0, subprocess.run(command, check=False).returncode)
