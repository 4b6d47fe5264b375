"""Back-to-back truncations stall the copies of `nyala ingest postgres` that need a slot's snapshot.

See journal/bugs/fixed/ingest/repeated-truncation-stalls-whole-stream.md and
journal/bugs/fixed/ingest/standby-source-stalls-and-misses-ddl.md.
"""

import pytest
from cluster_control import poll_until
from known_bugs.marks import assert_equal, timing_dependent_bug
from process.ingest.postgres.test_stalled_streams import repeat_in_background
from process.ingest.postgres.test_standbys import (  # noqa: F401
    follow_standby,
    primary,
    primary_replication,
    standby_replication,
)

# A pause between two truncations lets the copy succeed.
pytestmark = [pytest.mark.slow, timing_dependent_bug]

DEFINITIONS = "CREATE TABLE totals (id int); CREATE TABLE other (id int)"
# In two sessions, so that one always waits for the other's lock.
REFRESHES = ["TRUNCATE totals; INSERT INTO totals VALUES ({index}); SELECT pg_sleep(0.3)"] * 2
STALL_SECONDS = 20


def test_new_table_is_copied_from_a_standby(primary_replication, standby_replication):  # noqa: F811
    follow_standby(primary_replication, standby_replication, DEFINITIONS)

    def find_new_table():
        # A slot on a standby starts at such a record.
        primary_replication.run_on_source("SELECT pg_log_standby_snapshot()")
        return standby_replication.run_on_target("SELECT 1 WHERE to_regclass('added') IS NOT NULL")

    with repeat_in_background(primary_replication, *REFRESHES):
        primary_replication.run_on_source("CREATE TABLE added AS SELECT 1 AS id")
        rows = poll_until(find_new_table, STALL_SECONDS)
    assert_equal([(1,)], rows)


def test_stream_advances_for_a_role_with_column_privileges(primary_replication):  # noqa: F811
    replication, role = primary_replication, primary_replication.name
    replication.run_on_source(
        DEFINITIONS,
        f"CREATE ROLE {role} LOGIN REPLICATION; GRANT USAGE ON SCHEMA {role} TO {role};"
        f"GRANT SELECT (id) ON totals, other TO {role}",
    )
    replication.start_ingest(user=role).wait_for_output("following")
    with repeat_in_background(replication, *REFRESHES):
        replication.run_on_source("TRUNCATE totals; INSERT INTO other VALUES (1)")
        rows = poll_until(lambda: replication.run_on_target("TABLE other"), STALL_SECONDS)
    assert_equal([(1,)], rows)
