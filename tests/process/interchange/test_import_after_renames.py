"""An import gives the names of tables, columns and enum values the same meaning as SQL."""

import fcntl
import os
import subprocess
from pathlib import Path

import pytest
from cluster_control import BUILD_DIRECTORY, wait_until

SWAPS = {
    "table": "CREATE TABLE next (LIKE trips INCLUDING ALL); ALTER TABLE trips RENAME TO retired;"
    "ALTER TABLE next RENAME TO trips",
    "column": "ALTER TABLE trips RENAME speed TO retired; ALTER TABLE trips RENAME next TO speed",
}


@pytest.mark.parametrize("flag", ["--atomic", "--no-atomic"])
def test_renamed_enum_values_are_converted_once(cluster, connection, write_file, flag):
    name = flag.replace("-", "_")
    connection.execute(f"CREATE TYPE status{name} AS ENUM ('shipped', 'done')")
    connection.execute(f"CREATE TABLE orders{name} (id int, status status{name})")
    connection.execute(f"ALTER TYPE status{name} RENAME VALUE 'done' TO 'archived'")
    connection.execute(f"ALTER TYPE status{name} RENAME VALUE 'shipped' TO 'done'")
    for row in ("1,archived", "2,done"):
        cluster.run_command(
            "import", f"orders{name}", write_file("rows.csv", f"id,status\n{row}\n"), flag
        )
    rows = connection.execute(f"TABLE orders{name} ORDER BY id").fetchall()
    assert rows == [(1, "archived"), (2, "done")]


@pytest.mark.parametrize("flag", ["--atomic", "--no-atomic"])
@pytest.mark.parametrize("swap", SWAPS)
def test_a_swap_before_the_expansion_fails_the_import(create_cluster, write_file, swap, flag):
    cluster = create_cluster(masters=1, tservers=1, memory_limit="512MiB")
    session = cluster.open_connection()
    # These make the next table a small one.
    for index in range(40):
        session.execute(f"CREATE TABLE other_{index} (id int PRIMARY KEY)")
    session.execute("CREATE TABLE trips (id int PRIMARY KEY, speed int, next int)")
    path = write_file("rows.csv", "id,speed\n" + "1000000,80\n" * 200_000)
    # The note about the duplicate keys follows the first pass, and blocks on a full pipe.
    read_descriptor, write_descriptor = os.pipe()
    os.write(write_descriptor, b" " * fcntl.fcntl(write_descriptor, fcntl.F_GETPIPE_SZ))
    command = [BUILD_DIRECTORY / "bin" / "nyala", "import", "trips", path, flag]
    with (
        subprocess.Popen(
            [*command, "--dir", cluster.directory], stderr=write_descriptor
        ) as process,
        open(read_descriptor) as errors,
    ):
        os.close(write_descriptor)
        counters = Path(f"/proc/{process.pid}/io")
        wait_until(lambda: int(counters.read_text().split()[1]) >= path.stat().st_size)
        session.execute(SWAPS[swap])
        assert "has taken" in errors.read()
    assert process.returncode != 0
