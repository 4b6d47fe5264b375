"""A client cannot reach a host with two addresses if the first drops packets.

journal/bug-second-address-is-never-tried.md has the cause.
"""

import subprocess

import nyala
import pytest
from known_bugs.marks import assert_equal, timing_dependent_bug

FIREWALL_RULES = (
    "table ip6 filter { chain input { type filter hook input priority 0; policy drop; }; }"
)


@timing_dependent_bug
@pytest.mark.usefixtures("network_namespace", "mount_namespace")
def test_second_address_is_never_tried(create_cluster):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    cluster = create_cluster(tservers=1, gateways=0)
    hosts_path = cluster.scratch_directory / "hosts"
    hosts_path.write_text("::1 master\n127.0.0.1 master\n")
    subprocess.run(["mount", "--bind", hosts_path, "/etc/hosts"], check=True)
    subprocess.run(["nft", "-f", "-"], input=FIREWALL_RULES, text=True, check=True)
    status = cluster.get_status()
    masters = [address.replace("127.0.0.1", "master") for address in status["masters"]]
    try:
        assert_equal(
            [],
            nyala.connect(
                masters=masters, credentials=status["credentials_directory"]
            ).list_tables(),
        )
        return
    except nyala.Error as error:
        assert_equal([], error.code)
