"""Drops packets between the nodes of a cluster. It needs the fixture network_namespace."""

import os
import subprocess

from faults.namespaces import require_private_namespace

FIRST_GROUP_ID = 61_000


def assign_group_ids(cluster, *node_names):
    """Restarts each server under its own group ID, which identifies the packets that it sends."""
    original_group_id = os.getgid()
    try:
        for group_id, name in enumerate(node_names, FIRST_GROUP_ID):
            cluster.stop_nodes(name)
            os.setgid(group_id)
            cluster.start_nodes(name)
    finally:
        os.setgid(original_group_id)


def get_group_id(cluster, name):
    return os.stat(f"/proc/{cluster.get_node(name)['pid']}").st_gid


def run_nft(script):
    require_private_namespace("net")
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


def drop_packets(cluster, source_name, destination_name, condition="", verdict="drop"):
    """Drops the matching packets of the connections that the source opens to the destination.

    A server needs assign_group_ids to be a source. All gateways count as one source. Packets are
    dropped on arrival, so that the sender gets no error unless `verdict` rejects them.
    """
    group_id = get_group_id(cluster, source_name)
    port = cluster.get_node(destination_name)["address"].rsplit(":", 1)[1]
    run_nft(f"""
        table ip faults {{
            chain output {{
                type filter hook output priority 0;
                meta skgid {group_id} tcp dport {port} {condition} meta mark set 1
            }}
            chain input {{
                type filter hook input priority 0;
                meta mark 1 {verdict}
            }}
        }}""")


def break_link(cluster, first_name, second_name, verdict="drop"):
    drop_packets(cluster, first_name, second_name, verdict=verdict)
    drop_packets(cluster, second_name, first_name, verdict=verdict)


def separate_master_from_tablet_servers(cluster, server_names):
    for name in server_names:
        break_link(cluster, "master-0", name)


def restore_links():
    run_nft("delete table ip faults")


def limit_bandwidth(rate):
    """Makes all connections share `rate`, in the notation of tc."""
    require_private_namespace("net")
    command = f"tc qdisc add dev lo root tbf rate {rate} burst 256kb latency 20ms"
    subprocess.run(command.split(), check=True)


def reject_connections(cluster, name, exempt_names=()):
    """Resets new connections to the node, except from the servers of `exempt_names`."""
    port = cluster.get_node(name)["address"].rsplit(":", 1)[1]
    exemptions = " ".join(f"meta skgid != {get_group_id(cluster, name)}" for name in exempt_names)
    run_nft(f"""
        table ip faults {{
            chain rejection {{
                type filter hook output priority 0;
                tcp dport {port} tcp flags == syn {exemptions} reject with tcp reset
            }}
        }}""")
