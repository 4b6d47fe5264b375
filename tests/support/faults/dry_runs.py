"""Interrupts a commit whose dry run would take many minutes."""

from concurrent.futures import ThreadPoolExecutor

import nyala
from cluster_control import wait_until

DRY_RUN_MESSAGE = "checking or executing a large transaction"


def try_upsert(cluster, key):
    """Returns the error message, or None."""
    try:
        table = nyala.connect(cluster.directory, timeout_seconds=1).open_table("notes")
        table.upsert({"id": [key], "tag": [0]})
    except nyala.Error as error:
        return str(error)
    return None


def is_in_dry_run(cluster):
    """Also leaves a write that the transaction's keys delay."""
    message = try_upsert(cluster, 300_000)
    if message is None:
        return False
    # The dry run of staged rows delays only the writes to their interval.
    return DRY_RUN_MESSAGE in message or (
        try_upsert(cluster, 0) is None and try_upsert(cluster, 300_000) is not None
    )


def make_slow_increment(first_id, last_id, suffix_length=10_000):
    return (
        f"INSERT INTO notes SELECT generate_series({first_id}, {last_id}) "
        "ON CONFLICT (id) DO UPDATE SET tag = notes.tag + 1 "
        f"WHERE notes.body || '{'x' * suffix_length}' NOT LIKE '%{'x_' * 500}y%'"
    )


def interrupt_dry_run(cluster, session, tablet_count, interrupt):
    """Creates the table `notes`, whose tags are 0, and returns the error of their increment."""
    session.execute(
        "CREATE TABLE notes (id int PRIMARY KEY, body text, tag int) "
        f"WITH (tablets = {tablet_count})"
    )
    session.execute("INSERT INTO notes SELECT generate_series(1, 600000), 'a', 0")
    with ThreadPoolExecutor(1) as pool:
        commit = pool.submit(session.execute, make_slow_increment(1, 600_000))
        try:
            wait_until(lambda: is_in_dry_run(cluster))
        finally:
            interrupt()
        return commit.exception()
