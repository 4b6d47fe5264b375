"""A scanner keeps its snapshot while its client makes no call."""

import nyala
from cluster_control import wait_until

ROW_COUNTS = {1: 300_000, 2: 30}


def make_rows(month, row_count):
    return {
        "id": range(row_count),
        "month": [month] * row_count,
        "note": [f"{row:0100}" for row in range(row_count)],
    }


def test_idle_scanner_with_small_tablet_keeps_snapshot(cluster, connection):
    connection.execute("""
        CREATE TABLE idle_months (id bigint, month int, note text, PRIMARY KEY (id, month))
        PARTITION BY RANGE (month) WITH (history_window = '8s');
        SELECT nyala.add_range_partition('idle_months', month, month + 1)
            FROM generate_series(1, 2) month
    """)
    table, *reader_tables = (
        nyala.connect(cluster.directory).open_table("idle_months") for _ in range(3)
    )
    for month, row_count in ROW_COUNTS.items():
        table.upsert(make_rows(month, row_count))
    readers = [reader_table.scan() for reader_table in reader_tables]
    unleased_timestamp = table.upsert(make_rows(1, 1000)).commit_timestamp

    def has_history_expired():
        table.upsert(make_rows(1, 1000))
        try:
            table.scan("id", timestamp=unleased_timestamp).read_all()
        except nyala.Error as error:
            return error.code == "SNAPSHOT_TOO_OLD"
        return False

    wait_until(has_history_expired)
    assert [reader.read_all().num_rows for reader in readers] == [sum(ROW_COUNTS.values())] * 2
    connection.execute("DROP TABLE idle_months")
