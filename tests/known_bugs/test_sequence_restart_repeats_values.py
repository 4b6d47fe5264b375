"""Gateways return the same sequence value when a restart overlaps with a transaction that uses the
sequence.

journal/bug-sequence-restart-repeats-values.md has the cause.
"""

from concurrent.futures import ThreadPoolExecutor, wait

from known_bugs.marks import assert_equal, timing_dependent_bug
from sql.statements import execute_statements, try_statement


def take_values(session, value_count):
    rows = try_statement(
        session, f"SELECT nextval('numbers') FROM generate_series(1, {value_count})"
    )
    return {value for (value,) in rows} if isinstance(rows, list) else set()


@timing_dependent_bug
def test_sequence_restart_repeats_values(create_cluster):
    cluster = create_cluster(gateways=3)
    with ThreadPoolExecutor() as executor:
        first, second, third = (cluster.open_connection(f"gateway-{index}") for index in range(3))
        execute_statements(
            first, "CREATE SEQUENCE numbers", "CREATE TABLE orders (id serial PRIMARY KEY)"
        )

        def start_ddl(earlier_statement, ddl_statement):
            execute_statements(second, "BEGIN", earlier_statement, *([]))
            result = executor.submit(try_statement, first, ddl_statement)
            wait([result], timeout=1)
            return result

        ddl = start_ddl("SELECT nextval('numbers')", "SELECT setval('numbers', 100)")
        duplicates = take_values(third, 1) & take_values(second, 150)
        try_statement(second, "COMMIT")
        ddl.result()

        ddl = start_ddl("INSERT INTO orders DEFAULT VALUES", "TRUNCATE orders RESTART IDENTITY")
        try_statement(second, "COMMIT")
        ddl.result()
        assert_equal(
            {"duplicates": set(), "next INSERT": "INSERT 0 1"},
            {
                "duplicates": duplicates,
                "next INSERT": try_statement(first, "INSERT INTO orders DEFAULT VALUES"),
            },
        )
