"""Source transactions stay atomic and apply once while every part is killed at random."""

import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import psycopg
from postgres_server import run_postgres_server
from process.ingest.postgres.replication import open_replication

ACCOUNT_COUNT = 200
# `number` is constant, whereas `id` changes.
DEFINITIONS = f"""
    CREATE TABLE accounts (id bigserial PRIMARY KEY, number int UNIQUE, balance bigint,
        note text STORAGE EXTERNAL);
    INSERT INTO accounts (number, balance, note)
        SELECT number, 0, rpad(number::text, 2500) FROM generate_series(1, {ACCOUNT_COUNT}) number;
    CREATE TABLE deposits (amount bigint);
    INSERT INTO deposits SELECT 0 FROM generate_series(1, 100000)"""
DIFFERENCE_QUERY = "SELECT (SELECT sum(balance) FROM accounts) - (SELECT sum(amount) FROM deposits)"
COMPACT_DEPOSITS = """
    LOCK accounts, deposits; SELECT set_config('test.total', sum(amount)::text, true) FROM deposits;
    TRUNCATE deposits; INSERT INTO deposits VALUES (current_setting('test.total')::bigint)"""


def make_transaction(generator):
    if generator.random() < 0.002:
        return COMPACT_DEPOSITS
    number = generator.randint(1, ACCOUNT_COUNT)
    condition = f"WHERE number = {number}"
    amount = generator.randint(1, 1000)
    statements = [
        # Otherwise an update can miss a row that another transaction deletes and inserts again.
        f"SELECT pg_advisory_xact_lock({number})",
        f"UPDATE accounts SET balance = balance + {amount} {condition}",
    ]
    optional_statements = [
        f"UPDATE accounts SET id = DEFAULT {condition}",
        f"UPDATE accounts SET note = rpad('{amount}', {generator.choice([5, 2500])}) {condition}",
        f"WITH removed AS (DELETE FROM accounts {condition} RETURNING *)"
        " INSERT INTO accounts TABLE removed",
        f"SAVEPOINT s; DELETE FROM accounts {condition}; ROLLBACK TO s",
    ]
    statements += generator.choices(optional_statements, [3, 1, 1, 1], k=generator.randrange(4))
    return f"BEGIN; {'; '.join(statements)}; INSERT INTO deposits VALUES ({amount}); COMMIT"


def repeat_until_stopped(stop_event, open_connection, run_step):
    """Returns the number of steps that have succeeded."""
    step_count = 0
    while not stop_event.wait(0.05):
        with (
            suppress(
                psycopg.OperationalError,
                psycopg.errors.UndefinedTable,
                psycopg.errors.SnapshotTooOld,
            ),
            open_connection() as connection,
        ):
            while not stop_event.wait(0.002):
                run_step(connection)
                step_count += 1
    return step_count


def check_balance(connection):
    assert connection.execute(DIFFERENCE_QUERY).fetchone() == (0,)


def test_tables_match_source_after_random_kills(create_cluster):
    seed = random.randrange(1 << 32)
    print(f"seed={seed}")
    generator = random.Random(seed)
    cluster = create_cluster()
    stop_event = threading.Event()
    with (
        run_postgres_server(cluster, wal_level="logical") as server,
        open_replication(cluster, server) as replication,
        ThreadPoolExecutor() as executor,
    ):
        replication.run_on_source(DEFINITIONS)
        processes = [replication.start_ingest()]

        def write_transaction(connection):
            connection.execute(make_transaction(generator))

        def kill_ingest():
            processes.pop(0).kill_process()
            processes.append(replication.start_ingest())

        def crash_source():
            server.stop_server()
            server.start_server()

        def add_column():
            default = generator.choice(["NULL", "1", "random()"])
            name = f"added_{generator.getrandbits(32)}"
            replication.run_on_source(f"ALTER TABLE accounts ADD {name} float DEFAULT {default}")

        def restart_node(role):
            return lambda: cluster.restart_nodes(generator.choice(cluster.list_node_names(role)))

        workers = [
            executor.submit(repeat_until_stopped, stop_event, open_connection, run_step)
            for open_connection, run_step in [
                (replication.connect_to_source, write_transaction),
                (replication.connect_to_source, write_transaction),
                (replication.connect_to_target, check_balance),
            ]
        ]
        try:
            processes[0].wait_for_output("copying")
            kill_ingest()
            processes.append(replication.start_ingest())
            faults = 4 * [kill_ingest] + 2 * [crash_source, add_column]
            faults += map(restart_node, ["master", "tserver", "tserver", "gateway"])
            generator.shuffle(faults)
            for index, inject_fault in enumerate(faults):
                if index % 3 == 2:
                    replication.wait_until_current(processes[0])
                time.sleep(generator.random())
                inject_fault()
            replication.wait_until_current(processes[0])
        finally:
            stop_event.set()
        assert replication.run_on_source(DIFFERENCE_QUERY) == [(0,)]
        assert all(worker.result() > 0 for worker in workers)
        for process in processes:
            replication.wait_until_current(process)
        replication.assert_same_rows("accounts", "deposits")
        processes[0].wait_until(lambda: len(replication.list_slots()) == 1)
