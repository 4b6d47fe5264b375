"""Rewritten plans raise no error for rows that the original plan does not evaluate."""

import pytest
from cluster_control import wait_until

ROW_COUNT = 30_000
# Only site 99 has extreme values. `weight` has none.
SITES = "generate_series(1, 40) n LEFT JOIN loads ON site = n"
SUM_QUERY = f"SELECT n, sum({{}}) AS total FROM {SITES} GROUP BY 1 ORDER BY -n"


@pytest.fixture(scope="session")
def tables(reference_tables):
    rows = [
        (index, index % 50, index % 8, index % 8, index % 4, f"2024-0{index % 3 + 1}-05")
        for index in range(ROW_COUNT)
    ]
    rows += [(-index, 99, 1e308, 3e38, 0, "4714-11-24 BC") for index in (1, 2)]
    columns = """id integer PRIMARY KEY, site integer, mass float8, volume real, weight float8,
        seen timestamp"""
    reference_tables.create_table("loads", columns, rows)
    reference_tables.create_table("load_totals", "n integer PRIMARY KEY, total float8", [])
    wait_until(lambda: reference_tables.explain_query("TABLE loads")[0]["Plan Rows"] > 20_000)
    reference_tables.connection.execute("ANALYZE loads")
    return reference_tables


@pytest.fixture(autouse=True)
def prefer_rewrite(tables):
    warnings = []
    tables.connection.add_notice_handler(warnings.append)
    with tables.use_setting("cpu_tuple_cost", "10"):
        yield
    tables.connection.remove_notice_handler(warnings.append)
    assert not warnings


@pytest.mark.parametrize(
    "query",
    [
        SUM_QUERY.format("mass"),
        SUM_QUERY.format("volume"),
        f"SELECT n, date_trunc('year', seen), count(*) FROM {SITES} GROUP BY 1, 2",
        f"SELECT (SELECT max(total) FROM ({SUM_QUERY.format('mass')}))",
        """SELECT n, count(id) FROM generate_series(0, 40) n
            LEFT JOIN loads ON site < n AND weight < 90 / n GROUP BY 1""",
        # The scan of the catalog has a buffer pinned when the error occurs.
        """SELECT amname, count(id) FROM pg_am
            LEFT JOIN loads ON site < length(amname) - 3 AND weight < 9 / (length(amname) - 3)
            GROUP BY 1""",
    ],
)
def test_error_of_an_unjoined_row_causes_a_fallback(tables, query):
    tables.assert_execution(query, "fallback")
    assert tables.explain_query(query)[0]["Fallbacks"] == 1


def test_decorrelation_keeps_the_guard_of_a_division(tables):
    count = "(SELECT count(*) FROM loads other WHERE other.site = loads.id)"
    query = f"SELECT count(*) FROM loads WHERE id < 99 AND 900 / {count} = 1 AND {count} > 0"
    with tables.use_setting("nyala.exchange_threshold", "0"):
        tables.assert_execution(query, "fallback")


def test_memoize_keeps_the_guard_of_a_division(tables):
    query = """SELECT relnatts, id FROM pg_class
        LEFT JOIN loads ON site < relnatts - 3 AND weight < 9 / (relnatts - 3) AND id < 99"""
    assert not isinstance(tables.assert_same_outcome(query), str)
    assert any(node["Node Type"] == "Memoize" for node in tables.explain_query(query))


def test_error_of_a_joined_row_is_raised(tables):
    assert tables.assert_same_outcome(SUM_QUERY.format("mass").replace("40", "99")) == "22003"


@pytest.mark.parametrize(("column", "execution"), [("mass", "fallback"), ("weight", "pushed")])
@pytest.mark.parametrize("options", ["SCROLL CURSOR", "CURSOR WITH HOLD"])
def test_cursor_keeps_its_snapshot(tables, column, execution, options):
    query = SUM_QUERY.format(column)
    tables.assert_execution(query, execution)
    _, expected_rows = tables.get_outcome(query)
    with tables.connection.transaction():
        tables.connection.execute(f"DECLARE totals {options} FOR {query}")
        tables.connection.execute("INSERT INTO loads VALUES (-9, 1, 1, 1, 1)")
        assert tables.get_outcome("FETCH 3 totals")[1] == expected_rows[:3]
        if "SCROLL" in options:
            assert tables.get_outcome("FETCH FIRST totals")[1] == expected_rows[:1]
            assert tables.get_outcome("FETCH ALL totals")[1] == expected_rows[1:]
    tables.connection.execute("DELETE FROM loads WHERE id = -9")
    if "HOLD" in options:
        assert tables.get_outcome("FETCH ALL totals")[1] == expected_rows[3:]
        tables.connection.execute("CLOSE totals")


@pytest.mark.parametrize("column", ["mass", "weight"])
def test_prepared_write_reads_the_result(tables, column):
    query = SUM_QUERY.format(column)
    for _ in range(2):
        tables.connection.execute("DELETE FROM load_totals")
        tables.connection.execute(f"INSERT INTO load_totals {query}", prepare=True)
        tables.assert_same_outcome("TABLE load_totals", tables.get_expected_outcome(query))
