"""See journal/bugs/open/suspended-row-filter-leaves-rows.md."""

import pytest
from known_bugs.marks import assert_equal, deterministic_bug
from postgres_server import run_postgres_server
from process.ingest.postgres.replication import open_replication


@pytest.mark.slow
@deterministic_bug
def test_no_row_outside_the_filter_remains(create_cluster):
    cluster = create_cluster(masters=1, tservers=1)
    with (
        run_postgres_server(cluster, wal_level="logical") as server,
        open_replication(cluster, server) as replication,
    ):
        name = replication.name
        replication.run_on_source("CREATE TABLE t (id int PRIMARY KEY)")
        replication.replace_publication("FOR TABLE t WHERE (id < 100)")
        process = replication.start_following()
        replication.run_on_source(
            f"ALTER PUBLICATION {name} ADD TABLES IN SCHEMA {name};"
            "INSERT INTO t VALUES (1), (500);"
            f"ALTER PUBLICATION {name} DROP TABLES IN SCHEMA {name}; DELETE FROM t WHERE id = 500"
        )
        replication.wait_until_current(process)
        rows = replication.run_on_target("TABLE t ORDER BY id")
    assert_equal([(1,)], rows)
