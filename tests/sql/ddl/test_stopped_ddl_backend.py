"""A backend that makes no progress loses its turn in the DDL queue."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor

import nyala
from cluster_control import wait_until
from sql.ddl.test_ddl_queue import make_busy_loop
from sql.statements import try_statement


def test_stopped_backend_loses_its_turn(create_cluster):
    cluster = create_cluster(masters=1, tservers=1, gateways=2)
    holder, observer, other = (cluster.open_connection(f"gateway-{index}") for index in (0, 0, 1))
    holder.execute("CREATE TABLE a (id int); CREATE TABLE b (id int)")
    other.execute("SET lock_timeout = '30s'")
    backend_pid = holder.info.backend_pid
    statements = f"BEGIN; DROP TABLE a; SET application_name = 'busy'; {make_busy_loop(600)}"
    is_busy = "SELECT FROM pg_stat_activity WHERE application_name = 'busy'"
    with ThreadPoolExecutor() as executor:
        executor.submit(try_statement, holder, statements)
        wait_until(lambda: observer.execute(is_busy).fetchall())
        os.kill(backend_pid, signal.SIGSTOP)
        try:
            outcome = try_statement(other, "DROP TABLE b")
        finally:
            os.kill(backend_pid, signal.SIGTERM)
            os.kill(backend_pid, signal.SIGCONT)
    # The entry is logged, but the stopped backend can delay its replay beyond the commit timeout.
    assert outcome in ["DROP TABLE", "40003"]
    assert nyala.connect(cluster.directory).list_tables() == ["a"]
