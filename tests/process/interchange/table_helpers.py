"""Tables and assertions that the import, export and backup tests share."""

import uuid

ALL_TYPES_COLUMNS = (
    "id bigint PRIMARY KEY, flag boolean, small smallint, medium integer, single real, "
    "wide double precision, price numeric(12,2), tiny numeric(38,30), note text, code varchar(3), "
    "blob bytea, token uuid, day date, moment timestamp, instant timestamptz"
)

EXTREME_ROWS = r"""
(1, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL),
(2, true, 32767, 2147483647, 'NaN', 'NaN', 9999999999.99, 99999999.999999999999999999999999999999,
 '', '', '', 'ffffffff-ffff-ffff-ffff-ffffffffffff', 'infinity', 'infinity', 'infinity'),
(3, false, -32768, -2147483648, '-Infinity', 'Infinity', -0.01, 1e-30, E' a,"b"\r\n\n;c\\N ', 'äöü',
 '\x00ff0a22', '00000000-0000-0000-0000-000000000000', '-infinity', '-infinity', '-infinity'),
(-9223372036854775808, true, 0, 0, 1e-45, 5e-324, 0, 0, 'NULL', ' ', '\x5c78', gen_random_uuid(),
 '4713-01-01 BC', '0044-03-15 12:00:00.000001 BC', '1969-12-31 23:59:59.999999+00'),
(9223372036854775807, true, 1, 1, 3.4028235e38, '-0', 1.23, 1.234, '\x41', 'a', 'A', NULL,
 '5874897-12-31', '294246-12-31 23:59:59.999999', '2024-02-29 01:02:03.5+05:30'),
(6, true, 1, 1, 0.1, 1.234, 1000, 1, repeat(E'long\n', 600000), 'b', 'B', NULL, '0001-01-01',
 '1970-01-01', '0001-01-01 00:00+00')
"""


def make_table_name():
    return f"t_{uuid.uuid4().hex[:12]}"


def create_table(connection, columns, options="WITH (tablets = 2)"):
    name = make_table_name()
    connection.execute(f"CREATE TABLE {name} ({columns}) {options}")
    return name


def create_extreme_table(connection):
    name = create_table(connection, ALL_TYPES_COLUMNS)
    connection.execute(f"INSERT INTO {name} VALUES {EXTREME_ROWS}")
    return name


def read_rows(connection, table):
    """Returns the sorted text of each row, in which NULL, '', NaN and -0 are all distinct."""
    return sorted(row[0] for row in connection.execute(f"SELECT t::text FROM {table} t"))


def assert_rejected(cluster, arguments, *expected_fragments):
    result = cluster.run_command(*arguments, check=False)
    assert result.returncode == 1, result.stdout + result.stderr
    for fragment in expected_fragments:
        assert fragment in result.stderr
