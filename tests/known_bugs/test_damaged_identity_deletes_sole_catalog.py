"""One flipped bit in the `identity` file of a cluster's only master makes it delete the intact
catalog.

journal/bug-damaged-identity-deletes-sole-catalog.md has the cause.
"""

import time

from known_bugs.marks import assert_equal, timing_dependent_bug


@timing_dependent_bug
def test_damaged_identity_deletes_sole_catalog(create_cluster):
    cluster = create_cluster(masters=1)
    session = cluster.open_connection()
    session.execute("CREATE TABLE t (id int PRIMARY KEY)")
    session.execute("INSERT INTO t SELECT generate_series(1, 1000)")
    cluster.stop_nodes("master-0")
    [catalog_directory] = (cluster.directory / "master-0").glob("replicas-*")
    identity_path = cluster.directory / "master-0" / "identity"
    contents = bytearray(identity_path.read_bytes())
    contents[20] ^= 1
    identity_path.write_bytes(contents)
    # A refusal to start is right.
    cluster.run_command("cluster", "start", "--no-wait", "--node", "master-0", check=False)
    time.sleep(4)
    print(*(cluster.directory / "logs" / "master-0.log").read_text().splitlines()[-6:], sep="\n")
    assert_equal({"catalog_exists": True}, {"catalog_exists": catalog_directory.exists()})
