"""Import stores timestamps that PostgreSQL refuses or reads as another instant.

journal/bug-import-timestamp-offsets.md has the cause.
"""

import psycopg
from known_bugs.marks import assert_equal, deterministic_bug

VALUES = [
    "2024-03-04 14:00-18:00",
    "2024-03-04 10:00 UTC+3",
    "2024-03-04 10:00:00 GMT+01:00",
    "0000-01-01 00:00:00Z",
]
CONTROL_VALUES = ["2024-03-04 14:00-08:00", "2024-03-04 10:00 UTC"]


@deterministic_bug
def test_import_timestamp_offsets(create_cluster):
    differences = []
    cluster = create_cluster(masters=1)
    session = cluster.open_connection()
    session.execute("SET timezone = 'UTC'")
    path = cluster.scratch_directory / "rows.csv"
    for index, value in enumerate(VALUES):
        path.write_text(f"id,delivery\n1,{value}\n")
        if (
            cluster.run_command(
                "import", "--create", "--key", "id", f"t{index}", path, check=False
            ).returncode
            != 0
        ):
            continue  # A refusal is right.
        stored = session.execute(f"SELECT delivery::text FROM t{index}").fetchone()[0]
        try:
            expected = session.execute("SELECT %s::text::timestamptz::text", [value]).fetchone()[0]
        except psycopg.DataError as error:
            expected = error.sqlstate
        if stored not in (value, expected):
            differences.append(f"{value}: import={stored} sql={expected}")
    assert_equal([], differences)
