"""A handle fails after another table has passed through the same temporary name.

journal/bugs/open/shared-temporary-name-rejects-handle.md has the cause.
"""

import nyala
from known_bugs.marks import assert_equal, deterministic_bug


@deterministic_bug
def test_handle_survives_renames_through_a_shared_name(create_cluster):
    cluster = create_cluster(masters=1, tservers=1, memory_limit="256MiB")
    session = cluster.open_connection()
    session.execute("CREATE TABLE lorries (id int PRIMARY KEY); CREATE TABLE tours (id int)")
    table = nyala.connect(cluster.directory).open_table("lorries")
    session.execute("ALTER TABLE lorries RENAME TO tmp; ALTER TABLE tmp RENAME TO trucks")
    session.execute("ALTER TABLE tours RENAME TO tmp; ALTER TABLE tmp RENAME TO trips")
    try:
        table.upsert({"id": [1]})
        outcome = "applied"
    except nyala.Error as error:
        outcome = error.code
    assert_equal("applied", outcome)
