"""A DELETE or UPDATE that lists a key of a dropped range fails as a whole, instead of ignoring that
key.

journal/bug-delete-of-expired-key-fails.md has the cause.
"""

import psycopg
from known_bugs.marks import assert_equal, timing_dependent_bug

CURRENT_DAY = 9


def fetch_outcome(session, command, device, expired_day):
    other_key = (0, expired_day)
    try:
        return session.execute(
            f"{command} WHERE (device, day) IN ({other_key}, ({device}, {CURRENT_DAY}))"
        ).rowcount
    except psycopg.Error as error:
        return error.sqlstate


@timing_dependent_bug
def test_delete_of_expired_key_fails(create_cluster):
    cluster = create_cluster(masters=1, gateways=2)
    owner, feed = cluster.open_connection(), cluster.open_connection("gateway-1")
    owner.execute(f"""
        CREATE TABLE events (device int, day int, note text, PRIMARY KEY (device, day))
            PARTITION BY RANGE (day);
        SELECT nyala.add_range_partition('events', day, day + 1)
            FROM unnest(ARRAY[1, 2, {CURRENT_DAY}]) AS day;
        INSERT INTO events SELECT generate_series(1, 3), {CURRENT_DAY}""")
    outcomes = {}
    for day, command in [(1, "DELETE FROM events"), (2, "UPDATE events SET note = 'late'")]:
        owner.execute(f"SELECT nyala.drop_range_partition('events', {day}, {day + 1})")
        outcomes[command] = fetch_outcome(feed, command, day, day)
    owner.execute("SET nyala.commit_timeout = '5s'; TABLE events")
    cluster.stop_nodes("master-0")
    outcomes["without masters"] = fetch_outcome(owner, "DELETE FROM events", 3, 1)
    assert_equal(dict.fromkeys(outcomes, 1), outcomes)
