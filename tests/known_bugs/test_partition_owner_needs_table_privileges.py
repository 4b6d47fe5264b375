"""A partition gives 42501 while its owner has no privileges on its table.

journal/bugs/open/partition-owner-needs-table-privileges.md has the cause.
"""

from known_bugs.marks import assert_equal, deterministic_bug
from sql.statements import try_statement


@deterministic_bug
def test_owner_of_only_a_partition_reads_it(create_cluster):
    session = create_cluster(masters=1, tservers=1, memory_limit="256MiB").open_connection()
    session.execute("""
        CREATE ROLE tenant; CREATE TABLE t (id int PRIMARY KEY) PARTITION BY RANGE (id);
        CREATE TABLE part PARTITION OF t FOR VALUES FROM (0) TO (9);
        ALTER TABLE part OWNER TO tenant
    """)
    session.execute("SET ROLE tenant")
    assert_equal([], try_statement(session, "TABLE part"))
