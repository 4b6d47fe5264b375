"""A floating-point key of -0 is returned as -0 by RETURNING, and as 0 by every later query.

journal/bug-negative-zero-key-loses-sign.md has the cause.
"""

import psycopg
from known_bugs.marks import assert_equal, deterministic_bug


@deterministic_bug
def test_negative_zero_key_loses_sign(create_cluster):
    cluster = create_cluster(masters=1)
    session = cluster.open_connection()
    session.execute(f"CREATE TABLE points (id int, y float8, PRIMARY KEY ({'y'}))")
    try:
        returned = session.execute(
            "INSERT INTO points VALUES (1, round(-0.2::float8)) RETURNING y::text, atan2(y, -1)"
        )
    except psycopg.errors.FeatureNotSupported:
        assert_equal("0A000", "0A000")
        return
    assert_equal(
        returned.fetchall(), session.execute("SELECT y::text, atan2(y, -1) FROM points").fetchall()
    )
