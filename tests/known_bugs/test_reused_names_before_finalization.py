"""Before the finalization, a handle misses that a native client's table has taken its name.

journal/bugs/open/reused-names-before-finalization.md has the cause.
"""

import nyala
import pytest
from compatibility.conftest import isolate_stored_servers  # noqa: F401
from compatibility.test_stored_cluster import create_stopped_cluster
from known_bugs.marks import assert_equal, deterministic_bug

pytestmark = pytest.mark.slow


@deterministic_bug
def test_handle_fails_after_a_native_table_takes_its_name(network_namespace, create_cluster):
    cluster = create_stopped_cluster(create_cluster, "0.5.0")
    cluster.start_cluster()
    session = cluster.open_connection()
    session.execute("CREATE TABLE t (id int PRIMARY KEY)")
    table = nyala.connect(cluster.directory).open_table("t")
    session.execute("ALTER TABLE t RENAME TO retired")
    table.upsert({"id": [1]})
    nyala.connect(cluster.directory).create_table("t", table.schema, primary_key="id")
    try:
        table.upsert({"id": [2]})
        outcome = "applied"
    except nyala.Error as error:
        outcome = error.code
    assert_equal("NOT_FOUND", outcome)
