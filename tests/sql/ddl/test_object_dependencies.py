"""A change of one table reaches the objects that depend on it, or is refused."""

import nyala
import pyarrow as pa
import pytest
from sql.statements import execute_statements, try_statement

KEY_SCHEMA = pa.schema({"id": pa.int32()})


@pytest.mark.parametrize(
    ("creation", "removal"),
    [
        (
            "CREATE POLICY unblocked ON shipments AS RESTRICTIVE USING (id NOT IN (TABLE blocked))",
            "DROP POLICY unblocked ON shipments",
        ),
        ("CREATE VIEW total AS SELECT count(*) FROM blocked", "DROP VIEW total"),
        ("CREATE FUNCTION get_one(blocked[]) RETURNS int RETURN 1", "DROP FUNCTION get_one"),
        (
            "ALTER TABLE shipments ALTER id SET DEFAULT nextval('blocked_id_seq')",
            "ALTER TABLE shipments ALTER id DROP DEFAULT",
        ),
        (
            "ALTER TABLE shipments ADD CONSTRAINT known FOREIGN KEY (id)"
            " REFERENCES blocked NOT ENFORCED",
            "ALTER TABLE shipments DROP CONSTRAINT known",
        ),
    ],
)
def test_a_native_drop_is_rejected_like_one_in_sql(
    cluster, session, schema_name, creation, removal
):
    client = nyala.connect(cluster.directory)
    session.execute(f"""
        CREATE TABLE shipments (id int PRIMARY KEY);
        CREATE TABLE blocked (id serial PRIMARY KEY CHECK (id > 0));
        CREATE POLICY own ON blocked USING (id > 1);
        {creation}
    """)
    assert try_statement(session, "DROP TABLE blocked") == "2BP01"
    with pytest.raises(nyala.Error, match="depends on it"):
        client.drop_table(f"{schema_name}.blocked")
    session.execute(f"CREATE TEMPORARY VIEW local AS TABLE blocked; {removal}")
    client.drop_table(f"{schema_name}.blocked")
    assert try_statement(session, "TABLE blocked") == "42P01"


def test_a_native_table_with_the_name_of_a_key_is_rejected_or_visible(
    cluster, session, schema_name
):
    client = nyala.connect(cluster.directory)
    session.execute("CREATE TABLE orders (id int CONSTRAINT order_keys PRIMARY KEY)")
    with pytest.raises(nyala.Error, match="primary key"):
        client.create_table(f"{schema_name}.order_keys", KEY_SCHEMA, "id")
    for name in ["items", "items_pkey", "items_pkey_pkey"]:
        client.create_table(f"{schema_name}.{name}", KEY_SCHEMA, "id").insert({"id": [1]})
        assert try_statement(session, f"TABLE {name}") == [(1,)]


def test_truncate_cascades_through_foreign_keys(session):
    execute_statements(
        session,
        "CREATE TABLE orders (id int PRIMARY KEY)",
        "CREATE TABLE items (id serial PRIMARY KEY, order_id int REFERENCES orders NOT ENFORCED)",
        "CREATE TABLE parts (id int PRIMARY KEY REFERENCES items NOT ENFORCED)",
        "INSERT INTO orders VALUES (1); INSERT INTO items (order_id) VALUES (1), (1)",
        "INSERT INTO parts VALUES (1)",
        "TRUNCATE orders RESTART IDENTITY CASCADE",
    )
    assert try_statement(session, "TABLE orders UNION SELECT id FROM items UNION TABLE parts") == []
    assert try_statement(session, "SELECT nextval('items_id_seq')") == [(1,)]


def test_a_cascading_column_drop_updates_the_rules_of_other_tables(cluster, session, schema_name):
    execute_statements(
        session,
        "CREATE TABLE orders (id int PRIMARY KEY, number serial)",
        "CREATE TABLE items (id int PRIMARY KEY, number int DEFAULT nextval('orders_number_seq'))",
        "ALTER TABLE orders DROP number CASCADE",
    )
    nyala.connect(cluster.directory).open_table(f"{schema_name}.items").insert({"id": [1]})
    assert try_statement(session, "TABLE items") == [(1, None)]


def test_the_objects_of_a_dropped_table_block_no_native_drop(create_cluster):
    cluster = create_cluster(masters=1, tservers=1)
    cluster.open_connection().execute("""
        CREATE TABLE customers (id serial PRIMARY KEY);
        CREATE TABLE orders (id int PRIMARY KEY REFERENCES customers NOT ENFORCED);
        CREATE TABLE leads (id int PRIMARY KEY DEFAULT nextval('customers_id_seq'));
        CREATE TABLE notes (id int PRIMARY KEY);
        CREATE POLICY known ON notes USING (id IN (TABLE customers))
    """)
    cluster.stop_nodes("gateway-0")
    client = nyala.connect(cluster.directory)
    for name in ["orders", "leads", "notes"]:
        with pytest.raises(nyala.Error, match="depends on it"):
            client.drop_table("customers")
        client.drop_table(name)
    client.drop_table("customers")
    assert client.list_tables() == []
