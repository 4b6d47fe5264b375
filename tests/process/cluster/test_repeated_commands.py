"""Commands that are repeated with other options."""

import json

from cluster_control import run_nyala


def test_gateway_start_rejects_options_that_a_running_gateway_lacks(cluster, tmp_path):
    status, node = cluster.get_status(), cluster.get_node("gateway-0")
    command = [
        *("gateway", "start", "--data-directory", node["data_directory"]),
        *("--masters", ",".join(status["masters"])),
        *("--password-file", cluster.directory / "credentials" / "gateway_password"),
    ]
    port_flag = f"--port={node['address'].rsplit(':', 1)[1]}"
    assert f"PID {node['pid']}" in run_nyala(*command, port_flag, "--primary").stdout
    for flags in ([port_flag], ["--port=1", "--primary"]):
        assert "stop it first" in run_nyala(*command, *flags, check=False).stderr
    command[2:2] = [port_flag, "--primary"]
    credentials = tmp_path / "admin"
    run_nyala(
        "credentials",
        "issue",
        cluster.directory / "credentials",
        "--role=admin",
        "--output",
        credentials,
    )
    (tmp_path / "password").write_text("new")
    for arguments in (
        [*command, "--credentials", credentials],
        [*command[:-1], tmp_path / "password"],
    ):
        assert "stop it first" in run_nyala(*arguments, check=False).stderr


def test_new_tables_of_a_grown_cluster_have_three_replicas(create_cluster):
    cluster = create_cluster(masters=1, tservers=1)
    cluster.start_cluster(tservers=3)
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE orders (id int PRIMARY KEY)")
    (entry,) = json.loads(cluster.run_command("tables", "--json").stdout)["tables"]
    assert entry["table"]["replication_factor"] == 3
