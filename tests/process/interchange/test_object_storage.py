"""Backup, restore, import and export with a MinIO server on loopback."""

import subprocess

import pyarrow as pa
import pyarrow.fs
import pyarrow.parquet as pq
import pytest
from backup_files import list_snapshots, parse_point
from cluster_control import BUILD_DIRECTORY, run_nyala, wait_until
from object_server import BUCKET, SECRET_KEY
from process.interchange.table_helpers import (
    assert_rejected,
    create_extreme_table,
    create_table,
    make_table_name,
    read_rows,
)
from process.interchange.test_incremental_backup import add_point, read_restored_rows

pytestmark = pytest.mark.slow

BACKUP = f"s3://{BUCKET}/site 1/backup"


def list_objects(bucket, prefix):
    infos = bucket.get_file_info(pyarrow.fs.FileSelector(prefix, recursive=True))
    return sorted(info.path for info in infos if info.is_file)


def write_object(bucket, name, contents):
    with bucket.open_output_stream(name, compression=None) as output:
        output.write(contents)


def test_backup_survives_outages_and_detects_damage(object_server, cluster, connection, tmp_path):
    table, bucket = create_extreme_table(connection), object_server.open_bucket()
    first_rows = read_rows(connection, table)
    first = add_point(cluster, BACKUP, table)
    command = [BUILD_DIRECTORY / "bin/nyala", "backup", BACKUP, table, "--dir", cluster.directory]
    command += ["--continuous", "--interval", "100ms"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            process.stdout.readline()
            object_server.kill_server()
            connection.execute(f"DELETE FROM {table} WHERE id = 2")
            object_server.start_server()
            point = next(p for p in map(parse_point, process.stdout) if p["row_count"] == 5)
        finally:
            process.kill()
    assert point["base_count"] == 0
    arguments = (cluster, connection, BACKUP, table)
    assert read_restored_rows(*arguments) == read_rows(connection, table)
    assert read_restored_rows(*arguments, "--at", first["time"]) == first_rows

    [name] = [name for name in list_objects(bucket, "site 1") if "/changes-" in name]
    contents = bucket.open_input_file(name).read()
    for damaged in [contents[:-1], contents[:-1] + b"?", None]:
        bucket.delete_file(name) if damaged is None else write_object(bucket, name, damaged)
        assert_rejected(cluster, ["backup", BACKUP, "--verify"], name)
        assert_rejected(cluster, ["restore", BACKUP, "--as", "damaged"], name)
        names = cluster.run_command("tables").stdout
        assert "damaged" not in names and "nyala_restore" not in names

    last = add_point(cluster, BACKUP, table, "--full", "--keep", "0s")
    assert list_snapshots(BACKUP) == [last["snapshot"]]
    assert len(list_objects(bucket, "site 1")) == 2
    run_nyala("backup", BACKUP, "--verify")

    # A local backup can be copied to a bucket.
    add_point(cluster, tmp_path / "local", table)
    for path in (tmp_path / "local").iterdir():
        write_object(bucket, f"copy/{path.name}", path.read_bytes())
    rows = read_restored_rows(cluster, connection, f"s3://{BUCKET}/copy/", table)
    assert rows == read_rows(connection, table)


def test_import_and_export(object_server, cluster, connection, monkeypatch):
    table, bucket = create_extreme_table(connection), object_server.open_bucket()
    expected_rows = read_rows(connection, table)
    for uri in [f"s3://{BUCKET}/rows.parquet", f"s3://{BUCKET}/rows.csv"]:
        cluster.run_command("export", table, uri)
        connection.execute(f"TRUNCATE {table}")
        cluster.run_command("import", table, uri)
        assert read_rows(connection, table) == expected_rows

    # A failed export leaves the earlier object.
    assert_rejected(cluster, ["export", table, uri, "--since", "1"], "SNAPSHOT_TOO_OLD")
    assert bucket.get_file_info("rows.csv").size > 1_000_000
    assert_rejected(cluster, ["export", table, uri, "--consumer", "sink"], "local file")
    assert_rejected(cluster, ["import", table, f"s3://{BUCKET}/absent.csv"], "does not exist")

    rows = pa.table({"id": [1, 2, 3], "day": [7, 7, 8]})
    pq.write_to_dataset(rows, "lake", partition_cols=["day"], filesystem=bucket)
    write_object(bucket, "lake/_SUCCESS", b"")
    name = make_table_name()
    cluster.run_command("import", "--create", name, f"s3://{BUCKET}/lake")
    wait_until(lambda: connection.execute("SELECT to_regclass(%s)", [name]).fetchone()[0])
    assert read_rows(connection, name) == ["(1,7)", "(2,7)", "(3,8)"]

    assert_rejected(cluster, ["export", table, "s3://absent-bucket/rows.csv"], "NO_SUCH_BUCKET")
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", "unknown-access-key")
    for arguments in [
        ["export", table, uri],
        ["import", table, uri],
        ["backup", BACKUP, table],
        ["backup", f"s3://user:{SECRET_KEY}@{BUCKET}/backup"],
        ["restore", f"s3://{BUCKET}/backup?secret_key={SECRET_KEY}"],
    ]:
        result = cluster.run_command(*arguments, check=False)
        assert result.returncode != 0
        assert SECRET_KEY not in result.stdout + result.stderr


def test_a_uri_needs_an_endpoint(cluster, connection, monkeypatch):
    for name in ("AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3"):
        monkeypatch.setenv(name, "127.0.0.1:0")
    monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
    table = create_table(connection, "id int PRIMARY KEY")
    assert_rejected(cluster, ["backup", BACKUP, table], "needs AWS_ENDPOINT_URL in the form")
