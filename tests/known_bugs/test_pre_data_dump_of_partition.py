"""pg_dump --section=pre-data of a partition gives 0A000.

journal/bugs/open/partition-is-a-view.md has the cause.
"""

import subprocess

from known_bugs.marks import assert_equal, deterministic_bug
from sql.client_programs import run_program


@deterministic_bug
def test_pre_data_section_of_a_partition_is_dumped(create_cluster):
    cluster = create_cluster(masters=1, tservers=1, memory_limit="256MiB")
    cluster.open_connection().execute("""
        CREATE TABLE t (id int PRIMARY KEY) PARTITION BY RANGE (id);
        CREATE TABLE part PARTITION OF t FOR VALUES FROM (0) TO (9)
    """)
    command = ["pg_dump", "--table=part", "--dbname", cluster.get_dsn()]
    run_program(*command, "--schema-only")
    result = subprocess.run([*command, "--section=pre-data"], capture_output=True, timeout=300)
    assert_equal((0, b""), (result.returncode, result.stderr))
