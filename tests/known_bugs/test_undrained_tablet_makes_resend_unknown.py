"""See journal/bug-undrained-tablet-makes-resend-unknown.md."""

import subprocess

from cluster_control import BUILD_DIRECTORY
from known_bugs.marks import assert_equal, timing_dependent_bug


# Any change of the servers can change the seed's schedule.
@timing_dependent_bug
def test_a_resend_has_a_known_outcome_after_a_truncation_and_a_wiped_disk():
    command = [BUILD_DIRECTORY / "bin" / "nyala-simulate", "--seed", "101010213"]
    assert_equal(0, subprocess.run(command, check=False).returncode)
