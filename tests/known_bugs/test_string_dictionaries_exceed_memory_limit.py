"""Inserts into 40 small tables with text columns take a tablet server to three times its memory
limit.

journal/bug-string-dictionaries-exceed-memory-limit.md has the cause.
"""

from known_bugs.marks import assert_equal, timing_dependent_bug

LIMIT_MIB = 256
TABLE_COUNT = 40
COLUMN_COUNT = 20
ROW_COUNT = 9000


def list_columns(table_index):
    # Tables with equal schemas share their dictionaries, so the column names differ.
    return [f"text_{table_index}_{index}" for index in range(COLUMN_COUNT)]


@timing_dependent_bug
def test_string_dictionaries_exceed_memory_limit(create_cluster):
    cluster = create_cluster(
        "--tserver-flag=--threads=4", tservers=1, masters=1, memory_limit=f"{LIMIT_MIB}MiB"
    )
    session = cluster.open_connection()
    value = f"md5((g % {ROW_COUNT})::text)"
    for index in range(TABLE_COUNT):
        definitions = ", ".join(f"{column} text" for column in list_columns(index))
        session.execute(f"CREATE TABLE table_{index} (id int PRIMARY KEY, {definitions})")
        session.execute(
            f"INSERT INTO table_{index} SELECT g, {', '.join([value] * COLUMN_COUNT)} "
            f"FROM generate_series(1, {ROW_COUNT}) g"
        )
    peaks = {"inserts": cluster.read_peak_resident_bytes() // 2**20}
    cluster.stop_nodes("tserver-0")
    cluster.start_nodes("tserver-0")
    for index in range(TABLE_COUNT):
        session.execute(
            f"SELECT {', '.join(f'max({column})' for column in list_columns(index))}"
            f" FROM table_{index}"
        )
    peaks["queries after a restart"] = cluster.read_peak_resident_bytes() // 2**20
    print(f"peak resident MiB: {peaks}; limit: {LIMIT_MIB}")
    assert_equal({}, {phase: peak for phase, peak in peaks.items() if peak > LIMIT_MIB})
