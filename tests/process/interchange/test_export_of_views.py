"""Like a query, an export rejects a materialized view that is not populated."""

from process.interchange.table_helpers import assert_rejected


def test_export_rejects_an_unpopulated_view(create_cluster, tmp_path):
    cluster = create_cluster(masters=1, tservers=1, memory_limit="256MiB")
    session, path = cluster.open_connection(), tmp_path / "totals.csv"
    session.execute("CREATE SCHEMA reports")
    session.execute("CREATE MATERIALIZED VIEW reports.totals AS SELECT 1 AS id WITH NO DATA")
    command = ["export", "reports.totals", path]
    assert_rejected(cluster, command, "has not been populated")
    session.execute("REFRESH MATERIALIZED VIEW reports.totals")
    cluster.run_command(*command)
    session.execute("REFRESH MATERIALIZED VIEW reports.totals WITH NO DATA")
    assert_rejected(cluster, command, "has not been populated")
    assert path.read_text().splitlines()[1:] == ["1"]
