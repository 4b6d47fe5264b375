"""An upgrade repairs the internal objects that `pg_restore --clean` and other SQL have damaged."""

from compatibility.stored_internal_objects import FIXTURE_NAME
from compatibility.test_stored_data import start_from_fixture
from sql.statements import try_statement

EXPECTED_OUTCOMES = {
    "INSERT INTO orders DEFAULT VALUES RETURNING id": [(1,)],
    "SELECT lastval(), currval('orders_id_seq')": [(1, 1)],
    "TABLE orders ORDER BY id": [(0,), (1,)],
    "SELECT pg_table_size('orders') >= 0": [(True,)],
    "SELECT to_regproc('get_one'), to_regnamespace('renamed_nyala')": [(None, None)],
}


def test_internal_objects_are_repaired_also_from_a_backup(create_cluster):
    cluster = start_from_fixture(create_cluster, FIXTURE_NAME)
    cluster.run_command("backup", cluster.scratch_directory / "backup")
    restored_cluster = create_cluster(masters=1, tservers=1)
    restored_cluster.run_command("restore", cluster.scratch_directory / "backup")
    for session in (cluster.open_connection(), restored_cluster.open_connection()):
        outcomes = {query: try_statement(session, query) for query in EXPECTED_OUTCOMES}
        assert outcomes == EXPECTED_OUTCOMES
