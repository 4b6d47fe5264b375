"""A transaction stages rows, and then truncates, drops or rewrites a table that it has written."""

import pytest

ROWS = "SELECT id, id % 7, repeat(md5(id::text), 4) FROM generate_series({}, {}) id"
ROW_COUNT = 20_000
UPDATE = "UPDATE {t} SET weight = weight + 1, note = note || 'x'"
LOAD = f"INSERT INTO {{t}} {ROWS.format(ROW_COUNT + 1, 2 * ROW_COUNT)}"
TRANSACTIONS = {
    "reload": [UPDATE + " WHERE id < 50", "TRUNCATE {t}", LOAD],
    "repeated_load": [LOAD, "TRUNCATE {t}", LOAD],
    "archive": [UPDATE, "INSERT INTO {u} TABLE {t}", "TRUNCATE {t}"],
    "drop": [
        UPDATE,
        "INSERT INTO {u} TABLE {t}",
        "DROP TABLE {t}",
        "CREATE {kind} TABLE {t} (LIKE {u})",
    ],
    "type_change": [UPDATE, "ALTER TABLE {t} ALTER weight TYPE bigint"],
    "backfill": [UPDATE, "ALTER TABLE {t} ALTER weight SET NOT NULL"],
    "added_column": [
        "ALTER TABLE {t} ADD label text",
        "UPDATE {t} SET label = note",
        "ALTER TABLE {t} ALTER label SET NOT NULL",
    ],
}


@pytest.mark.parametrize("key", ["PRIMARY KEY", ""])
@pytest.mark.parametrize("name", TRANSACTIONS)
def test_result_equals_that_of_heap_tables(session, name, key):
    contents = []
    for prefix, kind, options in [("heap", "TEMPORARY", ""), ("nyala", "", "WITH (tablets = 1)")]:
        tables = {"t": f"{prefix}_parcels", "u": f"{prefix}_archive"}
        for table in tables.values():
            session.execute(
                f"CREATE {kind} TABLE {table} (id int {key}, weight int, note text) {options}"
            )
        session.execute(f"INSERT INTO {tables['t']} {ROWS.format(1, ROW_COUNT)}")
        with session.transaction():
            for statement in TRANSACTIONS[name]:
                session.execute(statement.format(kind=kind, **tables))
        query = "SELECT count(*), md5(string_agg(t::text, '' ORDER BY id)) FROM {} t"
        contents.append([session.execute(query.format(t)).fetchone() for t in tables.values()])
    assert contents[1] == contents[0]
