"""Generated values of every type survive every way out of Nyala and back."""

import nyala
import pytest
from process.interchange.table_helpers import create_table, read_rows

FRAGMENTS = r"""ARRAY['', ' ', '"', ',', ';', '|', E'\t', E'\n', E'\r', '\N', '\x41', 'é', '😀',
                      E'\uFEFF', 'NULL', '1.234', 'id', E'\001', '''']"""
FRAGMENT = f"({FRAGMENTS})[random(1, 19)]"
TEXT = f"{FRAGMENT} || {FRAGMENT} || {FRAGMENT}"
SPECIAL = "CASE random(0, 9) WHEN 0 THEN 'infinity' WHEN 1 THEN '-infinity' ELSE {} END"
TIMESTAMP = SPECIAL.format(
    "'4713-01-01 BC'::timestamp + random() ^ 8 * interval '99000000 days' + "
    "random() * interval '1 day'"
)
TIME = "'00:00'::time + random() * interval '1 day'"
JSON = f"json_build_object({TEXT}, ARRAY[random(-9.00, 9.00), 1e30], {TEXT}, {TEXT})"
ADDRESS = (
    "CASE random(0, 1) WHEN 0 THEN '0.0.0.0'::inet ELSE '::' END + random(0, 4294967295) "
    "* random(0, 1)"
)
GENERATORS = {
    "boolean": "random() < 0.5",
    "smallint": "random(-32768, 32767)",
    "integer": "random(-2147483648, 2147483647)",
    "bigint": "random(-9223372036854775807, 9223372036854775807)",
    "real": SPECIAL.format("random_normal() * 10 ^ random(-30, 30)"),
    "float4": "random(1, 999) + 0.125",
    "double precision": SPECIAL.format("random_normal() * 10::float8 ^ random(-300, 300)"),
    "float8": "1.234::float8 * 10::float8 ^ (random(0, 1) * 100)",
    "numeric(8,3)": "random(1.000, 999.999)",
    "numeric(18,0)": "random(-1e17, 1e17)",
    "numeric(38,38)": "random(-1e37, 1e37) * 1e-38",
    "numeric(38,3)": "random(-1e34, 1e34)",
    "text": TEXT,
    "varchar(15)": TEXT,
    "bytea": f"convert_to({TEXT}, 'UTF8') || '\\x00ff'",
    "uuid": "md5(random()::text)",
    "date": SPECIAL.format("'4713-01-01 BC'::date + (random() ^ 8 * 2147000000)::int"),
    "timestamp": TIMESTAMP,
    "timestamptz": TIMESTAMP,
    "timestamp(0)": TIMESTAMP,
    "timestamptz(3)": TIMESTAMP,
    "json": JSON,
    "jsonb": JSON,
    "char(2)": FRAGMENT,
    "bpchar": TEXT,
    "time": TIME,
    "time(1)": TIME,
    "timetz": f"({TIME})::text || (ARRAY['+00', '-03:30', '+15:59:59'])[random(1, 3)]",
    "inet": f"set_masklen({ADDRESS}, random(0, 32))",
    "cidr": f"network(set_masklen({ADDRESS}, random(0, 32)))",
    "macaddr": "left(md5(random()::text), 12)",
}
COLUMNS = "id int PRIMARY KEY, " + ", ".join(
    f"c{index} {type_name}" for index, type_name in enumerate(GENERATORS)
)


@pytest.fixture(scope="module")
def source(cluster):
    values = ", ".join(
        f"CASE WHEN random() < 0.9 THEN ({generator})::{type_name} END"
        for type_name, generator in GENERATORS.items()
    )
    with cluster.open_connection() as connection:
        table = create_table(connection, COLUMNS)
        connection.execute("SELECT setseed(0.5)")
        connection.execute(
            f"INSERT INTO {table} SELECT id, {values} FROM generate_series(1, 3000) id"
        )
        return table, read_rows(connection, table)


def scan_rows(cluster, table):
    """Returns the stored values, which show a difference in text that SQL would parse away."""
    return nyala.connect(cluster.directory).open_table(table).scan().read_all().sort_by("id")


@pytest.mark.parametrize("route", ["csv", "tsv", "txt", "parquet", "python", "backup"])
def test_every_type_survives(cluster, connection, tmp_path, source, route):
    table, expected_rows = source
    if route == "backup":
        target = table
        cluster.run_command("backup", tmp_path / route, table)
        connection.execute(f"DROP TABLE {table}")
        cluster.run_command("restore", tmp_path / route)
    elif route == "python":
        target = create_table(connection, COLUMNS)
        nyala.connect(cluster.directory).open_table(target).insert(scan_rows(cluster, table))
    else:
        target = create_table(connection, COLUMNS)
        cluster.run_command("export", table, tmp_path / f"rows.{route}")
        cluster.run_command("import", target, tmp_path / f"rows.{route}")
    assert read_rows(connection, target) == expected_rows
    assert scan_rows(cluster, target).equals(scan_rows(cluster, table))


@pytest.mark.parametrize("extension", ["csv", "tsv"])
def test_a_row_that_equals_the_header_survives(cluster, connection, tmp_path, extension):
    source, target = (create_table(connection, "name text PRIMARY KEY") for _ in range(2))
    connection.execute(f"INSERT INTO {source} VALUES ('name'), (''), ('a;b,c')")
    cluster.run_command("export", source, tmp_path / f"rows.{extension}")
    cluster.run_command("import", target, tmp_path / f"rows.{extension}")
    assert read_rows(connection, target) == read_rows(connection, source)
