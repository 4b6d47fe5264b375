"""Reads the replicas of a table's tablets from the console's HTTP API."""

import json

from cluster_control import fetch_page


def get_tablet_replicas(cluster, table_name):
    """Returns one list per tablet, whose elements have the keys name, is_leader and is_learner."""
    status = cluster.get_status()
    node_names = {node["address"]: node["name"] for node in status["nodes"]}
    master = next(node for node in status["nodes"] if node["role"] == "master" and node["pid"])
    entries = json.loads(cluster.run_command("tables", "--json").stdout)["tables"]
    table = next(entry["table"] for entry in entries if entry["table"]["name"] == table_name)
    path = f"/api/tables/{table['table_id']}"
    status_code, body = fetch_page(master["http_address"], path, status["http_password"])
    if status_code != 200:
        raise RuntimeError(f"{path} returned status_code={status_code}: {body}")
    return [
        [{**replica, "name": node_names[replica["address"]]} for replica in tablet["replicas"]]
        for tablet in json.loads(body)["tablets"]
    ]


def get_server_names(cluster, table_name, tablet_index=0):
    """Returns the servers of one tablet, with its leader first."""
    replicas = get_tablet_replicas(cluster, table_name)[tablet_index]
    replicas.sort(key=lambda replica: not replica["is_leader"])
    return [replica["name"] for replica in replicas]
