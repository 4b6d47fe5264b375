"""Writes a fixture with jsonb and char(n) values in forms that only 0.2.0 could import.

Usage, with NYALA_BUILD naming a build of 0.2.0:
PYTHONPATH=support python -m compatibility.stored_text_forms
"""

import csv
import tarfile
import tempfile
from pathlib import Path

from cluster_control import Cluster
from compatibility.stored_table import CLUSTER_OPTIONS, FIXTURE_DIRECTORY, NODE_NAMES

FIXTURE_NAME = "0.2.0-text-forms"
COLUMNS = "id int PRIMARY KEY, payload jsonb, country char(3)"
ROWS = [
    (1, '{"depot":"riga"}', "LV"),
    (2, '{"depot": "riga"}', "LV "),
    (3, ' {\n "depot" :\t"riga" , "a":1 } ', "LV    "),
    (4, '{"depot": "oslo", "depot": "riga"}', "é"),
    (5, r'{"d\u0065pot":"r\u0069ga"}', "é  "),
    (6, r'{"depot":"\u00e9\/\ud83d\ude00\u000A"}', "NOR"),
    (7, '{"depot":1.50e2}', "NO"),
    (8, '{"depot":{"name":"riga","id":-0,"open":true ,"docks":[1,2 ]}}', "NO"),
    (9, '{"depot":null }', "NO "),
]
INVALID_ROWS = [(0, "{depot", "too long")]


def write_fixture():
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(Path(directory) / "cluster")
        cluster.start_cluster(**CLUSTER_OPTIONS)
        csv_path = Path(directory) / "rows.csv"
        try:
            for name, rows in [("invalid_events", INVALID_ROWS), ("events", ROWS)]:
                with cluster.open_connection() as session:
                    session.execute(f"CREATE TABLE {name} ({COLUMNS}) WITH (tablets = 1)")
                with csv_path.open("w", newline="", encoding="utf-8") as csv_file:
                    csv.writer(csv_file).writerows([("id", "payload", "country"), *rows])
                cluster.run_command("import", "--ignore-sql-rules", name, csv_path)
        finally:
            cluster.stop_cluster()
        with tarfile.open(FIXTURE_DIRECTORY / f"data-{FIXTURE_NAME}.tar.xz", "w:xz") as archive:
            for name in NODE_NAMES:
                archive.add(cluster.get_node(name)["data_directory"], name)


if __name__ == "__main__":
    write_fixture()
