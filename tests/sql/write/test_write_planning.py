"""The shortcuts of write planning change no result and no error."""

import json

import psycopg
import pytest
from sql.statements import try_statement
from sql.write_comparison import fetch_rows, fetch_value


@pytest.mark.parametrize("condition", ["weight > 0", "id > 1", "md5(weight::text) <> md5('-1')"])
def test_write_enforces_a_check_that_was_not_validated(comparison, condition):
    comparison.create_table("t", "id int PRIMARY KEY, weight int, total int")
    comparison.compare_statement("INSERT INTO t VALUES (1, -1, 1), (2, 2, 2)")
    comparison.compare_statement(f"ALTER TABLE t ADD CHECK ({condition}) NOT VALID")
    upsert = "INSERT INTO t VALUES ({}, 5, 5) ON CONFLICT (id) DO UPDATE SET "
    for statement in [
        "UPDATE t SET total = 3 WHERE id = {}",
        "UPDATE t SET total = total * total WHERE id = {}",
        "UPDATE t SET total = 3 WHERE id = {} RETURNING total",
        upsert + "total = excluded.total",
        upsert + "id = excluded.id",
        "DELETE FROM t WHERE id = {}",
    ]:
        for key in (1, 2):
            comparison.compare_statement(statement.format(key))
        comparison.compare_tables()


def test_update_enforces_a_check_whose_result_has_changed(comparison):
    comparison.create_table(
        "t",
        "id int PRIMARY KEY, weight int CHECK (weight < current_setting('app.max')::int),"
        " total int",
    )
    comparison.compare_statement("SET app.max = 9; INSERT INTO t VALUES (1, 5, 0); SET app.max = 1")
    assert comparison.compare_statement("UPDATE t SET total = 1") == "23514"


def test_update_evaluates_only_the_source_rows_that_match(comparison):
    comparison.create_table("trucks", "id int PRIMARY KEY, speed int")
    comparison.create_table("trips", "truck_id int PRIMARY KEY, distance int, hours int")
    comparison.compare_statement("INSERT INTO trucks VALUES (1, 0)")
    rows = "VALUES (1, 160, 2), (2, 0, 0)"
    comparison.compare_statement(f"INSERT INTO trips {rows}")
    update = "UPDATE trucks SET speed = s.speed FROM {} s WHERE id = truck_id"
    for source in ("trips", f"({rows}) AS trips (truck_id, distance, hours)"):
        speeds = f"(SELECT truck_id, distance / hours AS speed FROM {source})"
        for statement in [
            update.format(speeds),
            update.format(f"(SELECT * FROM {speeds})"),
            f"WITH speeds AS {speeds} {update.format('speeds')}",
        ]:
            assert comparison.compare_statement(statement) == ("UPDATE 1", [])


@pytest.mark.parametrize(
    "statement",
    [
        "UPDATE t SET c = 0 FROM t x, t y WHERE (t.a, t.b) = (x.a, x.b) AND t.c = y.a",
        "DELETE FROM t USING {0} x, {0} y WHERE a = x AND b = y",
        "DELETE FROM t WHERE a IN (SELECT {0}) AND b IN (SELECT {0})",
    ],
)
def test_inputs_of_a_write_form_no_cartesian_product(session, statement):
    series = "generate_series(1, 500)"
    session.execute("CREATE TABLE t (a int, b int, c int, PRIMARY KEY (a, b))")
    session.execute(f"INSERT INTO t SELECT n, n, n FROM {series} n")
    session.execute("ANALYZE t")
    plan = fetch_value(session, f"EXPLAIN (ANALYZE, FORMAT JSON) {statement.format(series)}")
    assert plan[0]["Plan"]["Plans"][0]["Actual Rows"] == 500, json.dumps(plan)


def test_rounding_of_a_large_value_does_not_overflow(comparison):
    comparison.create_table(
        "t", "id int PRIMARY KEY, amount numeric(20, 10), at timestamp, result numeric(30, 6)"
    )
    comparison.compare_statement("INSERT INTO t VALUES (1, 1500000000.25, '200000-01-01')")
    for expression in (
        "floor(amount)",
        "ceil(amount / 100)",
        "trunc(amount)",
        "extract(epoch FROM at)",
    ):
        comparison.compare_statement(f"UPDATE t SET result = {expression}")
        comparison.compare_statement("SELECT result FROM t")


def test_assignment_can_use_sql_json(comparison):
    comparison.create_table("t", "id int PRIMARY KEY, value int, document text")
    comparison.compare_statement("INSERT INTO t VALUES (1, 2, '[]')")
    for expression in [
        "JSON_OBJECT('value': t.value)",
        "JSON_ARRAY(t.value, 1)",
        "JSON_SERIALIZE(t.document)",
        "JSON(t.document)",
        "JSON_QUERY(t.document::jsonb, '$' EMPTY ARRAY ON ERROR)",
        "JSON_VALUE(t.document::jsonb, '$[9]' RETURNING int DEFAULT 7 ON EMPTY)",
        "JSON_EXISTS(t.document::jsonb, '$.a')",
        "t.document IS JSON",
        "JSON_SCALAR(t.value)",
    ]:
        comparison.compare_statement(f"UPDATE t SET document = {expression} WHERE id = 1")
        comparison.compare_statement(
            f"INSERT INTO t VALUES (1) ON CONFLICT (id) DO UPDATE SET document = {expression}"
        )
        comparison.compare_tables()


def test_subquery_on_the_old_or_new_row_of_a_view_is_rejected(session):
    session.execute("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")
    session.execute("CREATE VIEW trucks AS SELECT id, 'truck' AS kind FROM t")
    for statement, column in [
        ("INSERT INTO trucks (id) VALUES (2)", "old.kind"),
        ("DELETE FROM trucks WHERE id = 1", "new.kind"),
    ]:
        assert try_statement(session, f"{statement} RETURNING (SELECT {column})") == "0A000"
        assert try_statement(session, f"{statement} RETURNING {column}") == [(None,)]


def test_upsert_returns_rows_in_the_order_of_its_values(session):
    session.execute(
        "CREATE TABLE t (id int PRIMARY KEY, a int, b int, CHECK (a IS NOT NULL OR b IS NOT NULL))"
    )
    upsert = (
        "INSERT INTO t VALUES (1, NULL, 1), (2, 1, NULL), (3, 1, NULL)"
        " ON CONFLICT (id) DO UPDATE SET a = excluded.a + 1 RETURNING id"
    )
    assert fetch_rows(session, upsert) == [(1,), (2,), (3,)]


def test_upsert_that_repeats_its_values_counts_them_once(session):
    session.execute("CREATE TABLE t (id int PRIMARY KEY, front bytea, back bytea)")
    for byte in (b"a", b"b"):
        session.execute(
            "INSERT INTO t VALUES (1, %(front)s, %(back)s)"
            " ON CONFLICT (id) DO UPDATE SET front = %(front)s, back = %(back)s",
            {"front": byte * 9_000_000, "back": byte * 9_000_000},
        )
    assert fetch_rows(session, "SELECT length(front), substr(back, 1, 1) FROM t") == [
        (9_000_000, b"b")
    ]


@pytest.mark.parametrize("type_name", ["real", "double precision"])
def test_returning_gives_the_stored_zero_of_a_key(session, type_name):
    session.execute(f"CREATE TABLE t (id {type_name} PRIMARY KEY, value {type_name})")
    returned = fetch_rows(session, "INSERT INTO t VALUES ('-0', '-0') RETURNING t::text")
    assert returned == fetch_rows(session, "SELECT t::text FROM t") == [("(-0,-0)",)]


def test_time_whose_text_cannot_be_read_is_rejected(session):
    session.execute("CREATE TABLE t (id int PRIMARY KEY, opens_at timetz)")
    value = "timetz '01:00+00' AT TIME ZONE interval '{} hours'"
    session.execute(f"INSERT INTO t VALUES (1, {value.format(15)})")
    assert try_statement(session, f"INSERT INTO t VALUES (2, {value.format(16)})") == "22009"
    assert try_statement(session, f"UPDATE t SET opens_at = {value.format(-16)}") == "22009"
    assert fetch_rows(session, "SELECT opens_at::text FROM t") == [("16:00:00+15",)]


def test_error_shows_a_key_only_to_a_role_that_can_read_it(session, schema_name):
    role_name = f"role_{schema_name}"
    session.execute(
        f"""
        CREATE TABLE patients (ssn text PRIMARY KEY DEFAULT 'secret',
                               visits int CHECK (visits > 0));
        CREATE VIEW visit_counts AS SELECT visits FROM patients;
        INSERT INTO patients (visits) VALUES (1);
        CREATE ROLE {role_name};
        GRANT USAGE ON SCHEMA {schema_name} TO {role_name};
        GRANT SELECT (visits), INSERT (visits), UPDATE (visits) ON patients TO {role_name};
        GRANT ALL ON visit_counts TO {role_name}
        """
    )

    def list_key_disclosures():
        disclosures = set()
        for statement in [
            "UPDATE patients SET visits = 1 / (visits - visits)",
            "UPDATE patients SET visits = visits + 2147483647",
            "UPDATE visit_counts SET visits = visits - 1",
            "INSERT INTO visit_counts VALUES (1)",
        ]:
            for prefix in ("", "SELECT 1;"):
                session.execute(f"SET ROLE {role_name}")
                with pytest.raises((psycopg.DataError, psycopg.IntegrityError)) as error:
                    session.execute(prefix + statement)
                session.execute("RESET ROLE")
                disclosures.add("secret" in str(error.value))
        return disclosures

    try:
        assert list_key_disclosures() == {False}
        session.execute(f"GRANT SELECT (ssn) ON patients TO {role_name}")
        assert list_key_disclosures() == {True}
    finally:
        session.execute("RESET ROLE")
        session.execute(f"DROP SCHEMA {schema_name} CASCADE; DROP ROLE {role_name}")
