"""An autocommit query that runs DDL is repeated after a conflict, like a DDL statement."""

from concurrent.futures import ThreadPoolExecutor

from sql.statements import try_statement

CALL_COUNT = 20


def test_concurrent_calls_of_setval_succeed(create_cluster):
    cluster = create_cluster(masters=1, tservers=1, gateways=2)
    sessions = [cluster.open_connection(f"gateway-{index}") for index in range(2)]
    sessions[0].execute("""
        CREATE SEQUENCE numbers_0; CREATE SEQUENCE numbers_1;
        CREATE FUNCTION restart_sequence(regclass, bigint) RETURNS bigint LANGUAGE plpgsql
            AS 'BEGIN RETURN setval($1, $2); END'
    """)

    def call_function(index, name):
        sessions[index].execute("SET nyala.commit_timeout = '5min'")
        return [
            try_statement(sessions[index], f"SELECT {name}('numbers_{index}', {value})")
            for value in range(1, CALL_COUNT + 1)
        ]

    with ThreadPoolExecutor() as executor:
        for outcomes in executor.map(call_function, range(2), ["setval", "restart_sequence"]):
            assert outcomes == [[(value,)] for value in range(1, CALL_COUNT + 1)]
    query = "SELECT nextval('numbers_0'), nextval('numbers_1')"
    assert try_statement(sessions[0], query) == [(CALL_COUNT + 1, CALL_COUNT + 1)]
