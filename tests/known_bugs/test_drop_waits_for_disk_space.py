"""See journal/bugs/open/drop-waits-for-disk-space.md."""

import pytest
from known_bugs.marks import assert_equal, timing_dependent_bug
from process.python.test_drop_on_full_disk import remove_table_during_commit


def write_in_transaction(client, tables, key, sequence):
    with client.create_transaction() as transaction:
        for table in tables:
            transaction.upsert(table, {"id": [-key], "contents": [b""]})


@timing_dependent_bug
@pytest.mark.usefixtures("mount_namespace")
def test_a_drop_frees_space_while_another_participant_is_stalled(create_cluster):
    is_removed = remove_table_during_commit(
        create_cluster, "DROP TABLE files", write_in_transaction, "images", timeout=15
    )
    assert_equal(True, is_removed)
