"""Repeating an import does not depend on the wall clock."""

from faults.preload import CLOCK_OFFSET_SOURCE, preload_library
from process.interchange.table_helpers import create_table, read_rows


def test_import_can_be_repeated_after_the_clock_steps_back(cluster, connection, write_file):
    table = create_table(connection, "id int PRIMARY KEY, version int")
    with preload_library(cluster, "#define OFFSET_MS 60000" + CLOCK_OFFSET_SOURCE):
        cluster.run_command("import", table, write_file("feed.csv", "id,version\n1,1\n"))
    cluster.run_command("import", table, write_file("feed.csv", "id,version\n1,2\n"))
    assert read_rows(connection, table) == ["(1,2)"]
