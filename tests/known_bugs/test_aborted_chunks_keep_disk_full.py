"""See journal/bugs/open/aborted-chunks-keep-disk-full.md."""

import pytest
from cluster_control import poll_until
from faults.disks import fill_disk, mount_small_disks
from known_bugs.marks import assert_equal, timing_dependent_bug
from sql.statements import try_statement


@timing_dependent_bug
@pytest.mark.usefixtures("mount_namespace")
def test_a_follower_drops_the_chunks_of_an_aborted_transaction_that_did_not_fit(create_cluster):
    cluster = create_cluster(masters=1, tservers=3, memory_limit="256MiB")
    session = cluster.open_connection()
    session.execute("CREATE TABLE documents (id bigint PRIMARY KEY, body text) WITH (tablets = 1)")
    session.execute("INSERT INTO documents VALUES (1)")
    directory = cluster.directory / "tserver-2"
    with mount_small_disks(cluster, "500m", "tserver-2"):
        fill_disk(directory, free_bytes=100 << 20)
        insert = (
            "INSERT INTO documents SELECT id, rpad(md5(id::text), 1000, ' delivered')"
            " FROM generate_series(200000, 1, -1) id"
        )
        print(try_statement(session, insert))
        poll_until(lambda: not any(directory.rglob("staged-*")), timeout=40)
        assert_equal([], list(directory.rglob("staged-*")))
