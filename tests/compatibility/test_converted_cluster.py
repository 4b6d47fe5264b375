"""A cluster below the oldest supported version gets that version, with all its features."""

import json

import nyala
import pytest
from compatibility.test_stored_cluster import create_stopped_cluster
from sql.statements import try_statement

pytestmark = pytest.mark.slow

# Each element is a transaction. The handle writes before each, and must fail after the last.
MIGRATIONS = [
    ["ALTER TABLE t RENAME TO retired", "ALTER TABLE next RENAME TO t"],
    ["ALTER TABLE t RENAME TO retired", "CREATE TABLE t (id int); INSERT INTO t VALUES (1)"],
    ["ALTER TABLE t RENAME TO retired; ALTER TABLE next RENAME TO t"],
    ["ALTER TABLE t RENAME speed TO retired", "ALTER TABLE t RENAME spare TO speed"],
    ["ALTER TABLE t RENAME speed TO retired", "ALTER TABLE t ADD speed int CHECK (speed > 0)"],
    [
        "ALTER TABLE t RENAME speed TO retired",
        "ALTER TABLE t ADD speed int; TRUNCATE t; INSERT INTO t VALUES (1)",
    ],
]


def get_cluster_version(cluster):
    status = json.loads(cluster.run_command("upgrade", "status", "--json").stdout)
    return status["versions"]["cluster_version"]


@pytest.mark.parametrize("version", ["0.1.0", "0.5.0", "0.6.0"])
def test_only_finalization_enables_the_newest_version(network_namespace, create_cluster, version):
    cluster = create_stopped_cluster(create_cluster, version)
    cluster.start_cluster()
    assert get_cluster_version(cluster) == 6
    cluster.run_command("upgrade", "finalize")
    assert get_cluster_version(cluster) == 7


def test_handle_fails_after_a_native_table_takes_its_name(network_namespace, create_cluster):
    cluster = create_stopped_cluster(create_cluster, "0.5.0")
    cluster.start_cluster()
    session = cluster.open_connection()
    session.execute("CREATE TABLE t (id int PRIMARY KEY)")
    table = nyala.connect(cluster.directory).open_table("t")
    session.execute("ALTER TABLE t RENAME TO retired")
    table.upsert({"id": [1]})
    nyala.connect(cluster.directory).create_table("t", table.schema, primary_key="id")
    with pytest.raises(nyala.Error, match="open the table again"):
        table.upsert({"id": [2]})


def test_handle_fails_after_its_name_is_reused(network_namespace, create_cluster):
    cluster = create_stopped_cluster(create_cluster, "0.5.0")
    cluster.start_cluster()
    session, client = cluster.open_connection(), nyala.connect(cluster.directory)
    for index, migration in enumerate(MIGRATIONS):
        session.execute(f"""
            CREATE SCHEMA s{index}; SET search_path = s{index};
            CREATE TABLE t (id int PRIMARY KEY, speed int, spare int, code varchar(3))
                WITH (tablets = 1);
            CREATE TABLE next (LIKE t INCLUDING ALL) WITH (tablets = 1)""")
        table = client.open_table(f"s{index}.t")
        for statement in migration:
            table.upsert({"id": [1], "speed": [50]})
            session.execute(statement)
        with pytest.raises(nyala.Error, match="open the table again"):
            table.upsert({"id": [2], "speed": [90]})
        name = "retired" if "RENAME TO" in migration[0] else "t"
        assert try_statement(session, f"SELECT id FROM {name}") == [(1,)]
        # The table keeps its rules.
        with pytest.raises(nyala.Error, match="code"):
            client.open_table(f"s{index}.{name}").upsert({"id": [3], "code": ["long"]})
