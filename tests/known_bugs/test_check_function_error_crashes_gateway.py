"""An upsert crashes the backend with SIGSEGV if a CHECK constraint calls a PL/pgSQL function that
would raise.

journal/bug-check-function-error-crashes-gateway.md has the cause.
"""

import psycopg
from known_bugs.marks import assert_equal, timing_dependent_bug


def get_outcome(session, statement):
    try:
        return session.execute(statement).statusmessage
    except psycopg.Error as error:
        return "connection lost" if session.closed else error.sqlstate


@timing_dependent_bug
def test_check_function_error_crashes_gateway(create_cluster):
    cluster = create_cluster(masters=1)
    session, other_session = cluster.open_connection(), cluster.open_connection()
    session.execute("""
        CREATE TABLE kinds (name text PRIMARY KEY, max_weight int);
        CREATE FUNCTION get_max_weight(kind text) RETURNS int STABLE LANGUAGE plpgsql AS $$
        DECLARE result int;
        BEGIN
            SELECT max_weight INTO STRICT result FROM kinds WHERE name = kind;
            RETURN result;
        END $$;
        CREATE TABLE parcels (id int PRIMARY KEY, kind text, weight int,
                              CHECK (weight IS NULL OR weight <= get_max_weight(kind)));
        CREATE FUNCTION register_letter(parcel_id int) RETURNS int LANGUAGE plpgsql AS $$
        BEGIN
            INSERT INTO parcels (id, kind) VALUES (parcel_id, 'letter')
            ON CONFLICT (id) DO UPDATE SET kind = excluded.kind;
            RETURN parcel_id;
        END $$""")
    outcomes = [
        get_outcome(session, f"SELECT register_letter({parcel_id})") for parcel_id in range(3)
    ]
    assert_equal(["SELECT 1"] * 4, outcomes + [get_outcome(other_session, "SELECT pg_sleep(2)")])
