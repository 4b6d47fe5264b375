"""Adding a range partition while `nyala backup` runs makes the whole backup fail and delete its
files.

journal/bug-added-range-fails-backup.md has the cause.
"""

import signal
import subprocess

from cluster_control import BUILD_DIRECTORY
from known_bugs.marks import assert_equal, timing_dependent_bug


@timing_dependent_bug
def test_added_range_fails_backup(create_cluster):
    cluster = create_cluster()
    session = cluster.open_connection()
    session.execute("CREATE TABLE accounts (id int PRIMARY KEY, note text)")
    session.execute(
        "INSERT INTO accounts SELECT id, md5(id::text) FROM generate_series(1, 500000) id"
    )
    session.execute(
        "CREATE TABLE events (id int, day date, PRIMARY KEY (id, day)) PARTITION BY RANGE (day)"
    )
    session.execute("SELECT nyala.add_range_partition('events', '2027-01-01', '2027-01-02')")
    session.execute("INSERT INTO events VALUES (1, '2027-01-01')")
    backup_directory = cluster.scratch_directory / "backup"
    backup = subprocess.Popen(
        [BUILD_DIRECTORY / "bin" / "nyala", "backup", backup_directory, "--dir", cluster.directory]
    )
    while backup.poll() is None and not any(backup_directory.glob("table-1.*")):
        pass
    backup.send_signal(signal.SIGSTOP)  # Stands for the duration of a large first table.
    session.execute("SELECT nyala.add_range_partition('events', '2027-01-02', '2027-01-03')")
    backup.send_signal(signal.SIGCONT)
    assert_equal({"exit_status": 0}, {"exit_status": backup.wait()})
