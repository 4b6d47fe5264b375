"""An error in the commit at a pipeline's Sync leaves psycopg's connection in pipeline mode.

journal/bugs/open/error-at-sync-breaks-psycopg-pipeline.md has the cause.
"""

import psycopg
import pytest
from known_bugs.marks import assert_equal, deterministic_bug
from psycopg.pq import PipelineStatus


@deterministic_bug
def test_error_at_sync_breaks_psycopg_pipeline(create_cluster):
    cluster = create_cluster(masters=1, tservers=1)
    session, other_session = cluster.open_connection(), cluster.open_connection()
    session.execute("CREATE TABLE items (id int PRIMARY KEY)")
    with pytest.raises(psycopg.Error), session.pipeline():
        session.execute("INSERT INTO items VALUES (1) RETURNING id").fetchall()
        other_session.execute("INSERT INTO items VALUES (1)")
    assert_equal(PipelineStatus.OFF, session.info.pipeline_status)
