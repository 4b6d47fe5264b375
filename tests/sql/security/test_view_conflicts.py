"""An insertion through a view neither shows nor replaces a row that the view hides."""

import psycopg
import pytest
from sql.statements import try_statement

HIDDEN_ROW = "55000"
UNSUPPORTED = "0A000"
ROWS = [(1, 1, 1, "own"), (2, 2, 1, "secret"), (3, None, 1, "unassigned")]
UPSERT = (
    "INSERT INTO own (id, tenant_id, version) VALUES ({}, 1, 2) "
    "ON CONFLICT (id) DO UPDATE SET tenant_id = 1, version = 2"
)


def create_accounts(session, options=""):
    session.execute(f"""CREATE TABLE accounts
        (id int PRIMARY KEY, tenant_id int, version int NOT NULL, note text) {options}""")
    if "RANGE" in options:
        session.execute("CREATE TABLE part PARTITION OF accounts FOR VALUES FROM (0) TO (10)")
    session.cursor().executemany("INSERT INTO accounts VALUES (%s, %s, %s, %s)", ROWS)


def list_rows(session):
    return try_statement(session, "TABLE accounts ORDER BY id")


@pytest.mark.parametrize(
    "views",
    [
        "CREATE VIEW own AS SELECT * FROM accounts WHERE tenant_id = 1",
        "CREATE TEMP VIEW own WITH (security_barrier) AS SELECT * FROM accounts WHERE id = 1",
        "CREATE VIEW own AS SELECT id, tenant_id, version FROM accounts WHERE note = 'own'",
        "CREATE VIEW own AS SELECT * FROM accounts a WHERE to_jsonb(a) ->> 'note' = 'own'",
        """CREATE VIEW base AS SELECT * FROM accounts WHERE tenant_id = 1;
           CREATE VIEW own AS TABLE base""",
        """CREATE VIEW base AS SELECT upper(note) AS title, version, tenant_id, id FROM accounts;
           CREATE VIEW own AS SELECT id, tenant_id, version FROM base b
               WHERE title = 'OWN' AND to_jsonb(b) ->> 'id' = '1'""",
        """CREATE VIEW tenants AS SELECT min(tenant_id) AS id FROM accounts;
           CREATE VIEW own AS SELECT * FROM accounts WHERE tenant_id = (SELECT id FROM tenants)""",
        """CREATE VIEW base AS SELECT *, (SELECT min(id) FROM accounts) AS first_id FROM accounts;
           CREATE VIEW own AS SELECT * FROM base WHERE id = first_id""",
        "CREATE VIEW own AS SELECT * FROM part WHERE tenant_id = 1",
    ],
)
def test_upsert_of_a_hidden_row_fails(session, views):
    create_accounts(session, "PARTITION BY RANGE (id)" if "FROM part" in views else "")
    session.execute(views)
    for key in (2, 3):
        for statement in (
            UPSERT.format(key),
            UPSERT.format(key) + " WHERE false RETURNING *",
            f"WITH written AS ({UPSERT.format(key)} RETURNING id) TABLE written",
        ):
            assert try_statement(session, statement) == HIDDEN_ROW, statement
    skip = "INSERT INTO own (id, tenant_id, version) VALUES (2, 1, 2) ON CONFLICT DO NOTHING"
    assert try_statement(session, skip) == "INSERT 0 0"
    assert try_statement(session, UPSERT.format(1) + " WHERE own.version > 1") == "INSERT 0 0"
    assert list_rows(session) == ROWS
    for key in (1, 4):
        assert try_statement(session, UPSERT.format(key)) == "INSERT 0 1"
    assert list_rows(session) == [(1, 1, 2, "own"), *ROWS[1:], (4, 1, 2, None)]


def test_no_outer_condition_sees_a_hidden_row(session):
    create_accounts(session)
    session.execute("""
        CREATE VIEW base AS SELECT * FROM accounts WHERE tenant_id = 1;
        CREATE VIEW own AS SELECT * FROM base WHERE note::int > 0""")
    with pytest.raises(psycopg.Error, match='not visible through view "base"'):
        session.execute(UPSERT.format(2) + " WHERE own.note::int > 0")


def test_subquery_on_the_row_is_unsupported(session):
    create_accounts(session)
    session.execute("CREATE VIEW own AS SELECT * FROM accounts WHERE tenant_id IN (SELECT 1)")
    assert try_statement(session, UPSERT.format(2)) == UNSUPPORTED


def test_plain_insert_replaces_no_hidden_version(session):
    create_accounts(session, "WITH (version_column = version)")
    session.execute("CREATE VIEW own AS SELECT * FROM accounts WHERE tenant_id = 1")
    assert try_statement(session, "INSERT INTO own VALUES (2, 1, 5)") == HIDDEN_ROW
    assert try_statement(session, "INSERT INTO own VALUES (2, 1, 5) RETURNING old.*") == HIDDEN_ROW
    merge = """MERGE INTO own USING (SELECT 2 AS id) source ON own.id = source.id
               WHEN NOT MATCHED THEN INSERT VALUES (source.id, 1, 5)"""
    assert try_statement(session, merge) == UNSUPPORTED
    session.execute("INSERT INTO own VALUES (1, 1, 5), (4, 1, 1), (4, 1, 2)")
    assert list_rows(session) == [(1, 1, 5, None), *ROWS[1:], (4, 1, 2, None)]


@pytest.mark.parametrize(
    ("key", "change"),
    [
        (1, "UPDATE accounts SET tenant_id = 2 WHERE id = 1"),
        (4, "INSERT INTO accounts VALUES (4, 2, 1, 'later')"),
    ],
)
def test_row_that_is_hidden_before_the_commit_is_not_replaced(open_session, key, change):
    session, other_session = open_session(), open_session()
    create_accounts(session)
    session.execute("CREATE VIEW own AS SELECT * FROM accounts WHERE tenant_id = 1")
    session.execute("BEGIN")
    session.execute(UPSERT.format(key))
    other_session.execute(change)
    assert try_statement(session, "COMMIT") == "40001"
    assert try_statement(session, f"SELECT tenant_id FROM accounts WHERE id = {key}") == [(2,)]


def test_subquery_of_the_view_uses_the_policies_of_each_role(create_cluster):
    session = create_cluster(masters=1, tservers=1).open_connection()
    create_accounts(session)
    session.execute("""
        CREATE ROLE first; CREATE ROLE second;
        CREATE TABLE tenants (id int PRIMARY KEY, role_name text);
        INSERT INTO tenants VALUES (1, 'first'), (2, 'second');
        ALTER TABLE tenants ENABLE ROW LEVEL SECURITY;
        CREATE POLICY of_first ON tenants TO first USING (id = 1);
        CREATE POLICY of_second ON tenants TO second USING (id = 2);
        CREATE VIEW own WITH (security_invoker) AS
            SELECT * FROM accounts WHERE tenant_id = (SELECT id FROM tenants);
        GRANT ALL ON accounts, own, tenants TO first, second""")
    session.execute(f"PREPARE upsert AS {UPSERT.format(1)}")
    session.execute("SET ROLE first")
    assert try_statement(session, "EXECUTE upsert") == "INSERT 0 1"
    session.execute("SET ROLE second")
    assert try_statement(session, "EXECUTE upsert") == HIDDEN_ROW
