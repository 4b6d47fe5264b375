"""What `nyala recover` does about tablets that DDL has removed."""

from concurrent.futures import ThreadPoolExecutor

import nyala
import pytest
from cluster_control import wait_until
from process.cluster.checked_load import wait_until_healthy
from sql.statements import try_statement

LOST_SERVERS = ["tserver-1", "tserver-2"]


def send_increment(cluster, key=1, client_id=7):
    writer = nyala.connect(cluster.directory).open_table("totals").create_writer(client_id)
    writer.upsert({"id": [key], "total": [5]}, increment="total", sequence=1)


def list_tablet_files(cluster):
    """Returns the files of the tables' tablets."""
    paths = cluster.directory.glob("tserver-0/replicas-*/replicas/*/*")
    return [path for path in paths if not path.name.startswith("timestamp-tablet")]


def test_a_resend_has_no_effect_after_its_records_were_given_up(create_cluster):
    cluster = create_cluster(masters=1, tservers=1, memory_limit="256MiB")
    session = cluster.open_connection()
    session.execute("CREATE TABLE totals (id int PRIMARY KEY, total int) WITH (tablets = 1)")
    send_increment(cluster)
    cluster.stop_nodes("tserver-0")
    for path in list_tablet_files(cluster):
        path.write_bytes(bytes(path.stat().st_size))
    cluster.start_nodes("tserver-0", wait=False)

    def finish_truncation():
        cluster.run_command("recover", "--accept-data-loss", check=False)
        return truncation.done()

    with ThreadPoolExecutor() as executor:
        truncation = executor.submit(try_statement, session, "TRUNCATE totals")
        wait_until(finish_truncation)
    with pytest.raises(nyala.WriteError, match="OUTCOME_UNKNOWN"):
        send_increment(cluster)
    session.execute("INSERT INTO totals VALUES (2, 1)")
    assert session.execute("TABLE totals").fetchall() == [(2, 1)]
    assert "Table totals: the records of its producers" in cluster.run_command("recover").stdout
    cluster.run_command("recover", "--accept-resends")
    send_increment(cluster, client_id=8)
    assert session.execute("TABLE totals ORDER BY id").fetchall() == [(1, 5), (2, 1)]
    assert "totals" not in cluster.run_command("recover").stdout


def test_the_survivor_of_missed_rewrites_has_the_earlier_rows(create_cluster):
    cluster = create_cluster(masters=1, memory_limit="256MiB")
    session = cluster.open_connection()
    session.execute("CREATE TYPE status AS ENUM ('new')")
    session.execute("CREATE TABLE trucks (id int PRIMARY KEY, state status) WITH (tablets = 2)")
    session.execute("INSERT INTO trucks SELECT id, 'new' FROM generate_series(1, 100) id")
    session.execute("ALTER TYPE status RENAME VALUE 'new' TO 'idle'")
    wait_until_healthy(cluster)
    # It has every row once it has been in the majority for a later write of each tablet.
    cluster.stop_nodes("tserver-1")
    session.execute("UPDATE trucks SET state = 'idle'")
    cluster.start_nodes("tserver-1")
    cluster.kill_nodes("tserver-0")
    session.execute("ALTER TABLE trucks ALTER state SET NOT NULL")
    session.execute("ALTER TABLE trucks ALTER id TYPE bigint")
    for name in LOST_SERVERS:
        cluster.wipe_node(name)
    cluster.start_nodes("tserver-0", *LOST_SERVERS, wait=False)
    wait_until(lambda: "before a rewrite" in cluster.run_command("recover", check=False).stdout, 60)
    output = cluster.run_command("recover", "--accept-data-loss", check=False).stdout
    name = output.partition("as the table ")[2].split()[0]
    rows = [(number, "idle") for number in range(1, 101)]
    wait_until(lambda: try_statement(session, f"TABLE {name} ORDER BY id") == rows)
    session.execute(f"INSERT INTO {name} VALUES (101, NULL)")
