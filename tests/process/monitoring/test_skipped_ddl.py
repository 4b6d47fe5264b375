"""The replay of statements that only an earlier release has logged, and the report of a failure."""

import base64
import ctypes
import json
import struct
import sys

import pytest
from cluster_control import wait_until
from sql.statements import execute_statements, try_statement

MANIFEST_HEADER = struct.Struct("<4sIQ")


def compute_checksum(contents, seed):
    hash_bytes = ctypes.CDLL(f"{sys.prefix}/lib/libxxhash.so.0").XXH3_64bits_withSeed
    hash_bytes.argtypes = [ctypes.c_char_p, ctypes.c_size_t, ctypes.c_uint64]
    hash_bytes.restype = ctypes.c_uint64
    return hash_bytes(contents, len(contents), seed)


@pytest.fixture
def restore_edited_log(create_cluster, small_cluster, tmp_path):
    """Gives small_cluster a DDL log in which texts are replaced by others of the same length."""

    def restore_log(statements, replacements):
        source = create_cluster(masters=1, tservers=1, memory_limit="256MiB")
        execute_statements(source.open_connection(), *statements)
        source.run_command("backup", tmp_path / "backup")
        path = tmp_path / "backup/MANIFEST"
        magic, version, _ = MANIFEST_HEADER.unpack_from(path.read_bytes())
        manifest = json.loads(path.read_bytes()[MANIFEST_HEADER.size :])
        for entry in manifest["ddl_log"]:
            payload = base64.b64decode(entry.get("sql_payload", ""))
            for text, replacement in replacements.items():
                payload = payload.replace(text.encode(), replacement.encode())
            entry["sql_payload"] = base64.b64encode(payload).decode()
        contents = json.dumps(manifest).encode()
        checksum = compute_checksum(contents, version)
        path.write_bytes(MANIFEST_HEADER.pack(magic, version, checksum) + contents)
        small_cluster.run_command("restore", path.parent)
        return small_cluster.open_connection()

    return restore_log


def list_problems(cluster):
    status = json.loads(cluster.run_command("status", "--json").stdout)
    return [problem["description"] for problem in status["problems"]]


def test_no_revoked_privilege_returns(small_cluster, restore_edited_log):
    session = restore_edited_log(
        [
            "CREATE ROLE analyst; CREATE SCHEMA my_temp; CREATE SCHEMA my_temp_3",
            "ALTER DEFAULT PRIVILEGES IN SCHEMA public GRANT SELECT ON TABLES TO analyst",
            "CREATE TABLE salaries (id int PRIMARY KEY); CREATE FUNCTION f() RETURNS int RETURN 1",
            "REVOKE SELECT ON ALL TABLES IN SCHEMA public,my_temp FROM analyst",
            "REVOKE ALL ON ALL FUNCTIONS IN SCHEMA public,my_temp_3 FROM PUBLIC",
            "ALTER DEFAULT PRIVILEGES IN SCHEMA public,my_temp_3 REVOKE ALL ON TABLES FROM analyst",
            "REVOKE ALL ON SCHEMA /**/my_temp_3 FROM PUBLIC",
            "CREATE TABLE bonuses (id int PRIMARY KEY)",
        ],
        {",my_temp": ",pg_temp", "/my_temp": "/pg_temp"},
    )
    query = """SELECT has_table_privilege('analyst', 'salaries', 'SELECT'),
        has_table_privilege('analyst', 'bonuses', 'SELECT'),
        has_function_privilege('analyst', 'f()', 'EXECUTE')"""
    assert try_statement(session, query) == [(False, False, False)]
    log = (small_cluster.directory / "gateway-0/gateway.log").read_text()
    assert "skipped a statement" not in log


def test_a_moved_object_replaces_one_that_an_earlier_release_had_lost(restore_edited_log):
    session = restore_edited_log(
        [
            "CREATE SCHEMA staging",
            "CREATE VIEW lost_1 AS SELECT 0; CREATE FUNCTION lost_2() RETURNS int RETURN 0",
            "CREATE TABLE staging.item_1 AS SELECT 1",
            "CREATE FUNCTION staging.item_2() RETURNS int RETURN 2",
            "ALTER TABLE staging.item_1 SET SCHEMA public",
            "ALTER FUNCTION staging.item_2 SET SCHEMA public",
            "ALTER FUNCTION item_2 SET SCHEMA public",
        ],
        {"lost_": "item_"},
    )
    assert try_statement(session, "SELECT *, item_2() FROM item_1") == [(1, 2)]


def test_a_skipped_statement_is_reported_until_it_is_reviewed(
    small_cluster, restore_edited_log, launch_gateway
):
    session = restore_edited_log(
        [
            "CREATE ROLE contractor LOGIN; CREATE VIEW salaries AS SELECT 1",
            "GRANT SELECT ON salaries TO contractor",
            "REVOKE SELECT ON salaries FROM contractor",
            "DROP ROLE contractor",
        ],
        {"salaries FROM": "unknowns FROM"},
    )
    query = "SELECT rolcanlogin FROM pg_roles WHERE rolname ~ '^(dropped_role_|contractor)'"
    assert try_statement(session, query) == [(False,)]
    log = (small_cluster.directory / "gateway-0/gateway.log").read_text()
    assert "(REVOKE SELECT ON unknowns FROM contractor)" in log
    [problem] = wait_until(lambda: [p for p in list_problems(small_cluster) if "skipped" in p])
    position = problem.split("log position ")[1].split(":")[0]
    assert problem in small_cluster.run_command("status").stdout

    gateway = launch_gateway()
    gateway.wait_for_health(200, f"ready\nwarning: skipped DDL up to log position {position}")
    gateway.process.terminate()
    assert gateway.process.wait(120) == 0
    configuration = small_cluster.directory / "gateway-0/custom.conf"
    with configuration.open("a") as file:
        file.write(f"nyala.reviewed_ddl_position = {position}\n")
    small_cluster.restart_nodes("gateway-0")
    wait_until(lambda: not any("skipped" in p for p in list_problems(small_cluster)))
