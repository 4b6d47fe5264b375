"""Resource groups in SQL, across gateways and for native clients."""

from concurrent.futures import ThreadPoolExecutor

import nyala
import pytest
from cluster_control import run_nyala, wait_until
from psycopg import errors
from psycopg.conninfo import make_conninfo
from sql.client_programs import run_program
from sql.gateway.test_function_call_message import call_function

MEMBERS = """
    CREATE ROLE analysts; CREATE ROLE team IN ROLE analysts;
    CREATE ROLE ann LOGIN PASSWORD 'secret' IN ROLE team, pg_read_all_data"""


def connect_member(cluster, gateway=None, **options):
    return cluster.open_connection(gateway, user="ann", password="secret", **options)


def count_waiting_sessions(*sessions):
    query = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'NyalaResourceGroup'"
    return sum(session.execute(query).fetchone()[0] for session in sessions)


def test_members_cannot_raise_the_timeout_or_the_memory(small_cluster):
    admin = small_cluster.open_connection()
    admin.execute(MEMBERS)
    member = connect_member(small_cluster, prepare_threshold=0)
    member.execute("SELECT pg_sleep(%s)", [0.0])
    member.execute("SET work_mem = '100GB'; SET statement_timeout = '1h'", prepare=False)
    admin.execute("ALTER ROLE analysts SET nyala.group_memory = '16MB'")
    assert member.execute("SHOW work_mem").fetchone() == ("16MB",)
    change = (
        "SELECT set_config('work_mem', '2GB', true), set_config('hash_mem_multiplier', '9', true)"
    )
    assert member.execute(change).fetchone() == ("16MB", "1")
    for statement in [
        "SET nyala.group_memory = 0",
        "ALTER ROLE ann SET nyala.group_memory = 0",
        "ALTER ROLE analysts RESET ALL",
        "REVOKE team FROM ann",
    ]:
        with pytest.raises(errors.InsufficientPrivilege):
            member.execute(statement)

    member.execute("SET ROLE pg_read_all_data")
    admin.execute("ALTER ROLE analysts SET nyala.group_timeout = '100ms'")
    with pytest.raises(errors.QueryCanceled, match="statement timeout"):
        member.execute("SELECT pg_sleep(%s)", [600.0])
    for statement in [
        "SELECT pg_sleep(600)",
        "DO 'BEGIN LOOP END LOOP; END'",
    ]:
        with pytest.raises(errors.QueryCanceled, match="statement timeout"):
            member.execute(statement, prepare=False)
    admin.execute("SELECT pg_sleep(0.2)")
    admin.execute(
        "CREATE FUNCTION spin(int) RETURNS int LANGUAGE plpgsql AS 'BEGIN LOOP END LOOP; END'"
    )
    [(function_id,)] = admin.execute("SELECT 'spin'::regproc::oid")
    dsn = make_conninfo(small_cluster.get_dsn(), user="ann", password="secret")
    assert call_function(dsn, function_id, 1) == "57014"

    # The nearer group applies, and a removed limit ends at once.
    admin.execute("ALTER ROLE team SET nyala.group_cpu_weight = 10")
    member.execute("SELECT pg_sleep(0.2)")
    query = """SELECT resource_group, sum(calls), sum(errors) FROM nyala.read_query_history()
               WHERE query LIKE 'SELECT pg_sleep%' AND resource_group <> '' GROUP BY 1 ORDER BY 1"""
    wait_until(lambda: admin.execute(query).fetchall() == [("analysts", 2, 2), ("team", 1, 0)])


def test_a_definition_without_effect_is_rejected(small_cluster):
    admin = small_cluster.open_connection()
    admin.execute("CREATE ROLE analysts")
    for statement, error in [
        ("SET nyala.group_timeout = 1", errors.InvalidParameterValue),
        ("ALTER ROLE analysts SET nyala.group_memory = '1MB'", errors.InvalidParameterValue),
        ("ALTER ROLE analysts SET nyala.group_cpu_weight = 0", errors.InvalidParameterValue),
        ("ALTER ROLE ALL SET nyala.group_timeout = 1", errors.FeatureNotSupported),
        ("ALTER DATABASE nyala SET nyala.group_timeout = 1", errors.FeatureNotSupported),
        (
            "ALTER ROLE analysts IN DATABASE nyala SET nyala.group_timeout = 1",
            errors.FeatureNotSupported,
        ),
    ]:
        with pytest.raises(error):
            admin.execute(statement)
    with pytest.raises(errors.ProgramLimitExceeded):
        admin.execute(
            ";".join(
                f"CREATE ROLE g{n}; ALTER ROLE g{n} SET nyala.group_timeout = 1" for n in range(257)
            )
        )


def test_the_concurrency_counts_the_transactions_of_all_gateways(create_cluster):
    cluster = create_cluster(masters=1, tservers=1, gateways=2, memory_limit="256MiB")
    admins = [cluster.open_connection(f"gateway-{index}") for index in range(2)]
    admins[0].execute(f"{MEMBERS}; ALTER ROLE analysts SET nyala.group_concurrency = 1")
    first, second, third = (connect_member(cluster, f"gateway-{index}") for index in (0, 0, 1))
    first.execute("BEGIN")
    with ThreadPoolExecutor() as pool:
        waiters = [pool.submit(session.execute, "SELECT 1") for session in (second, third)]
        wait_until(lambda: count_waiting_sessions(*admins) == 2)
        # Several reports pass.
        first.execute("SELECT pg_sleep(3)")
        assert count_waiting_sessions(*admins) == 2
        second.cancel()
        assert isinstance(waiters[0].exception(), errors.QueryCanceled)
        first.close()
        assert waiters[1].result().fetchone() == (1,)

        third.execute("BEGIN")
        waiter = pool.submit(second.execute, "SELECT 2")
        wait_until(lambda: count_waiting_sessions(*admins) == 1)
        admins[1].execute("ALTER ROLE analysts RESET nyala.group_concurrency")
        assert waiter.result().fetchone() == (2,)


def test_the_gateway_counts_statements_by_group(gateway):
    gateway.open_connection().execute(f"{MEMBERS}; ALTER ROLE team SET nyala.group_cpu_weight = 5")
    gateway.open_connection(user="ann", password="secret").execute("SELECT 1")
    wait_until(lambda: 'nyala_group_statements_total{group="team"} 1\n' in gateway.fetch_metrics())


def test_limits_reach_the_servers_and_survive_a_backup(create_cluster, tmp_path):
    cluster = create_cluster(masters=1, tservers=1, memory_limit="2GiB")
    admin = cluster.open_connection()
    admin.execute(MEMBERS)
    admin.execute("ALTER ROLE analysts SET nyala.group_memory = '16MB'")
    admin.execute("CREATE TABLE notes (id int PRIMARY KEY, body text, kind int) WITH (tablets = 1)")
    admin.execute("INSERT INTO notes SELECT n, md5(n::text) FROM generate_series(1, 500000) n")
    admin.execute("ANALYZE notes")
    member = connect_member(cluster)
    # A window's partition cannot spill.
    query = (
        "SELECT max(rank) FROM (SELECT rank() OVER (PARTITION BY kind ORDER BY body) FROM notes)"
    )

    def runs_on_servers(session):
        plan = str(session.execute(f"EXPLAIN ANALYZE {query}").fetchall())
        return "NyalaQuery" in plan and "Fallbacks" not in plan

    wait_until(lambda: runs_on_servers(admin))
    wait_until(lambda: not runs_on_servers(member))
    assert member.execute(query).fetchone() == (500000,)
    assert runs_on_servers(admin)

    credentials = cluster.directory / "credentials"
    issue = (
        "credentials",
        "issue",
        credentials,
        "--resource-group=analysts",
        "--output",
        tmp_path / "ann",
    )
    assert "cannot have a resource group" in run_nyala(*issue, "--role=admin", check=False).stderr
    run_nyala(*issue, "--role=read-only")
    masters = cluster.get_status()["masters"]

    def count_rows(directory):
        table = nyala.connect(masters=masters, credentials=directory).open_table("notes")
        try:
            return sum(len(batch) for batch in table.scan())
        except Exception as error:
            return str(error)

    admin.execute("ALTER ROLE analysts SET nyala.group_concurrency = 1")
    assert count_rows(tmp_path / "ann") == 500000
    history = """SELECT 1 FROM nyala.read_query_history()
                 WHERE query = '(native reads of table notes)' AND resource_group = 'analysts'"""
    wait_until(lambda: admin.execute(history).fetchone())
    admin.execute("ALTER ROLE analysts SET nyala.group_timeout = 1")
    wait_until(lambda: "resource group's timeout" in str(count_rows(tmp_path / "ann")))
    assert count_rows(credentials / "admin") == 500000

    dump = run_program("pg_dumpall", "--roles-only", "--database=nyala", "-d", cluster.get_dsn())
    assert "ALTER ROLE analysts SET \"nyala.group_timeout\" TO '1';" in dump
    admin.execute("TRUNCATE notes")
    cluster.run_command("backup", tmp_path / "backup")
    restored = create_cluster(masters=1, tservers=1, memory_limit="256MiB")
    restored.run_command("restore", tmp_path / "backup")
    with pytest.raises(errors.QueryCanceled):
        connect_member(restored).execute("SELECT pg_sleep(600)")
