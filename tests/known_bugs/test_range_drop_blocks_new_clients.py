"""A table that is altered while its range drop waits for a tablet cannot be opened.

journal/bug-range-drop-blocks-new-clients.md has the cause.
"""

import nyala
from known_bugs.marks import assert_equal, timing_dependent_bug
from sql.statements import try_statement
from sql.test_range_changes_during_outage import change_ranges_during_outage


@timing_dependent_bug
def test_altered_table_can_be_opened(create_cluster):
    cluster = create_cluster(masters=1)
    change_ranges_during_outage(cluster, "drop_range_partition('t', 0, 1)")
    session = cluster.open_connection(options="-c statement_timeout=3s")
    try_statement(session, "ALTER TABLE t ADD note text")
    try:
        nyala.connect(cluster.directory, timeout_seconds=3).open_table("t")
        error_message = None
    except nyala.Error as error:
        error_message = str(error)
    assert_equal(None, error_message)
