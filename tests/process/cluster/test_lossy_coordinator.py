"""A prepared tablet waits longer for a coordinator whose earlier attempts were aborted."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor, wait

from sql.statements import try_statement

SLOW_COMMIT = (
    "INSERT INTO totals VALUES (1);"
    " INSERT INTO notes SELECT generate_series(1, 50000) ON CONFLICT (id) DO UPDATE"
    f" SET tag = notes.tag + 1 WHERE notes.body || '{'x' * 400}' NOT LIKE '%{'x_' * 40}y%'"
)


def test_a_slow_commit_survives_repeated_gaps_in_its_pings(create_cluster):
    cluster = create_cluster(masters=1, tservers=1)
    session = cluster.open_connection()
    session.execute("CREATE TABLE totals (id int PRIMARY KEY) WITH (tablets = 1)")
    session.execute(
        "CREATE TABLE notes (id int PRIMARY KEY, body text, tag int) WITH (tablets = 1)"
    )
    session.execute("INSERT INTO notes SELECT generate_series(1, 50000), 'a', 0")
    session.execute("SET statement_timeout = '120s'")

    # The pauses stand for the retransmission delays of a lossy link.
    with ThreadPoolExecutor() as executor:
        process_id = session.info.backend_pid
        commit = executor.submit(try_statement, session, SLOW_COMMIT)
        while wait([commit], 0.5).not_done:
            os.kill(process_id, signal.SIGSTOP)
            time.sleep(1.2)
            os.kill(process_id, signal.SIGCONT)
    assert commit.result() == "INSERT 0 1"
    assert try_statement(session, "SELECT count(*) FROM totals") == [(1,)]
