"""See journal/bug-write-times-out-across-broken-link-and-truncate.md."""

import subprocess

from cluster_control import BUILD_DIRECTORY
from known_bugs.marks import assert_equal, timing_dependent_bug


# Any change of the servers can change the seed's schedule.
@timing_dependent_bug
def test_a_write_with_a_short_timeout_succeeds():
    command = [BUILD_DIRECTORY / "bin" / "nyala-simulate", "--seed", "104030295"]
    assert_equal(0, subprocess.run(command, check=False).returncode)
