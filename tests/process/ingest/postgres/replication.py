"""One stream of `nyala ingest postgres`, with its own source database and target schema."""

import uuid
from collections import Counter
from contextlib import ExitStack, contextmanager

import psycopg
from cluster_control import wait_until
from ingest_process import IngestProcess


class Replication:
    """The database, the schema and the publication of that schema all have the name `name`."""

    def __init__(self, cluster, source_server, exit_stack, name=None):
        self.name = name or f"source_{uuid.uuid4().hex[:12]}"
        self.cluster = cluster
        self.source_dsn = f"{source_server.dsn} dbname={self.name}"
        self._target_dsn = cluster.get_dsn()
        self._exit_stack = exit_stack

    def _open_connection(self, dsn):
        options = f"-c search_path={self.name} -c TimeZone=UTC -c DateStyle=ISO"
        options += " -c IntervalStyle=postgres -c extra_float_digits=1 -c bytea_output=hex"
        return psycopg.connect(dsn, autocommit=True, options=options)

    @contextmanager
    def open_on_standby(self, standby_server):
        """Yields the same stream with a standby of its source as the source."""
        with ExitStack() as exit_stack:
            yield Replication(self.cluster, standby_server, exit_stack, self.name)

    def connect_to_source(self):
        return self._open_connection(self.source_dsn)

    def connect_to_target(self):
        return self._open_connection(self._target_dsn)

    def run_on_source(self, *transactions):
        """Returns the rows of the last transaction."""
        with self.connect_to_source() as connection:
            return run_transactions(connection, transactions)

    def run_on_target(self, *transactions):
        with self.connect_to_target() as connection:
            return run_transactions(connection, transactions)

    def replace_publication(self, definition):
        self.run_on_source(
            f"DROP PUBLICATION {self.name}; CREATE PUBLICATION {self.name} {definition}"
        )

    def start_ingest(self, *flags, user="postgres", masters=None):
        arguments = [
            "--source",
            f"{self.source_dsn} user={user}",
            "--publication",
            self.name,
            *flags,
        ]
        if masters:
            arguments += ["--dsn", self._target_dsn]
        return self._exit_stack.enter_context(
            IngestProcess(self.cluster, "postgres", *arguments, masters=masters)
        )

    def start_following(self):
        process = self.start_ingest()
        process.wait_for_output("following")
        return process

    def list_slots(self):
        query = "SELECT slot_name FROM pg_replication_slots WHERE database = current_database()"
        return [name for (name,) in self.run_on_source(query)]

    def wait_for_idle_slots(self):
        query = "SELECT 1 FROM pg_replication_slots WHERE active OR temporary"
        wait_until(lambda: not self.run_on_source(query))

    def list_target_tables(self):
        query = f"SELECT tablename FROM pg_tables WHERE schemaname = '{self.name}' ORDER BY 1"
        return [name for (name,) in self.run_on_target(query)]

    def wait_until_current(self, process):
        """Waits until the target has all DDL and transactions that the source has committed."""
        definitions_query = f"""
            SELECT relname, attname FROM pg_class JOIN pg_attribute ON attrelid = pg_class.oid
            WHERE relnamespace = to_regnamespace('{self.name}') AND relkind = 'r'
              AND attnum > 0 AND NOT attisdropped"""
        expected_columns = set(
            self.run_on_source("SELECT tablename, unnest(attnames) FROM pg_publication_tables")
        )
        ((position,),) = self.run_on_source("SELECT pg_logical_emit_message(true, '', '') - '0/0'")
        position_query = f"""
            SELECT 1 FROM public.nyala_ingest_positions WHERE stream = 'postgres:{self.name}'
              AND source_partition = 'lsn' AND source_offset >= {position}"""
        process.wait_until(lambda: set(self.run_on_target(definitions_query)) == expected_columns)
        process.wait_until(lambda: self.run_on_target(position_query))

    def assert_same_rows(self, *table_names):
        for name in table_names:
            query = f"SELECT entry::text FROM {name} entry"
            assert Counter(self.run_on_target(query)) == Counter(self.run_on_source(query))

    def assert_replicated(self, process, *table_names):
        self.wait_until_current(process)
        self.assert_same_rows(*table_names)


def run_transactions(connection, transactions):
    for transaction in transactions:
        cursor = connection.execute(transaction)
    return cursor.fetchall() if cursor.description else None


@contextmanager
def open_replication(cluster, source_server):
    with ExitStack() as exit_stack:
        replication = Replication(cluster, source_server, exit_stack)
        name = replication.name
        with psycopg.connect(source_server.dsn, autocommit=True) as connection:
            connection.execute(f"CREATE DATABASE {name}")
        replication.run_on_source(
            f"CREATE SCHEMA {name}; CREATE PUBLICATION {name} FOR TABLES IN SCHEMA {name}"
        )
        yield replication
    replication.wait_for_idle_slots()
    for slot_name in replication.list_slots():
        replication.run_on_source(f"SELECT pg_drop_replication_slot('{slot_name}')")
    replication.run_on_target(f"DROP SCHEMA IF EXISTS {name} CASCADE")
