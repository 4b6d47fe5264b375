"""The columns of a partition keep their numbers, which stored queries and row values have."""

import pytest
from sql.statements import execute_statements, try_statement
from sql.write_comparison import fetch_value

TRUCKS_SQL = """
    CREATE TABLE trucks (legacy text, id int PRIMARY KEY, speed int, weight int DEFAULT 7)
        PARTITION BY RANGE (id);
    CREATE TABLE north PARTITION OF trucks FOR VALUES FROM (0) TO (100);
    INSERT INTO trucks VALUES ('old', 1, 80, 12000)
"""


def test_stored_merge_writes_its_own_column(gateway_pair):
    execute_statements(
        gateway_pair.owner,
        TRUCKS_SQL,
        "ALTER TABLE trucks ADD axles int, ADD doors int, ADD seats int",
        """CREATE PROCEDURE set_doors(key int) BEGIN ATOMIC
            MERGE INTO north USING (SELECT key) source ON id = key
            WHEN MATCHED THEN UPDATE SET doors = 2
            WHEN NOT MATCHED THEN INSERT (id, doors) VALUES (key, 3); END""",
        "ALTER TABLE trucks DROP axles",
    )
    for key, session in enumerate([gateway_pair.owner, gateway_pair.open_session(1)], start=1):
        session.execute(f"CALL set_doors({key})")
    rows = try_statement(gateway_pair.owner, "SELECT id, doors, seats FROM trucks ORDER BY id")
    assert rows == [(1, 2, None), (2, 3, None)]


@pytest.mark.parametrize("command", ["DROP speed", "ALTER speed TYPE text"])
def test_view_and_privilege_of_a_later_column_remain(gateway_pair, command):
    execute_statements(
        gateway_pair.owner,
        TRUCKS_SQL,
        "CREATE VIEW weights AS SELECT weight FROM north",
        f"GRANT SELECT (weight) ON north TO {gateway_pair.name}",
        f"ALTER TABLE trucks {command}",
        "INSERT INTO north (id) VALUES (2)",
    )
    for index in range(2):
        weights = try_statement(gateway_pair.open_session(index), "TABLE weights ORDER BY 1")
        assert weights == [(7,), (12000,)]
        reader = gateway_pair.open_role_session(index)
        assert try_statement(reader, "SELECT weight FROM north ORDER BY 1") == weights
    assert try_statement(gateway_pair.owner, "ALTER TABLE trucks ALTER weight TYPE int8") == "0A000"
    assert try_statement(gateway_pair.owner, "ALTER TABLE trucks DROP weight") == "2BP01"


def test_row_values_outlive_a_dropped_column(session):
    execute_statements(
        session,
        TRUCKS_SQL,
        "CREATE TEMPORARY TABLE saved AS SELECT north FROM north",
        "DECLARE held CURSOR WITH HOLD FOR SELECT north FROM north",
        "ALTER TABLE trucks DROP legacy",
    )
    assert try_statement(session, "SELECT (north).* FROM saved") == [(1, 80, 12000)]
    assert try_statement(session, "FETCH held") == [("(1,80,12000)",)]
    assert try_statement(session, "ALTER TABLE trucks ALTER speed TYPE text") == "0A000"


@pytest.mark.parametrize(
    ("command", "speed"),
    [
        ("DROP speed", {}),
        ("DROP speed, ADD speed text", {}),
        ("ALTER speed TYPE text", {"speed": "80"}),
    ],
)
def test_whole_row_of_a_stored_join_keeps_the_later_columns(session, command, speed):
    execute_statements(
        session,
        TRUCKS_SQL,
        "CREATE VIEW documents AS"
        " SELECT to_jsonb(j) FROM (north JOIN (SELECT 1 AS id) USING (id)) j",
        f"ALTER TABLE trucks {command}",
    )
    assert (
        fetch_value(session, "TABLE documents")
        == {"legacy": "old", "id": 1, "weight": 12000} | speed
    )


@pytest.mark.parametrize(
    "commands",
    [
        ["DROP legacy"],
        ["DROP speed, ADD speed text DEFAULT 'fast'", "DROP legacy", "RENAME speed TO pace"],
        ['ALTER speed TYPE text COLLATE "C", DROP legacy', "ALTER weight TYPE bigint"],
        ["DROP legacy", "DROP weight", "ADD legacy int", "ALTER legacy TYPE numeric(9, 2)"],
    ],
)
def test_statements_on_a_partition_equal_those_on_its_table(gateway_pair, commands):
    changes = [f"ALTER TABLE trucks {command}" for command in commands]
    execute_statements(gateway_pair.owner, TRUCKS_SQL, *changes)
    statements = [
        "INSERT INTO {} AS t (id) VALUES (2) RETURNING t::text, to_jsonb(t), *",
        "INSERT INTO {} AS t (id) VALUES (2) ON CONFLICT (id) DO NOTHING RETURNING t::text",
        "INSERT INTO {0} SELECT (jsonb_populate_record(t, '{{\"id\": 3}}')).* FROM {0} t"
        " WHERE id = 1 RETURNING *",
        "UPDATE {} t SET id = 4 WHERE id = 3 RETURNING t::text",
        "SELECT t::text, to_jsonb(t), * FROM {} t ORDER BY id",
        "SELECT t::text FROM (SELECT 1 UNION SELECT 9) k (id)"
        " LEFT JOIN {} t USING (id) ORDER BY id",
        "SELECT t::text FROM (SELECT t FROM {} t WHERE id = 1 OFFSET 0) s",
        "DELETE FROM {} t WHERE id = 2 RETURNING t::text",
        """SELECT column_name, data_type, collation_name, column_default
            FROM information_schema.columns WHERE table_schema = current_schema
            AND table_name = '{}' ORDER BY ordinal_position""",
    ]
    for session in gateway_pair.owner, gateway_pair.open_session(1):
        results = {}
        for name in "trucks", "north":
            with session.transaction(force_rollback=True):
                results[name] = [
                    session.execute(text.format(name)).fetchall() for text in statements
                ]
                with session.cursor().copy(f"COPY {name} TO STDOUT") as copy:
                    results[name].append(sorted(map(bytes, copy)))
        assert results["north"] == results["trucks"]
        assert try_statement(session, "INSERT INTO north (id) VALUES (100)") == "23514"


@pytest.mark.parametrize(
    "statement",
    [
        "SELECT id FROM north WHERE north IS NOT NULL",
        "SELECT id FROM north WHERE is_complete(north)",
        "SELECT id FROM list_north() n WHERE n IS NOT NULL",
        "SELECT (n).id FROM (SELECT north AS n FROM north GROUP BY north) s WHERE n IS NOT NULL",
        "SELECT id FROM trucks t WHERE EXISTS (SELECT FROM north n WHERE id = t.id AND n NOTNULL)",
        "SELECT id FROM trucks t LEFT JOIN north USING (id) WHERE north IS NOT NULL",
        "DELETE FROM north WHERE north IS NOT NULL RETURNING id",
        "WITH d AS (DELETE FROM north RETURNING id, north NOTNULL AS c) SELECT id FROM d WHERE c",
        "INSERT INTO north TABLE north ON CONFLICT (id) DO UPDATE SET speed = 0"
        " WHERE excluded IS NOT NULL RETURNING id",
        "MERGE INTO north USING trucks t ON north.id = t.id"
        " WHEN MATCHED AND north IS NOT NULL THEN DELETE RETURNING north.id",
    ],
)
def test_null_test_of_a_row_ignores_a_dropped_column(session, statement):
    execute_statements(
        session,
        TRUCKS_SQL,
        "INSERT INTO trucks (id) VALUES (2)",
        "ALTER TABLE trucks DROP legacy",
        "CREATE FUNCTION is_complete(north) RETURNS bool LANGUAGE sql RETURN $1 IS NOT NULL",
        "CREATE FUNCTION list_north() RETURNS SETOF north STABLE LANGUAGE sql AS 'TABLE north'",
    )
    assert try_statement(session, statement) == [(1,)]


@pytest.mark.parametrize("target", ["trucks", "north"])
@pytest.mark.parametrize(
    ("key", "clause"),
    [(1, "MATCHED THEN UPDATE SET speed = 2"), (2, "NOT MATCHED THEN INSERT (speed) VALUES (2)")],
)
def test_stored_merge_rejects_a_converted_column(session, target, key, clause):
    execute_statements(
        session,
        TRUCKS_SQL,
        "ALTER TABLE trucks DROP weight, ALTER id SET DEFAULT 2",
        f"CREATE PROCEDURE set_speed() BEGIN ATOMIC MERGE INTO {target}"
        f" USING (SELECT {key} AS key) source ON id = key WHEN {clause}; END",
        "ALTER TABLE trucks ALTER speed TYPE float8",
    )
    assert try_statement(session, "CALL set_speed()") == "42804"
    assert try_statement(session, "SELECT speed FROM trucks") == [(80,)]
