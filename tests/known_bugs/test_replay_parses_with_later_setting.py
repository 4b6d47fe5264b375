"""DDL in the same query string as SET standard_conforming_strings is replayed with other literals.

journal/bug-replay-parses-with-later-setting.md has the cause.
"""

from known_bugs.marks import assert_equal, deterministic_bug
from sql.statements import try_statement

PREFIX = "SET standard_conforming_strings = off; "
DEFAULTS = {"exports": "C:\\new", "drives": "C:\\"}


def insert_defaults(cluster, gateway, key):
    with cluster.open_connection(gateway) as session:
        return [
            try_statement(session, f"INSERT INTO {table} VALUES ({key}) RETURNING path")
            for table in DEFAULTS
        ]


@deterministic_bug
def test_replay_parses_with_later_setting(create_cluster):
    cluster = create_cluster(gateways=2)
    for table, path in DEFAULTS.items():
        with cluster.open_connection() as session:
            try_statement(
                session,
                f"{PREFIX}CREATE TABLE {table} (id int PRIMARY KEY, path text DEFAULT '{path}')",
            )
    acknowledged = insert_defaults(cluster, "gateway-0", 1)
    actual = {"gateway-1": insert_defaults(cluster, "gateway-1", 2)}
    cluster.stop_nodes("gateway-0")
    cluster.start_nodes("gateway-0")
    actual["restarted gateway-0"] = insert_defaults(cluster, "gateway-0", 3)
    assert_equal(dict.fromkeys(actual, acknowledged), actual)
