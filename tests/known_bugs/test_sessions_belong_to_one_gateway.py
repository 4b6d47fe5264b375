"""Each gateway counts a role's CONNECTION LIMIT by itself.

journal/bug-sessions-belong-to-one-gateway.md has the cause.
"""

from contextlib import suppress

import psycopg
from known_bugs.marks import assert_equal, deterministic_bug


@deterministic_bug
def test_a_connection_limit_applies_to_all_gateways(create_cluster):
    cluster = create_cluster(masters=1, tservers=1, gateways=2)
    cluster.open_connection().execute("CREATE USER analyst PASSWORD 'secret' CONNECTION LIMIT 1")
    sessions = []
    for name in cluster.list_node_names("gateway"):
        with suppress(psycopg.OperationalError):
            sessions.append(cluster.open_connection(name, user="analyst", password="secret"))
    assert_equal(1, len(sessions))
