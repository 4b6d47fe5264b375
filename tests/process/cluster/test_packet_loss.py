"""Clients on a network that drops some of their packets."""

import nyala
import pytest
from faults.disks import mount_file_system
from faults.network import run_nft


@pytest.mark.usefixtures("network_namespace", "mount_namespace")
def test_client_tries_second_address_of_host(create_cluster):
    cluster = create_cluster(tservers=1, masters=1, gateways=0)
    status = cluster.get_status()
    hosts_path = cluster.scratch_directory / "hosts"
    hosts_path.write_text("127.0.0.1 localhost\n::1 master\n127.0.0.1 master\n")
    run_nft("table ip6 faults { chain input { type filter hook input priority 0; policy drop; }; }")
    masters = [address.replace("127.0.0.1", "master") for address in status["masters"]]
    with mount_file_system("/etc/hosts", "--bind", hosts_path):
        client = nyala.connect(masters=masters, credentials=status["credentials_directory"])
        assert client.list_tables() == []
