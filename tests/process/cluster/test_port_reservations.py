"""The clusters of finished tests do not exhaust the ports."""


def test_destroyed_cluster_releases_its_ports(create_cluster):
    cluster = create_cluster(masters=1, tservers=1)
    assert cluster.list_port_reservations() != []
    cluster.destroy_cluster()
    assert cluster.list_port_reservations() == []
