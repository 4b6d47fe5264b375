"""The parts of split_scan together miss a whole range, without an error.

journal/bug-split-scan-misses-new-range.md has the cause.
"""

import nyala
from known_bugs.marks import assert_equal, deterministic_bug


def load_month(session, month):
    session.execute(f"SELECT nyala.add_range_partition('t', '{month}', '{month + 1}')")
    session.execute(f"INSERT INTO t SELECT generate_series(1, 1000), {month}")


def count_split_rows(table, workers):
    with table.hold_snapshot() as snapshot:
        parts = snapshot.split_scan(len(workers))
        return sum(
            worker.scan_part(part).read_all().num_rows
            for worker, part in zip(workers, parts, strict=False)
        )


@deterministic_bug
def test_split_scan_misses_new_range(create_cluster):
    cluster = create_cluster(masters=1)
    session = cluster.open_connection()
    session.execute(
        "CREATE TABLE t (id bigint, month int, PRIMARY KEY (id, month)) PARTITION BY RANGE (month)"
    )
    load_month(session, 1)
    load_month(session, 2)
    coordinator = nyala.connect(cluster.directory)
    table = coordinator.open_table("t")
    workers = [nyala.connect(cluster.directory) for _ in range(4)]
    steps = [
        lambda: None,
        lambda: session.execute("SELECT nyala.drop_range_partition('t', '2', '3')"),
        lambda: load_month(session, 2),
        lambda: None,
    ]
    row_counts = []
    for run_step in steps:
        run_step()
        row_counts.append(count_split_rows(table, workers))
    assert_equal([2000, 1000, 2000, 2000], row_counts)
