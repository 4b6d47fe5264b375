"""DDL on a partition deadlocks if users of the partition and of its table arrive while it waits.

journal/bugs/fixed/partitions/drop-of-partition-deadlocks.md has the cause.
"""

from concurrent.futures import ThreadPoolExecutor

from cluster_control import wait_until
from known_bugs.marks import assert_equal, deterministic_bug
from sql.statements import try_statement


@deterministic_bug
def test_ddl_of_a_partition_waits_for_both_kinds_of_users(create_cluster):
    cluster = create_cluster(masters=1, tservers=1, memory_limit="256MiB")
    sessions = [cluster.open_connection() for _ in range(6)]
    observer, owner, first_reader, second_reader, partition_reader, table_reader = sessions
    for session in sessions:
        session.execute("SET statement_timeout = '120s'")
    owner.execute("""
        CREATE TABLE t (id int PRIMARY KEY) PARTITION BY RANGE (id);
        CREATE TABLE part PARTITION OF t FOR VALUES FROM (0) TO (9)
    """)

    def wait_for_blocker(process_id, blocker_id):
        query = f"SELECT {blocker_id} = ANY (pg_blocking_pids({process_id}))"
        wait_until(lambda: observer.execute(query).fetchone()[0])

    def start_statement(session, statement, blocker_id):
        process_id = session.info.backend_pid
        future = executor.submit(try_statement, session, statement)
        wait_for_blocker(process_id, blocker_id)
        return future

    owner_id = owner.info.backend_pid
    first_reader.execute("BEGIN; TABLE t")
    with ThreadPoolExecutor() as executor:
        drop = start_statement(owner, "DROP TABLE part", first_reader.info.backend_pid)
        # The drop requests the table's lock only once its earlier users have ended.
        second_reader.execute("BEGIN; TABLE t")
        first_reader.execute("COMMIT")
        wait_for_blocker(owner_id, second_reader.info.backend_pid)
        start_statement(partition_reader, "TABLE part", owner_id)
        table_read = start_statement(table_reader, "BEGIN; TABLE t", owner_id)
        second_reader.execute("COMMIT")
        table_read.result()
        wait_for_blocker(owner_id, table_reader.info.backend_pid)
        read_result = try_statement(table_reader, "TABLE part")
        table_reader.execute("ROLLBACK")
    assert_equal(False, "40P01" in (read_result, drop.result()))
