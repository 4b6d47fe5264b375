"""No command, server flag or client option takes a URI or a remote path for a local path."""

import os
import subprocess

import nyala
import pytest
from cluster_control import BUILD_DIRECTORY
from process.interchange.table_helpers import create_table, read_rows

# No program implements this scheme, so the URI has no address.
URI = "store://bucket/rows.csv"
REMOTE_PATH = "remote:bucket/rows.csv"
SERVER_FLAGS = "--listen 127.0.0.1:0 --masters 127.0.0.1:0"
GATEWAY_COMMAND = "nyala gateway start --data-directory data --masters 127.0.0.1:0 --port invalid"
# An invalid option keeps a command from starting background processes if it accepts the URI.
COMMANDS = [
    "nyala backup --dir {cluster} {uri}",
    "nyala restore --dir {cluster} {uri}",
    "nyala export --dir {cluster} items {uri}",
    "nyala import --dir {cluster} items first.csv {uri}",
    "nyala status --dir {uri}",
    "nyala status --dir {cluster} --credentials {uri}",
    "nyala cluster start --dir {uri} --node master-0",
    "nyala cluster status --dir {uri}",
    "nyala demo --dir {uri} --duration invalid",
    "nyala credentials create {uri}",
    "nyala credentials issue {uri} --role admin --output issued",
    "nyala credentials issue . --role admin --output {uri}",
    "nyala credentials revoke . {uri}",
    "nyala gateway stop --data-directory {uri}",
    GATEWAY_COMMAND + " --password-file {uri}",
    GATEWAY_COMMAND + " --password-file password --credentials {uri}",
    "nyala bench --profile smoke --work-dir {uri}",
    "nyala bench --profile smoke --dir missing --latency-file {uri}",
    *(
        f"{program} {SERVER_FLAGS} {flags} {{uri}}"
        for program in ("nyala-master", "nyala-tserver")
        for flags in (
            "--data-directory",
            "--data-directory data --config",
            "--data-directory data --credentials",
            "--data-directory data --http-password-file",
            "--data-directory data --runtime-directory",
        )
    ),
]


def assert_uri_is_rejected(command, working_directory):
    program, *arguments = command.split()
    result = subprocess.run(
        [BUILD_DIRECTORY / "bin" / program, *arguments],
        cwd=working_directory,
        capture_output=True,
        text=True,
        timeout=60,
    )
    assert result.returncode != 0
    assert "is a URI" in result.stderr
    assert os.listdir(working_directory) == []


@pytest.mark.parametrize("uri", [URI, REMOTE_PATH])
@pytest.mark.parametrize("command", COMMANDS)
def test_command_rejects_uri(cluster, tmp_path, command, uri):
    assert_uri_is_rejected(command.format(cluster=cluster.directory, uri=uri), tmp_path)


@pytest.mark.parametrize(
    "uri",
    [
        *("STORE://bucket", "store:/bucket", "store:", "zip::store://bucket"),
        *("file:///dev/null/backup", "remote:bucket", ":store:bucket/x", "user@remote:backup"),
        *("remote,option=1:bucket", "remote01:2027", "remote:2027-01-08T10:30:00"),
    ],
)
def test_backup_rejects_every_uri_form(cluster, tmp_path, uri):
    assert_uri_is_rejected(f"nyala backup --dir {cluster.directory} {uri}", tmp_path)


def test_server_rejects_uri_in_configuration_file(tmp_path, tmp_path_factory):
    path = tmp_path_factory.mktemp("configuration") / "server.conf"
    path.write_text(f'data-directory = "{URI}"\n')
    assert_uri_is_rejected(f"nyala-tserver {SERVER_FLAGS} --config {path}", tmp_path)


def test_server_rejects_uri_in_environment_variable(tmp_path, monkeypatch):
    monkeypatch.setenv("NYALA_RUNTIME_DIRECTORY", URI)
    assert_uri_is_rejected(f"nyala-tserver {SERVER_FLAGS} --data-directory data", tmp_path)


def test_client_rejects_uri(cluster):
    with pytest.raises(nyala.Error, match="is a URI"):
        nyala.connect(URI)
    with pytest.raises(nyala.Error, match="is a URI"):
        nyala.connect(masters=cluster.get_node("master-0")["address"], credentials=URI)


@pytest.mark.parametrize(
    "path",
    ["2027-01-08T10:30:00.csv", "rows-2027-01-08_10:30.csv", "./store:/rows.csv", "./remote:x.csv"],
)
def test_local_path_may_contain_colons(cluster, connection, tmp_path, monkeypatch, path):
    source, target = (create_table(connection, "id int PRIMARY KEY") for _ in range(2))
    connection.execute(f"INSERT INTO {source} VALUES (1)")
    (tmp_path / "store:").mkdir()
    monkeypatch.chdir(tmp_path)
    cluster.run_command("export", source, path)
    cluster.run_command("import", target, path)
    assert read_rows(connection, target) == ["(1)"]


def test_backup_accepts_an_explicit_local_path(create_cluster, tmp_path, monkeypatch):
    source, target = (create_cluster(masters=1, tservers=1) for _ in range(2))
    source.open_connection().execute(
        "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)"
    )
    monkeypatch.chdir(tmp_path)
    source.run_command("backup", "./remote:bucket")
    assert (tmp_path / "remote:bucket").is_dir()
    target.run_command("restore", "./remote:bucket")
    assert target.open_connection().execute("TABLE t").fetchall() == [(1,)]
