"""The cancellation of a large commit, or the death of its client, ends its dry run."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from cluster_control import wait_until
from faults.dry_runs import DRY_RUN_MESSAGE, interrupt_dry_run, make_slow_increment, try_upsert


@pytest.mark.parametrize("tablet_count", [1, 2, 40])
def test_table_is_available_after_the_client_of_a_dry_run_dies(create_cluster, tablet_count):
    cluster = create_cluster(masters=1, tservers=1, gateways=2, memory_limit="1GiB")
    cluster.stop_nodes("tserver-0")
    cluster.run_command("cluster", "start", "--tserver-flag=--threads=2")
    session = cluster.open_connection("gateway-0")
    interrupt_dry_run(cluster, session, tablet_count, lambda: cluster.kill_nodes("gateway-0"))
    reader = cluster.open_connection("gateway-1")
    reader.execute("UPDATE notes SET tag = 1 WHERE id BETWEEN 1 AND 10")
    assert reader.execute("SELECT sum(tag) FROM notes").fetchone() == (10,)


def test_dry_run_without_a_slot_ends_after_its_client_dies(create_cluster):
    cluster = create_cluster(masters=1, tservers=1, gateways=2, memory_limit="1GiB")
    cluster.stop_nodes("tserver-0")
    cluster.run_command("cluster", "start", "--tserver-flag=--threads=2")
    holder, victim, reader = (cluster.open_connection(f"gateway-{index}") for index in (1, 0, 1))
    reader.execute(
        "CREATE TABLE notes (id int PRIMARY KEY, body text, tag int) PARTITION BY RANGE (id)"
        " WITH (tablets = 2)"
    )
    reader.execute("SELECT nyala.add_range_partition('notes', 0, 60000)")
    reader.execute("SELECT nyala.add_range_partition('notes', 60000, 120000)")
    reader.execute("INSERT INTO notes SELECT generate_series(0, 119999), 'a', 0")
    with ThreadPoolExecutor(2) as pool:
        try:
            # The two tablets of the first range take both slots.
            holder_commit = pool.submit(holder.execute, make_slow_increment(0, 59_999, 50_000))
            wait_until(lambda: DRY_RUN_MESSAGE in str(try_upsert(cluster, 30_000)))
            pool.submit(victim.execute, make_slow_increment(60_000, 119_999))
            wait_until(lambda: DRY_RUN_MESSAGE in str(try_upsert(cluster, 90_000)))
            cluster.kill_nodes("gateway-0")
            query = "SELECT sum(tag) FROM notes WHERE id >= 60000"
            assert reader.execute(query).fetchone() == (0,)
            assert not holder_commit.done()
        finally:
            holder.cancel()


def test_a_new_leader_ends_the_dry_run_of_a_dead_client(create_cluster):
    cluster = create_cluster(masters=1, gateways=2, memory_limit="1GiB")
    session = cluster.open_connection("gateway-0")
    interrupt_dry_run(cluster, session, 3, lambda: cluster.kill_nodes("gateway-0", "tserver-0"))
    reader = cluster.open_connection("gateway-1")
    reader.execute("UPDATE notes SET tag = 1 WHERE id BETWEEN 1 AND 10")
    assert reader.execute("SELECT sum(tag) FROM notes").fetchone() == (10,)


def test_other_keys_are_available_during_the_dry_run_of_staged_rows(create_cluster):
    cluster = create_cluster(masters=1, tservers=1, memory_limit="1GiB")
    session, other_session = cluster.open_connection(), cluster.open_connection()

    def write_and_cancel():
        try:
            other_session.execute("INSERT INTO notes VALUES (-1, 'a', 5)")
            assert other_session.execute("SELECT tag FROM notes WHERE id = -1").fetchone() == (5,)
        finally:
            session.cancel()

    error = interrupt_dry_run(cluster, session, 1, write_and_cancel)
    assert isinstance(error, psycopg.errors.QueryCanceled)


@pytest.mark.parametrize("tablet_count", [1, 2])
def test_table_is_available_after_a_cancelled_dry_run(create_cluster, tablet_count):
    cluster = create_cluster(masters=1, memory_limit="1GiB")
    session = cluster.open_connection()
    error = interrupt_dry_run(cluster, session, tablet_count, session.cancel)
    assert isinstance(error, psycopg.errors.QueryCanceled)

    query = "SELECT sum(tag) FROM notes"
    session.execute("UPDATE notes SET tag = 1 WHERE id BETWEEN 1 AND 10")
    assert session.execute(query).fetchone() == (10,)
    cluster.run_command("check", "notes")
    tserver_names = cluster.list_node_names("tserver")
    cluster.kill_nodes(*tserver_names)
    cluster.start_nodes(*tserver_names)
    assert session.execute(query).fetchone() == (10,)
