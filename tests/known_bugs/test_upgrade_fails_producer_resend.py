"""The resend of an increment that version 0.3.0 has applied has an unknown outcome.

journal/bugs/open/upgrade-fails-producer-resend.md has the cause.
"""

import nyala
from compatibility.stored_producers import CLIENT_ID, FIXTURE_NAME, WRITES
from compatibility.test_stored_data import start_from_fixture
from known_bugs.marks import assert_equal, deterministic_bug


@deterministic_bug
def test_upgrade_fails_producer_resend(create_cluster):
    cluster = start_from_fixture(create_cluster, FIXTURE_NAME)
    writer = nyala.connect(cluster.directory).open_table("totals").create_writer(CLIENT_ID)
    try:
        outcome = WRITES["increment"](writer).was_already_delivered
    except nyala.WriteError as error:
        outcome = error.code
    assert_equal(True, outcome)
