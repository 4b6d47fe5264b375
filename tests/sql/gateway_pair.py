"""Two gateways of a shared cluster, of which the second can lag behind the DDL log."""

import os
import signal
import uuid
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import contextmanager

import nyala
import psycopg
from cluster_control import wait_until
from sql.statements import try_statement


class GatewayPair:
    """Gives a test its own schema and role, both called `name`."""

    def __init__(self, cluster):
        self.name = f"test_{uuid.uuid4().hex}"
        self._cluster = cluster
        self._connections = []
        self._executor = ThreadPoolExecutor(16)
        self._client = nyala.connect(cluster.directory)
        self.owner = self.open_session(0)
        self.owner.execute(f"""
            CREATE SCHEMA {self.name}; CREATE ROLE {self.name} LOGIN PASSWORD 'secret';
            GRANT USAGE ON SCHEMA {self.name} TO {self.name}
        """)

    def open_session(self, gateway_index, **options):
        connection = self._cluster.open_connection(
            f"gateway-{gateway_index}", options=f"-c search_path={self.name}", **options
        )
        self._connections.append(connection)
        return connection

    def open_role_session(self, gateway_index):
        return self.open_session(gateway_index, user=self.name, password="secret")

    def open_table(self, name):
        return self._client.open_table(f"{self.name}.{name}")

    def read_column(self, table_name, column_index):
        """Returns the sorted values, without the help of a gateway."""
        try:
            rows = self.open_table(table_name).scan().read_all()
        except nyala.Error as error:
            # A swap can commit between the opening of the table and its scan.
            if error.code != "NOT_FOUND":
                raise
            rows = self.open_table(table_name).scan().read_all()
        return sorted(rows[column_index].to_pylist())

    def start_call(self, function, *arguments):
        """Returns the future of a call that has had time to finish, unless it blocks."""
        future = self._executor.submit(function, *arguments)
        wait([future], timeout=0.3)
        return future

    def start_statement(self, session, statement):
        return self.start_call(try_statement, session, statement)

    @contextmanager
    def pause_replay(self):
        """Keeps gateway-1 from applying DDL. After some seconds, the masters evict it."""
        [(worker_pid,)] = self.open_session(1).execute(
            "SELECT pid FROM pg_stat_activity WHERE backend_type = 'nyala catalog worker'"
        )
        os.kill(worker_pid, signal.SIGSTOP)
        try:
            yield
        finally:
            os.kill(worker_pid, signal.SIGCONT)

    @contextmanager
    def block_replay(self):
        """Keeps gateway-1 from applying DDL for up to 3 s. The masters do not evict it."""
        blocker = self.open_session(1)
        blocker.execute("BEGIN; CREATE VIEW blocker AS SELECT")
        try:
            yield
        finally:
            blocker.close()

    def close(self):
        self._executor.shutdown()
        for connection in self._connections:
            connection.close()
        with self._cluster.open_connection("gateway-0") as connection:
            connection.execute(f"DROP SCHEMA {self.name} CASCADE")
        wait_until(self._accepts_logins)

    def _accepts_logins(self):
        try:
            self._cluster.open_connection("gateway-1").close()
        except psycopg.OperationalError:
            return False
        return True
