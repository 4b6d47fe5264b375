"""A native scan of an unpopulated materialized view returns no rows instead of an error.

journal/bugs/open/native-scan-of-unpopulated-view.md has the cause.
"""

import nyala
from known_bugs.marks import assert_equal, deterministic_bug


@deterministic_bug
def test_native_scan_rejects_an_unpopulated_view(create_cluster):
    cluster = create_cluster(masters=1, tservers=1, memory_limit="256MiB")
    cluster.open_connection().execute("CREATE MATERIALIZED VIEW totals AS SELECT 1 WITH NO DATA")
    client = nyala.connect(cluster.directory)
    try:
        outcome = client.open_table("totals").scan().read_all().num_rows
    except nyala.Error:
        outcome = "error"
    assert_equal("error", outcome)
