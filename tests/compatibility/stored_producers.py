"""Writes a fixture with the flushed records of a producer of version 0.3.0.

In tests/, with that version in NYALA_BUILD, and its package and support/ in PYTHONPATH:
`python -m compatibility.stored_producers`.
"""

import tarfile
import tempfile
from pathlib import Path

import nyala
from cluster_control import Cluster
from compatibility.stored_table import CLUSTER_OPTIONS, FIXTURE_DIRECTORY, NODE_NAMES

FIXTURE_NAME = "0.3.0-producers"
CLIENT_ID = 7

WRITES = {
    "upsert": lambda writer: writer.upsert({"id": [1, 2], "total": [10, 20]}, sequence=1),
    "delete": lambda writer: writer.delete({"id": [2]}, sequence=2),
    "increment": lambda writer: writer.upsert(
        {"id": [1], "total": [1]}, increment="total", sequence=3
    ),
    "last": lambda writer: writer.upsert({"id": [3], "total": [30]}, sequence=4),
}


def write_fixture():
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(Path(directory) / "cluster")
        cluster.start_cluster(**CLUSTER_OPTIONS)
        try:
            cluster.open_connection().execute(
                "CREATE TABLE totals (id bigint PRIMARY KEY, total bigint) WITH (tablets = 1)"
            )
            table = nyala.connect(cluster.directory).open_table("totals")
            writer = table.create_writer(CLIENT_ID)
            for write_rows in WRITES.values():
                write_rows(writer)
            # These store nothing, but cause a flush.
            data_directory = Path(cluster.get_node("tserver-0")["data_directory"])
            paths = set(data_directory.glob("replicas-*/replicas/*/*"))
            while paths <= set(data_directory.glob("replicas-*/replicas/*/*")):
                table.delete({"id": [0] * 1_000_000})
        finally:
            cluster.stop_cluster()
        with tarfile.open(FIXTURE_DIRECTORY / f"data-{FIXTURE_NAME}.tar.xz", "w:xz") as archive:
            for name in NODE_NAMES:
                archive.add(cluster.get_node(name)["data_directory"], name)


if __name__ == "__main__":
    write_fixture()
