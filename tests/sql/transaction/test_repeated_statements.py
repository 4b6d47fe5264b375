"""A conflict shows as a retry or as 40001, and a retry starts from the first attempt's state."""

import random
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from sql.paused_statement import PAUSE, run_with_pause
from sql.statements import try_statement

TAKE_NUMBER = "UPDATE counters SET n = n + 1 WHERE id = 1 RETURNING n"
ADD_FIRST_INVOICE = f"{TAKE_NUMBER}; INSERT INTO invoices VALUES (1)"
CONFLICT = f"{TAKE_NUMBER} INTO number; PERFORM {PAUSE};"
HIDDEN_CONFLICT = f"UPDATE counters SET n = (SELECT n + 1 WHERE {PAUSE}); IF NOT FOUND THEN"
HANDLERS = [
    "",
    "EXCEPTION WHEN division_by_zero THEN",
    "EXCEPTION WHEN no_data_found THEN INSERT INTO invoices VALUES (9);",
]


@pytest.fixture
def other_session(session, open_session):
    session.execute("""
        CREATE TABLE counters (id int PRIMARY KEY, n int); INSERT INTO counters VALUES (1, 0);
        CREATE TABLE invoices (id bigint PRIMARY KEY)""")
    return open_session()


@pytest.fixture(params=["SELECT run_body()", "DO 'BEGIN PERFORM run_body(); END'"])
def run_body(request, session, other_session):
    """Returns the SQLSTATE of PL/pgSQL whose PAUSE lets the first invoice in, or the invoices."""

    def run_function(body):
        session.execute(f"""CREATE FUNCTION run_body() RETURNS void LANGUAGE plpgsql
                            AS $$DECLARE number int; value bigint; BEGIN {body} END$$""")
        outcome = run_with_pause(
            session, lambda: try_statement(session, request.param), other_session, ADD_FIRST_INVOICE
        )
        if outcome not in ("DO", [("",)]):
            return outcome
        return sorted(key for (key,) in session.execute("TABLE invoices"))

    return run_function


@pytest.mark.parametrize(
    "body",
    [
        "INSERT INTO invoices VALUES (number);",
        "INSERT INTO invoices VALUES (number); EXCEPTION WHEN unique_violation THEN",
        "ASSERT number > (SELECT max(id) FROM invoices); INSERT INTO invoices VALUES (number);",
    ],
)
def test_an_error_of_a_conflict_is_retried(run_body, body):
    assert run_body(f"{CONFLICT} {body}") == [1, 2]


def test_a_lasting_error_is_reported(run_body):
    assert run_body(f"{CONFLICT} INSERT INTO invoices VALUES (1);") == "23505"


def test_a_rollback_does_not_hide_a_withheld_duplicate(run_body):
    assert run_body(f"""
        {CONFLICT}
        BEGIN INSERT INTO invoices VALUES (1); RAISE 'dry run';
        EXCEPTION WHEN unique_violation THEN INSERT INTO invoices VALUES (2);
                  WHEN raise_exception THEN NULL;
        END;""") == [1, 2]


def test_a_repeated_key_in_a_truncated_table(session, other_session):
    session.execute(f"CREATE FUNCTION take_number() RETURNS int LANGUAGE sql AS '{TAKE_NUMBER}'")
    session.execute("BEGIN; TRUNCATE invoices")
    insertion = "INSERT INTO invoices SELECT n FROM take_number() n, generate_series(1, 2)"
    assert try_statement(session, insertion) == "23505"
    session.execute("ROLLBACK")


@pytest.mark.parametrize("handler", HANDLERS)
def test_a_function_sees_its_update_or_is_retried(run_body, handler):
    assert run_body(f"""
        UPDATE counters SET n = 7 WHERE id = 1 AND n = 0;
        IF NOT FOUND THEN RETURN; END IF;
        PERFORM {PAUSE};
        SELECT n INTO STRICT number FROM counters WHERE id = 1 AND n = 7; {handler}""") == [1]


@pytest.mark.parametrize("handler", HANDLERS)
def test_a_conflicting_update_is_not_taken_for_a_missing_row(run_body, handler):
    update = f"UPDATE counters SET n = (SELECT n + 1 WHERE {PAUSE}) RETURNING n INTO STRICT number;"
    assert run_body(f"{update} INSERT INTO invoices VALUES (number); {handler}") == [1, 2]


@pytest.mark.parametrize(
    "body",
    [
        f"{HIDDEN_CONFLICT} RAISE insufficient_privilege; END IF;",
        f"{HIDDEN_CONFLICT} RAISE SQLSTATE '53000'; END IF;",
        f"{HIDDEN_CONFLICT} EXECUTE 'TABLE missing_table'; END IF;",
        f"{CONFLICT} IF number IN (TABLE invoices) THEN RAISE SQLSTATE '55000'; END IF;",
    ],
)
def test_an_error_of_a_conflict_is_retried_in_any_class(run_body, body):
    assert run_body(body) == [1]


@pytest.mark.parametrize(
    "continuation",
    [
        "",
        "INSERT INTO invoices VALUES (9);",
        "ROLLBACK; INSERT INTO invoices VALUES (9); COMMIT;",
        "RAISE 'no row';",
    ],
)
def test_a_conflict_outlasts_the_rollback_of_a_procedure(session, other_session, continuation):
    statement = f"DO $$BEGIN {HIDDEN_CONFLICT} ROLLBACK; {continuation} END IF; END$$"
    outcome = run_with_pause(
        session, lambda: try_statement(session, statement), other_session, TAKE_NUMBER
    )
    assert outcome == "40001"
    assert try_statement(session, "TABLE invoices") == []
    assert try_statement(session, statement) == "DO"


@pytest.mark.parametrize(
    ("claim", "concurrent_claim"),
    [
        (
            "INSERT INTO counters VALUES (2) ON CONFLICT DO NOTHING",
            "INSERT INTO counters VALUES (2)",
        ),
        ("UPDATE counters SET n = 1 WHERE id = 1", "DELETE FROM counters"),
    ],
)
def test_a_lost_claim_is_no_duplicate(session, other_session, claim, concurrent_claim):
    session.execute(f"BEGIN; {claim}")
    other_session.execute(f"{concurrent_claim}; INSERT INTO invoices VALUES (1)")
    assert try_statement(session, "INSERT INTO invoices VALUES (1)") == "40001"
    session.execute("ROLLBACK")


def test_scattered_writes_do_not_starve_an_update(create_cluster):
    cluster = create_cluster(masters=1, tservers=1)
    session, other_session = cluster.open_connection(), cluster.open_connection()
    session.execute("""
        CREATE TABLE shipments (id int PRIMARY KEY, weight int, price int);
        INSERT INTO shipments SELECT generate_series(1, 60000), 1""")
    update = "UPDATE shipments SET price = (SELECT weight)"
    with ThreadPoolExecutor(1) as pool:
        outcome = pool.submit(try_statement, session, update)
        while not wait([outcome], timeout=0.003).done:
            key = random.randint(1, 60000)
            other_session.execute("UPDATE shipments SET weight = weight + 1 WHERE id = %s", [key])
    assert outcome.result() == "UPDATE 60000"


def test_a_blind_increment_does_not_hide_a_duplicate(session, other_session):
    session.execute("BEGIN; UPDATE counters SET n = n + 1; INSERT INTO invoices VALUES (1)")
    other_session.execute(ADD_FIRST_INVOICE)
    assert try_statement(session, "COMMIT") == "23505"


def test_an_insert_commits_beside_many_short_lived_rows(session, other_session):
    session.execute("BEGIN; INSERT INTO invoices VALUES (0); TABLE counters")
    other_session.execute("INSERT INTO invoices SELECT generate_series(1, 20000)")
    other_session.execute("DELETE FROM invoices")
    assert try_statement(session, "COMMIT") == "COMMIT"


@pytest.mark.parametrize("position", [1, 2])
@pytest.mark.parametrize(
    ("concurrent_statement", "expected"),
    [(ADD_FIRST_INVOICE, "40001"), ("INSERT INTO invoices VALUES (1)", "23505")],
)
def test_a_duplicate_in_a_block(session, other_session, position, concurrent_statement, expected):
    statements = [f"BEGIN; {TAKE_NUMBER}", "INSERT INTO invoices VALUES (1)", "COMMIT"]
    # The tablets answer a commit in any order.
    for _ in range(10):
        session.execute("; ".join(statements[:position]))
        other_session.execute(concurrent_statement)
        assert try_statement(session, statements[position]) == expected
        session.execute("ROLLBACK")
        session.execute("DELETE FROM invoices")


@pytest.mark.parametrize("call", ["currval('numbers')", "lastval()"])
@pytest.mark.parametrize(("kind", "expected"), [("", [1, 50]), ("TEMPORARY", "40001")])
def test_a_retry_has_the_first_current_value(session, run_body, call, kind, expected):
    session.execute(f"CREATE {kind} SEQUENCE numbers START 50")
    session.execute("SELECT nextval('numbers')")
    body = f"INSERT INTO invoices VALUES ({call}); PERFORM nextval('numbers'); {CONFLICT}"
    assert run_body(body) == expected


@pytest.mark.parametrize("change", ["setval('numbers', 77)", "nextval('numbers')"])
def test_each_temporary_sequence_is_tracked(session, run_body, change):
    session.execute("CREATE TEMPORARY SEQUENCE numbers; CREATE TEMPORARY SEQUENCE others")
    session.execute("SELECT nextval('numbers')")
    body = f"PERFORM nextval('others'); PERFORM currval('numbers'); PERFORM {change}; {CONFLICT}"
    assert run_body(body) == "40001"


def test_an_open_cursor_causes_no_warning(session, other_session):
    session.execute("""CREATE FUNCTION open_cursor() RETURNS refcursor LANGUAGE plpgsql AS
                       $$DECLARE rows refcursor;
                       BEGIN DELETE FROM counters; OPEN rows FOR SELECT; RETURN rows; END$$""")
    notices = []
    session.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    session.execute("SELECT open_cursor()")
    session.execute("DECLARE held CURSOR WITH HOLD FOR VALUES (1)")
    session.execute("INSERT INTO invoices VALUES (1)")
    assert try_statement(session, "FETCH held") == [(1,)]
    assert notices == []


@pytest.mark.parametrize(
    ("command", "expected"),
    [
        ("FETCH held", "40001"),
        ("CLOSE held", "40001"),
        ("DEALLOCATE earlier", "40001"),
        ("PREPARE later AS SELECT", [1]),
    ],
)
def test_cursors_and_prepared_statements(session, run_body, command, expected):
    session.execute("DECLARE held CURSOR WITH HOLD FOR VALUES (1), (2); PREPARE earlier AS SELECT")
    assert run_body(f"EXECUTE '{command}'; {CONFLICT}") == expected
