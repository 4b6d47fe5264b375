"""A transaction that locks a row but leaves no new version of it does not conflict with others.

journal/bug-lock-without-change-is-unnoticed.md has the cause.
"""

import pytest
from known_bugs.marks import assert_equal, deterministic_bug
from sql.statements import try_statement


@deterministic_bug
@pytest.mark.parametrize(
    ("first_lock", "second_lock"),
    [
        (
            "INSERT INTO locks VALUES (2, 0)",
            "INSERT INTO locks VALUES (2, 0); DELETE FROM locks WHERE id = 2",
        ),
        (
            "UPDATE locks SET version = 1 WHERE id = 1",
            "INSERT INTO locks VALUES (1) ON CONFLICT (id) DO UPDATE SET version = 2"
            " WHERE locks.version = 1",
        ),
    ],
)
def test_lock_without_change_is_unnoticed(create_cluster, first_lock, second_lock):
    cluster = create_cluster(masters=1)
    with cluster.open_connection() as session, cluster.open_connection() as other_session:
        session.execute("CREATE TABLE locks (id int PRIMARY KEY, version int)")
        session.execute("CREATE TABLE bookings (id int PRIMARY KEY)")
        session.execute("INSERT INTO locks VALUES (1, 0)")
        session.execute(f"BEGIN; {first_lock}; SELECT count(*) FROM bookings")
        other_session.execute(f"INSERT INTO bookings VALUES (1); {second_lock}")
        assert_equal("40001", try_statement(session, "COMMIT"))
