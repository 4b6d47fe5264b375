"""See journal/bugs/open/local-commit-behind-publication-change.md."""

import signal
from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster_control import wait_until
from known_bugs.marks import assert_equal, timing_dependent_bug
from postgres_server import run_postgres_server
from process.ingest.postgres.replication import open_replication
from process.ingest.postgres.test_standbys import PRICES, require_synchronous_standby


@pytest.mark.slow
@timing_dependent_bug
def test_no_filtered_commit_applies_before_the_reload(create_cluster):
    cluster = create_cluster(masters=1, tservers=1)
    with (
        run_postgres_server(cluster, wal_level="logical") as server,
        open_replication(cluster, server) as replication,
        ThreadPoolExecutor() as executor,
    ):
        replication.run_on_source(PRICES)
        replication.replace_publication("FOR TABLE prices, other")
        process = replication.start_following()
        require_synchronous_standby(server, replication)
        replication.run_on_source("INSERT INTO other VALUES (0)")
        change = f"ALTER PUBLICATION {replication.name} SET TABLE prices WHERE (id < 0), other"
        waiter_query = "SELECT 1 FROM pg_stat_activity WHERE wait_event = 'SyncRep'"
        process.send_signal(signal.SIGSTOP)
        try:
            executor.submit(replication.run_on_source, change)
            wait_until(lambda: replication.run_on_source(waiter_query))
            replication.run_on_source(
                "SET synchronous_commit = local",
                "UPDATE prices SET amount = 500; INSERT INTO other VALUES (1)",
            )
        finally:
            process.send_signal(signal.SIGCONT)
        query = "SELECT amount FROM other LEFT JOIN prices ON true WHERE other.id = 1"
        assert_equal([(None,)], wait_until(lambda: replication.run_on_target(query)))
