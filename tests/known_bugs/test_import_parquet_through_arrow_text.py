"""Import changes Parquet values that it converts to another column type through Arrow's text form.

journal/bug-import-parquet-through-arrow-text.md has the cause.
"""

import datetime
import zoneinfo

import pandas as pd
from known_bugs.marks import assert_equal, deterministic_bug

ZONE_NAME = "Africa/Monrovia"
TRACKING_NUMBER = 4915112345678
LOCAL_TIME = datetime.datetime(1971, 1, 1, 12)


@deterministic_bug
def test_import_parquet_through_arrow_text(create_cluster):
    cluster = create_cluster(masters=1)
    session = cluster.open_connection()
    session.execute(
        "CREATE TABLE t (id int PRIMARY KEY, tracking_number text, local_time timestamp)"
    )
    path = cluster.scratch_directory / "rows.parquet"
    pd.DataFrame(
        {
            "id": [1, 2],
            "tracking_number": [TRACKING_NUMBER, None],
            "local_time": [LOCAL_TIME.replace(tzinfo=zoneinfo.ZoneInfo(ZONE_NAME))] * 2,
        }
    ).to_parquet(path)
    is_imported = (
        cluster.run_command("import", "--time-zone", ZONE_NAME, "t", path, check=False).returncode
        == 0
    )
    assert_equal(
        [(str(TRACKING_NUMBER), LOCAL_TIME)] if is_imported else [],
        session.execute("SELECT tracking_number, local_time FROM t WHERE id = 1").fetchall(),
    )
