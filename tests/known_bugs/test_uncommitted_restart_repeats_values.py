"""A transaction that restarts a sequence takes values that other gateways still return."""

from known_bugs.marks import assert_equal, deterministic_bug


@deterministic_bug
def test_uncommitted_restart_repeats_values(create_cluster):
    cluster = create_cluster(masters=1, tservers=1, gateways=2)
    first, second = (cluster.open_connection(f"gateway-{index}") for index in range(2))
    first.execute("CREATE SEQUENCE numbers")
    query = "SELECT nextval('numbers') FROM generate_series(1, %s)"
    first.execute("BEGIN; SELECT setval('numbers', 100)")
    first_values = set(first.execute(query, [1]))
    second_values = set(second.execute(query, [150]))
    first.execute("COMMIT")
    assert_equal(set(), first_values & second_values)
