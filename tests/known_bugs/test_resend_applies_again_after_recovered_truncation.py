"""See journal/bugs/open/resend-applies-again-after-recovered-truncation.md."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import nyala
from cluster_control import wait_until
from known_bugs.marks import assert_equal, timing_dependent_bug
from sql.statements import try_statement


def send_increment(cluster):
    writer = nyala.connect(cluster.directory).open_table("totals").create_writer(7)
    writer.upsert({"id": [1], "total": [5]}, increment="total", sequence=1)


def list_tablet_files(cluster):
    """Returns the files of the tables' tablets."""
    paths = cluster.directory.glob("tserver-0/replicas-*/replicas/*/*")
    return [path for path in paths if not path.name.startswith("timestamp-tablet")]


@timing_dependent_bug
def test_a_resend_has_no_effect_after_its_records_were_given_up(create_cluster):
    cluster = create_cluster(masters=1, tservers=1)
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
    with suppress(nyala.WriteError):
        send_increment(cluster)
    assert_equal([], session.execute("TABLE totals").fetchall())
