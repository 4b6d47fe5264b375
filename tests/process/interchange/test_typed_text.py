"""Native clients, files and backups handle domains and the types that are stored as text."""

import datetime
import os
import signal
from decimal import Decimal

import nyala
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from cluster_control import wait_until
from process.interchange.table_helpers import create_table
from sql.client_programs import run_program
from sql.statements import execute_statements, try_statement

# For each type, the texts that a native client accepts, and some that PostgreSQL rejects too.
TEXTS = {
    "numeric": (
        ["1.50", " -0.0", "+.5e3", "1e-3", "00.10", "nan", "-inf", "9" * 90],
        ["", "1e", "1.2.3", "-nan", "1e131072", "1e-16384", "1e 1"],
    ),
    "numeric(40, 2)": (["9.995", "-0.004", "0.005", "1e-9", "NaN"], ["1e38", "inf"]),
    "numeric(2, -1)": (["994", "4"], ["995"]),
    "interval": (
        [
            "1 year 14 Months -3 days +04:05:06.70",
            "2 weeks 90 min",
            "-0.5 secs",
            "P1Y2M3DT4M5.5S",
            "-infinity",
            "0:0",
        ],
        ["", "1 day 1 day", "1 hour 01:00", "1:60", "2147483648 days", "1 s s"],
    ),
    "interval year": (["23 mons 1 day"], []),
    "interval day to minute": (["1 mon -01:02:59"], []),
    "interval(1)": (["-00:00:00.25"], []),
    "smallint[]": (
        ["{}", " { 1 , null }", "{{1,2},{3,4}}", "[0:1]={1,2}", '{"-1"}'],
        [
            "{32768}",
            "{1,}",
            "{{1},2}",
            "{1,{2}}",
            "{{1},{2,3}}",
            "[1:3]={1}",
            "{1",
            "{1}x",
            "{" * 7 + "1" + "}" * 7,
        ],
    ),
    "varchar(4)[]": ([r'{a b,"","NULL","\"\\",é}'], ["{abcde}", '{"a}', '{a"b"}']),
    "boolean[]": (["{true,F}"], ["{2}"]),
    "real[]": (["{1.5,NaN,-Infinity}"], ["{1e39}", "{1e-50}"]),
    "date[]": (['{2024-02-29,"0005-02-29 BC",infinity}'], ["{2023-02-29}", "{0000-01-01}"]),
    "timestamptz[]": (['{"2024-01-02 03:04:05.6+00"}'], ['{"2024-01-02 25:00+00"}']),
    "uuid[]": (["{" + "AB" * 16 + "}"], ["{ab}"]),
    "bytea[]": ([r'{"\\x00ff"}'], [r'{"\\x0"}']),
    "jsonb[]": ([r'{"{\"a\":1}",2}'], ["{a}"]),
    "numeric(3, 1)[]": (["{1.25}"], ["{100}"]),
}
DEFINITIONS = [
    "CREATE SCHEMA sales; SET search_path = sales",
    "CREATE TYPE stage AS ENUM ('quoted', 'booked'); CREATE TYPE color AS ENUM ('red')",
    "CREATE DOMAIN units AS int DEFAULT 1 CHECK (VALUE > 0)",
    """CREATE TABLE orders (code char(3) PRIMARY KEY, stage stage DEFAULT 'booked', units units,
                            amount numeric, delay interval, colors color[])""",
    "INSERT INTO orders VALUES ('a', DEFAULT, 2, 1.500, '24 hours', '{red,NULL}')",
    "ALTER TYPE stage RENAME VALUE 'booked' TO 'confirmed'",
    "ALTER TYPE stage ADD VALUE 'booked' BEFORE 'quoted'",
    "CREATE VIEW booked_orders AS SELECT * FROM orders WHERE stage = 'booked'",
    "INSERT INTO orders VALUES ('b', 'booked', DEFAULT, 'NaN', '1 day', '{}')",
]


def read_values(table):
    return table.scan().read_all().sort_by("id")["value"].to_pylist()


def assert_orders_are_intact(cluster):
    with cluster.open_connection() as session:
        assert try_statement(session, "SELECT o::text FROM sales.orders o ORDER BY stage") == [
            ('("b  ",booked,1,NaN,"1 day",{})',),
            ('("a  ",confirmed,2,1.500,24:00:00,"{red,NULL}")',),
        ]
        assert try_statement(session, "UPDATE sales.orders SET units = 0") == "23514"
        insertion = "INSERT INTO sales.orders VALUES ('c') RETURNING stage, units"
        assert try_statement(session, insertion) == [("confirmed", 1)]
        session.execute("DELETE FROM sales.orders WHERE code = 'c'")


@pytest.mark.parametrize("type_name", TEXTS)
def test_native_write_stores_the_text_of_postgres(cluster, connection, type_name):
    valid_texts, invalid_texts = TEXTS[type_name]
    connection.execute("SET TimeZone = UTC")
    name = create_table(connection, f"id int PRIMARY KEY, value {type_name}")
    table = nyala.connect(cluster.directory).open_table(name)
    table.insert({"id": range(len(valid_texts)), "value": valid_texts})
    query = f"SELECT %s::{type_name}::text"
    assert read_values(table) == [
        connection.execute(query, [text]).fetchone()[0] for text in valid_texts
    ]
    for text in invalid_texts:
        assert connection.execute(
            "SELECT pg_input_is_valid(%s, %s)", [text, type_name]
        ).fetchone() == (False,), text
        with pytest.raises(nyala.Error, match='column "value"'):
            table.upsert({"id": [0], "value": [text]})


@pytest.mark.parametrize(
    ("type_name", "values", "expected"),
    [
        (
            "numeric",
            [Decimal("1.5"), Decimal("1.500"), 2, 1e20],
            ["1.5", "1.500", "2", str(10**20)],
        ),
        ("interval", [datetime.timedelta(hours=-25), None], ["-1 days -01:00:00", None]),
        ("interval", [pa.MonthDayNano([1, 2, 3000])], ["1 mon 2 days 00:00:00.000003"]),
        (
            "numeric[]",
            [[Decimal("1.5"), None, Decimal("1.50")], [], None],
            ["{1.5,NULL,1.50}", "{}", None],
        ),
        ("text[]", [["a,\n", "null", '"é']], ['{"a,\n","null","\\"é"}']),
        ("integer[]", [[[1, 2], [3, 4]]], ["{{1,2},{3,4}}"]),
        ("date[]", pa.array([[datetime.date(2024, 1, 2)]]), ["{2024-01-02}"]),
    ],
)
def test_python_objects_are_converted(cluster, connection, type_name, values, expected):
    name = create_table(connection, f"id int PRIMARY KEY, value {type_name}")
    table = nyala.connect(cluster.directory).open_table(name)
    rows = {"id": range(len(values)), "value": values}
    table.insert(rows)
    assert read_values(table) == expected
    with pytest.raises(nyala.Error, match="cannot be a guard"):
        table.upsert(rows, guard="value")


def test_old_handle_follows_enum_changes(cluster, connection):
    connection.execute("CREATE TYPE native_stage AS ENUM ('quoted', 'booked')")
    name = create_table(connection, "id char(3), value native_stage, PRIMARY KEY (id, value)")
    table = nyala.connect(cluster.directory).open_table(name)
    table.insert({"id": ["a"], "value": ["booked"]})
    connection.execute("ALTER TYPE native_stage RENAME VALUE 'booked' TO 'confirmed'")
    with pytest.raises(nyala.Error, match="expected a label"):
        table.insert({"id": ["b"], "value": ["booked"]})
    connection.execute("ALTER TYPE native_stage ADD VALUE 'booked' BEFORE 'quoted'")
    table.insert({"id": ["b"], "value": ["booked"]})
    assert read_values(table) == ["confirmed", "booked"]
    expected_rows = [{"id": "a  ", "value": "confirmed"}]
    assert table.scan(filters=[("value", ">", "quoted")]).read_all().to_pylist() == expected_rows
    assert table.get_rows([{"id": "a", "value": "confirmed"}]).to_pylist() == expected_rows
    table.delete([{"id": "a", "value": "confirmed"}])
    assert try_statement(connection, f"TABLE {name}") == [("b  ", "booked")]


def test_native_write_respects_a_domain(cluster, connection):
    connection.execute("CREATE DOMAIN native_units AS int DEFAULT 5")
    name = create_table(connection, "id int PRIMARY KEY, value native_units")
    table = nyala.connect(cluster.directory).open_table(name)
    table.insert({"id": [1]})
    connection.execute("ALTER DOMAIN native_units SET DEFAULT 6")
    with pytest.raises(nyala.Error, match="default"):
        table.insert({"id": [2]})
    connection.execute(
        "ALTER DOMAIN native_units ADD CONSTRAINT positive CHECK (VALUE > 0) NOT VALID"
    )
    with pytest.raises(nyala.Error, match="positive"):
        table.insert({"id": [2], "value": [0]})
    assert read_values(table) == [5]


def test_import_and_export_keep_values(cluster, connection, write_file, tmp_path):
    connection.execute("CREATE TYPE file_stage AS ENUM ('old')")
    columns = "id int PRIMARY KEY, amount numeric, delay interval, tags text[], stage file_stage"
    name = create_table(connection, columns)
    connection.execute("ALTER TYPE file_stage RENAME VALUE 'old' TO 'new'")
    rows = {
        "id": [1],
        "amount": [Decimal("1.50")],
        "delay": [datetime.timedelta(1)],
        "tags": [["a b", None]],
        "stage": ["new"],
    }
    pq.write_table(pa.table(rows), tmp_path / "rows.parquet")
    cluster.run_command("import", name, tmp_path / "rows.parquet")
    cluster.run_command(
        "import",
        name,
        write_file("rows.jsonl", '{"id": 2, "amount": 2.500, "delay": "PT24H", "tags": ["c"]}\n'),
    )
    cluster.run_command(
        "import",
        "--decimal-separator",
        "comma",
        name,
        write_file("rows.csv", "id;amount\n3;1.234\n4;-0,50\n5;\n"),
    )
    expected = [
        '(1,1.50,"1 day","{""a b"",NULL}",new)',
        "(2,2.500,24:00:00,{c},)",
        "(3,1234,,,)",
        "(4,-0.50,,,)",
        "(5,,,,)",
    ]
    for extension in ("csv", "parquet"):
        copy_name = create_table(connection, columns)
        cluster.run_command("export", name, tmp_path / f"exported.{extension}")
        cluster.run_command("import", copy_name, tmp_path / f"exported.{extension}")
        assert [
            row[0] for row in connection.execute(f"SELECT t::text FROM {copy_name} t ORDER BY id")
        ] == expected


def test_types_survive_a_killed_gateway_a_dump_and_backups(create_cluster, tmp_path):
    source, target = (create_cluster(masters=1, tservers=1) for _ in range(2))
    with source.open_connection() as session:
        execute_statements(session, *DEFINITIONS)
    os.kill(source.get_node("gateway-0")["pid"], signal.SIGKILL)
    wait_until(lambda: source.get_node("gateway-0")["pid"] is None)
    source.start_cluster()
    assert_orders_are_intact(source)

    source.run_command("backup", tmp_path / "backup")
    result = target.run_command("restore", tmp_path / "backup", "sales.orders", check=False)
    assert "needs the enum type sales.stage" in result.stderr
    target.run_command("restore", tmp_path / "backup")
    assert_orders_are_intact(target)

    with source.open_connection() as session:
        session.execute("DROP TABLE sales.orders CASCADE")
        source.run_command("restore", tmp_path / "backup", "sales.orders")
        assert_orders_are_intact(source)
        run_program("pg_dump", "-n", "sales", "-f", tmp_path / "dump.sql", source.get_dsn())
        session.execute("DROP SCHEMA sales CASCADE")
    run_program("psql", "-v", "ON_ERROR_STOP=1", "-f", tmp_path / "dump.sql", source.get_dsn())
    assert_orders_are_intact(source)
