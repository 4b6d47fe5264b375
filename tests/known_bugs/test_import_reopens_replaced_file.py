"""If a file is replaced by a rename between import's two passes, the new file is loaded under the
old file's header.

journal/bug-import-reopens-replaced-file.md has the cause.
"""

import os
import signal
import subprocess
from contextlib import suppress
from pathlib import Path

from cluster_control import BUILD_DIRECTORY
from known_bugs.marks import assert_equal, timing_dependent_bug

OLD_ROWS = [(1, 10, 500), (2, 20, 600), (3, 30, 700)]
NEW_ROWS = [(1, 11, 501)]


def has_open_file(process_id, path):
    with suppress(OSError):
        return any(
            os.readlink(link) == str(path) for link in Path(f"/proc/{process_id}/fd").iterdir()
        )


@timing_dependent_bug
def test_import_reopens_replaced_file(create_cluster):
    cluster = create_cluster(masters=1)
    session = cluster.open_connection()
    session.execute("CREATE TABLE stock (id int PRIMARY KEY, quantity int, price int)")
    path, new_path, later_path = (
        cluster.scratch_directory.resolve() / f"{name}.csv" for name in ("feed", "new", "later")
    )
    path.write_text("id,quantity,price\n1,10,500\n2,20,600\n3,30,700\n")
    new_path.write_text("id,price,quantity\n1,501,11\n")
    # The check of this file separates the two passes over the first one.
    later_path.write_text(
        "id,quantity,price\n" + "".join(f"{row_id},0,0\n" for row_id in range(100, 1_000_100))
    )
    process = subprocess.Popen(
        [
            BUILD_DIRECTORY / "bin" / "nyala",
            "import",
            "--atomic",
            "--dir",
            cluster.directory,
            "stock",
            path,
            later_path,
        ]
    )
    # Reading the header and the sample takes one MiB each.
    while new_path.exists():
        if process.poll() is not None:
            raise RuntimeError("the import ended before the file was replaced")
        read_bytes = int(Path(f"/proc/{process.pid}/io").read_text().split()[1])
        if read_bytes > 5 << 20 and has_open_file(process.pid, later_path):
            process.send_signal(signal.SIGSTOP)
            new_path.replace(path)
            process.send_signal(signal.SIGCONT)
    exit_status = process.wait()
    rows = session.execute("SELECT * FROM stock WHERE id < 100 ORDER BY id").fetchall()
    assert_equal([] if exit_status else OLD_ROWS if len(rows) > 1 else NEW_ROWS, rows)
