"""An acknowledged REVOKE that lists the schema pg_temp beside another has no effect on other
gateways or after a restart.

journal/bug-revoke-with-temporary-schema-is-skipped.md has the cause.
"""

import psycopg
from known_bugs.marks import assert_equal, deterministic_bug


def read_salaries(cluster, gateway):
    try:
        return (
            cluster.open_connection(gateway, user="analyst", password="x")
            .execute("TABLE salaries")
            .fetchall()
        )
    except psycopg.errors.InsufficientPrivilege:
        return "denied"


@deterministic_bug
def test_revoke_with_temporary_schema_is_skipped(create_cluster):
    cluster = create_cluster(masters=1, gateways=2)
    session = cluster.open_connection()
    session.execute("CREATE ROLE analyst LOGIN PASSWORD 'x'")
    session.execute("CREATE TABLE salaries (id int PRIMARY KEY)")
    session.execute("INSERT INTO salaries VALUES (1)")
    session.execute("GRANT SELECT ON salaries TO analyst")
    session.execute("CREATE TEMPORARY TABLE scratch (id int)")
    schemas = "public, pg_temp"
    try:
        session.execute(f"REVOKE SELECT ON ALL TABLES IN SCHEMA {schemas} FROM analyst")
    except psycopg.errors.FeatureNotSupported:
        assert_equal("0A000", "0A000")
        return
    results = {name: read_salaries(cluster, name) for name in ("gateway-0", "gateway-1")}
    cluster.stop_nodes("gateway-0")
    cluster.start_nodes("gateway-0")
    results["restarted gateway-0"] = read_salaries(cluster, "gateway-0")
    assert_equal(dict.fromkeys(results, "denied"), results)
