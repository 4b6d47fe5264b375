"""A filter on a type that is stored as text selects the rows that SQL selects, or is refused."""

import datetime

import nyala
import pytest
from process.interchange.table_helpers import create_table

EQUALITY = ["==", "!="]
ORDER = ["<", "<=", ">", ">="]


@pytest.mark.parametrize(
    ("type_name", "values", "has_order"),
    [
        ("char(5)", ["ab", "ab ", "ab\t", "abc", ""], True),
        ("bpchar", ["ab", "ab  ", "b"], True),
        ("time", [datetime.time(9, 30, 0, 500000), "9:30", "09:00 PM", "9:30:00.25"], True),
        ("time(0)", ["9:30:00.4", "9:30"], True),
        ("macaddr", ["08:00:2B:01:02:03", "0800.2a01.0203"], True),
        ("numeric", ["1.0", "1.00", "10", "-9.5", "NaN"], True),
        ("interval", ["1 day", "24:00:00", "2 hours", "-1 mon"], True),
        ("timetz", [datetime.time(9, 30, tzinfo=datetime.UTC), "10:30+01"], False),
        ("inet", ["10.0.0.9/32", "10.0.0.100", "2001:DB8:0::1"], False),
        ("cidr", ["10.0.0.9", "10.0.0.0/8"], False),
        ("jsonb", ['{"b":"\\"1","a":true}', "[ ]"], False),
    ],
)
def test_filters_match_sql(cluster, connection, type_name, values, has_order):
    name = create_table(connection, f"id int PRIMARY KEY, value {type_name}")
    table = nyala.connect(cluster.directory).open_table(name)
    table.insert({"id": range(len(values) + 1), "value": [*values, None]})

    def scan_keys(operator, operand):
        return sorted(table.scan("id", [("value", operator, operand)]).read_all()["id"].to_pylist())

    for operand in values:
        for operator in EQUALITY + (ORDER if has_order else []):
            query = f"SELECT id FROM {name} WHERE value {operator.replace('==', '=')} '{operand}'"
            assert scan_keys(operator, operand) == sorted(
                row[0] for row in connection.execute(query)
            ), query
        assert scan_keys("in", {operand}) == scan_keys("==", operand)
    assert scan_keys("==", None) == [len(values)]
    for operator in [] if has_order else ORDER:
        with pytest.raises(nyala.Error, match="use SQL"):
            scan_keys(operator, values[0])


def test_operands_without_a_comparable_text_are_rejected(cluster, connection):
    name = create_table(connection, "id int PRIMARY KEY, a jsonb, b json, c time")
    table = nyala.connect(cluster.directory).open_table(name)
    for column, operand in [("a", '{"a": 1.0}'), ("b", "{}"), ("c", "garbage")]:
        with pytest.raises(nyala.Error, match=f'filter on "{column}"'):
            table.scan(filters=[(column, "==", operand)])
