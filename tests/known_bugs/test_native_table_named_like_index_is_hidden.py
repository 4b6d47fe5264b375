"""A natively created table that has the name of a primary key index accepts rows, but never appears
in SQL.

journal/bug-native-table-named-like-index-is-hidden.md has the cause.
"""

import nyala
import pyarrow as pa
from known_bugs.marks import assert_equal, deterministic_bug
from sql.statements import try_statement

TABLE_NAME = "order_keys"


@deterministic_bug
def test_native_table_named_like_index_is_hidden(create_cluster):
    cluster = create_cluster()
    session = cluster.open_connection()
    session.execute("CREATE TABLE orders (id int CONSTRAINT order_keys PRIMARY KEY)")
    try:
        table = nyala.connect(cluster.directory).create_table(
            TABLE_NAME, pa.schema([("id", pa.int32())]), "id"
        )
    except nyala.Error:
        assert_equal("refused", "refused")
        return
    table.insert({"id": [1]})
    assert_equal([(1,)], try_statement(session, f"SELECT * FROM {TABLE_NAME}"))
