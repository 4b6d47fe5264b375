"""Writes a fixture with a killed, replicated cluster, its backup and its answers to queries.

In tests/: `PYTHONPATH=support NYALA_BUILD=BUILD python -m compatibility.stored_cluster VERSION`.
It takes about three minutes. Never change a released feature: add one for the new version.
"""

import hashlib
import json
import sys
import tarfile
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

from cluster_control import Cluster
from compatibility.stored_table import (
    CHANGES,
    CREATE_GENERATED_TABLE,
    CREATE_TABLE,
    FIXTURE_DIRECTORY,
    GENERATED_ROWS,
)
from faults.namespaces import enter_network_namespace
from sql.ddl.test_catalog_checkpoints import force_checkpoint
from sql.statements import execute_statements

# The masters cannot all change their addresses, so these need a private network namespace.
CLUSTER_OPTIONS = {"base_port": 7000, "masters": 3, "tservers": 3, "memory_limit": "256MiB"}
NODE_NAMES = [f"{role}-{index}" for role in ("master", "tserver") for index in range(3)]
# These are killed first, so their logs lack the unflushed statements.
LAGGING_NODE_NAMES = ["master-2", "tserver-2"]


@dataclass(frozen=True)
class StoredFeature:
    first_version: tuple[int, int, int]
    flushed_statements: list[str]
    unflushed_statements: list[str]
    queries: list[str]


FEATURES = [
    StoredFeature(
        first_version=(0, 1, 0),
        flushed_statements=[
            f"CREATE {CREATE_TABLE} WITH (tablets = 2)",
            *CHANGES[:2],
            "CREATE ROLE analyst",
            "CREATE VIEW totals AS SELECT code, sum(total) FROM stored GROUP BY code",
            "GRANT SELECT ON totals TO analyst",
        ],
        unflushed_statements=CHANGES[-4:],
        queries=[
            "TABLE stored",
            "TABLE totals",
            "SELECT id FROM stored WHERE total IN (5, 4097, 9999)",
            "SELECT has_table_privilege('analyst', 'totals', 'SELECT')",
            "SELECT has_table_privilege('analyst', 'stored', 'SELECT')",
        ],
    ),
    StoredFeature(
        first_version=(0, 1, 0),
        flushed_statements=[
            "CREATE TABLE events (device int, day int, kind text, PRIMARY KEY (device, day))"
            " PARTITION BY RANGE (day) WITH (tablets = 2)",
            "SELECT nyala.add_range_partition('events', NULL, '10')",
            "SELECT nyala.add_range_partition('events', '10', '20')",
            "INSERT INTO events SELECT n, n % 20, 'old' FROM generate_series(1, 200) n",
        ],
        unflushed_statements=[
            "SELECT nyala.drop_range_partition('events', NULL, '10')",
            "SELECT nyala.add_range_partition('events', '20', '30')",
            "INSERT INTO events SELECT -n, 10 + n % 20, 'new' FROM generate_series(1, 200) n",
        ],
        queries=["TABLE events", "SELECT * FROM events WHERE device = 15"],
    ),
    StoredFeature(
        first_version=(0, 2, 0),
        flushed_statements=[f"CREATE {CREATE_GENERATED_TABLE} WITH (tablets = 2)", GENERATED_ROWS],
        unflushed_statements=["INSERT INTO generated DEFAULT VALUES"],
        queries=["TABLE generated"],
    ),
    # Splits and secondary indexes. The children of the second split share their parents' files.
    StoredFeature(
        first_version=(0, 5, 0),
        flushed_statements=[
            "CREATE TABLE parcels (id int PRIMARY KEY, code text, depot int) WITH (tablets = 1)",
            "CREATE INDEX ON parcels (code)",
            "INSERT INTO parcels SELECT n, 'P' || n, n / 100 FROM generate_series(1, 20000) n",
            "ALTER TABLE parcels SET (tablets = 2)",
        ],
        unflushed_statements=[
            "UPDATE parcels SET code = 'P7' WHERE id % 5000 = 0",
            "DELETE FROM parcels WHERE id % 9 = 0",
            "CREATE INDEX ON parcels (depot)",
        ],
        queries=[
            "TABLE parcels",
            "SELECT * FROM parcels WHERE code IN ('P7', 'P9', 'P5000', 'P19999')",
            "SELECT * FROM parcels WHERE depot = 70",
            "SELECT indexdef FROM pg_indexes WHERE tablename = 'parcels'",
        ],
    ),
    # The keys 1 and 2 have tombstones of version 5.
    StoredFeature(
        first_version=(0, 5, 0),
        flushed_statements=[
            "CREATE TABLE trucks (id int PRIMARY KEY, version bigint NOT NULL)"
            " WITH (tablets = 1, version_column = version)",
            "INSERT INTO trucks SELECT n, 5 FROM generate_series(1, 10) n",
            "DELETE FROM trucks WHERE id = 1",
        ],
        unflushed_statements=[
            "DELETE FROM trucks WHERE id = 2",
            "INSERT INTO trucks VALUES (3, 4), (4, 6)",
        ],
        queries=["TABLE trucks"],
    ),
    # The consumer has acknowledged the inserts, and has an open batch with the other changes.
    StoredFeature(
        first_version=(0, 5, 0),
        flushed_statements=[
            "CREATE TABLE stock (id int PRIMARY KEY, amount int) WITH (tablets = 2)",
            "INSERT INTO stock SELECT n, n FROM generate_series(1, 10) n",
            "SELECT nyala.create_consumer('stock', 'warehouse')",
            "SELECT nyala.acknowledge_change_batch('stock', 'warehouse', until)"
            " FROM nyala.open_change_batch('stock', 'warehouse')",
            "DELETE FROM stock WHERE id = 1",
        ],
        unflushed_statements=[
            "UPDATE stock SET amount = 20 WHERE id = 2",
            "SELECT nyala.open_change_batch('stock', 'warehouse')",
            "UPDATE stock SET amount = 30 WHERE id = 2",
        ],
        queries=["TABLE stock"],
    ),
    StoredFeature(
        first_version=(0, 5, 0),
        flushed_statements=[
            "CREATE TYPE state AS ENUM ('booked', 'moving')",
            "CREATE DOMAIN weight AS int CHECK (VALUE > 0)",
            """CREATE TABLE typed (code char(4), state state, amount numeric, delay interval,
                weight weight, tags text[], grid int[], PRIMARY KEY (code, state))
               WITH (tablets = 2)""",
            """INSERT INTO typed SELECT n, 'booked', n / 7.0, n * interval '1 month 1 second', n,
                ARRAY['a b', NULL, n::text], '[0:1][1:1]={{1},{2}}'
               FROM generate_series(1, 50) n""",
        ],
        unflushed_statements=[
            "ALTER TYPE state ADD VALUE 'lost' BEFORE 'moving'",
            "ALTER TYPE state RENAME VALUE 'booked' TO 'planned'",
            "INSERT INTO typed VALUES ('x', 'lost', 'NaN', '-1 day', NULL, '{}', NULL)",
        ],
        queries=["TABLE typed", "SELECT code FROM typed WHERE state > 'planned'"],
    ),
    # Tables without a key, a rewritten table and a materialized view.
    StoredFeature(
        first_version=(0, 5, 0),
        flushed_statements=[
            "CREATE TABLE visits (page int) WITH (tablets = 2)",
            "INSERT INTO visits SELECT n % 5 FROM generate_series(1, 100) n",
            "ALTER TABLE visits ALTER page TYPE bigint",
            "CREATE MATERIALIZED VIEW visit_counts AS SELECT page, count(*) FROM visits GROUP BY 1",
        ],
        unflushed_statements=[
            "DELETE FROM visits WHERE page = 0",
            "INSERT INTO visits VALUES (1), (1), (NULL)",
        ],
        queries=["TABLE visits", "TABLE visit_counts"],
    ),
    StoredFeature(
        first_version=(0, 5, 0),
        flushed_statements=[
            "CREATE TABLE late_events PARTITION OF events FOR VALUES FROM (30) TO (40)",
            "INSERT INTO late_events VALUES (1, 30, 'old')",
        ],
        unflushed_statements=["INSERT INTO late_events VALUES (1, 39, 'new')"],
        queries=["TABLE late_events"],
    ),
    # Reused names of a table and of an enum value, and a range that replaces a dropped one.
    StoredFeature(
        first_version=(0, 6, 0),
        flushed_statements=[
            "CREATE TYPE grade AS ENUM ('low', 'high')",
            "CREATE TABLE rates (id int PRIMARY KEY, grade grade) WITH (tablets = 1)",
            "CREATE TABLE new_rates (id int PRIMARY KEY, grade grade) PARTITION BY RANGE (id)"
            " WITH (tablets = 1)",
            "CREATE TABLE first_rates PARTITION OF new_rates FOR VALUES FROM (0) TO (10)",
            "CREATE TABLE last_rates PARTITION OF new_rates FOR VALUES FROM (10) TO (20)",
            "INSERT INTO rates VALUES (1, 'high')",
            "INSERT INTO new_rates SELECT n, 'low' FROM generate_series(0, 19) n",
            "BEGIN",
            "ALTER TABLE rates RENAME TO old_rates",
            "ALTER TABLE new_rates RENAME TO rates",
            "COMMIT",
        ],
        unflushed_statements=[
            "ALTER TYPE grade RENAME VALUE 'low' TO 'lowest'",
            "ALTER TYPE grade ADD VALUE 'low' BEFORE 'high'",
            "DROP TABLE last_rates",
            "CREATE TABLE last_rates PARTITION OF rates FOR VALUES FROM (10) TO (30)",
            "INSERT INTO rates VALUES (10, 'low'), (29, 'high')",
        ],
        queries=["TABLE rates", "TABLE old_rates", "TABLE last_rates"],
    ),
]


def read_answer(session, query):
    """Returns the row count, and a digest of the sorted text of the rows."""
    session.execute("SET TimeZone = 'UTC'")
    rows = sorted(row for (row,) in session.execute(f"SELECT answer::text FROM ({query}) answer"))
    return [len(rows), hashlib.sha256("\n".join(rows).encode()).hexdigest()]


def wait_for_flushes(cluster):
    """Every release flushes a write that is 2 minutes old. Version 0.1.0 has no metric of that."""
    time.sleep(150)
    for name in cluster.list_node_names("tserver"):
        sizes = [path.stat().st_size for path in (cluster.directory / name).rglob("*.flush")]
        assert sum(size > 10_000 for size in sizes) >= 2, sizes


def write_features(cluster, version):
    """Returns the answer to each query of the features that `version` has."""
    features = [feature for feature in FEATURES if feature.first_version <= version]
    session = cluster.open_connection()
    for feature in features:
        execute_statements(session, *feature.flushed_statements)
    wait_for_flushes(cluster)
    if version >= (0, 5, 0):
        force_checkpoint(cluster, session)
        cluster.run_command("split", "parcels", 4)
    cluster.kill_nodes(*LAGGING_NODE_NAMES)
    for feature in features:
        execute_statements(session, *feature.unflushed_statements)
    return {query: read_answer(session, query) for feature in features for query in feature.queries}


def write_fixture(version):
    with enter_network_namespace(), tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(Path(directory, "cluster"))
        try:
            cluster.start_cluster(**CLUSTER_OPTIONS)
            answers = write_features(cluster, tuple(map(int, version.split("."))))
            cluster.run_command("backup", cluster.directory / "backup")
            cluster.kill_nodes(*NODE_NAMES)
        finally:
            cluster.stop_cluster()
        (cluster.directory / "answers.json").write_text(json.dumps(answers))
        with tarfile.open(
            FIXTURE_DIRECTORY / f"cluster-{version}.tar.xz", "w:xz", preset=9
        ) as archive:
            for name in [*NODE_NAMES, "backup", "answers.json"]:
                archive.add(cluster.directory / name, name)


if __name__ == "__main__":
    write_fixture(sys.argv[1])
