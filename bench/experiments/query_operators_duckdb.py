"""Runs the cases of bench/micro/query_operators.cc in DuckDB, on one thread and the same rows."""

import time

import duckdb

FACT_COUNT = 4_000_000
KEY_COUNT = 1_000_000


def format_join(key: str, key_count: int) -> str:
    return (
        f"SELECT d.amount AS result FROM facts f JOIN dimension d ON f.{key} = d.{key}"
        f" WHERE d.dense < {key_count}"
    )


def format_grouping(keys: str, aggregate: str) -> str:
    return f"SELECT count(*) AS row_count, {aggregate} AS result FROM facts GROUP BY {keys}"


QUERIES = {
    "distinct_all": format_grouping("()", "count(DISTINCT sparse)"),
    "distinct_groups": format_grouping("small", "count(DISTINCT sparse)"),
    "group_clustered": format_grouping("clustered", "sum(amount)"),
    "group_dense": format_grouping("dense", "sum(amount)"),
    "group_sparse": format_grouping("sparse", "sum(amount)"),
    "group_text": format_grouping("label", "sum(amount)"),
    "group_unique": format_grouping("sparse, amount", "max(small)"),
    "join_anti": "SELECT amount AS result FROM facts"
    f" ANTI JOIN (FROM dimension WHERE dense < {KEY_COUNT // 2}) USING (dense)",
    "join_clustered": format_join("clustered", KEY_COUNT),
    "join_dense": format_join("dense", KEY_COUNT),
    "join_range": "SELECT d.amount AS result FROM facts f JOIN dimension d"
    " ON f.dense >= d.dense * 1000 AND f.dense < d.dense * 1000 + 1000 WHERE d.dense < 1000",
    "join_selective": format_join("sparse", KEY_COUNT // 50),
    "join_small": format_join("small", 1000),
    "join_sparse": format_join("sparse", KEY_COUNT),
    "join_text": format_join("label", KEY_COUNT),
    "sort_integer": "SELECT amount AS result FROM facts ORDER BY sparse, amount OFFSET 1",
    "sort_text": "SELECT amount AS result FROM facts ORDER BY label, amount OFFSET 1",
    "window_rank": "SELECT rank() OVER (PARTITION BY small ORDER BY dense) AS result FROM facts",
    "window_sum": "SELECT sum(amount) OVER (PARTITION BY small ORDER BY dense) AS result"
    " FROM facts",
    "window_whole": "SELECT rank() OVER (ORDER BY dense) AS result FROM facts",
}


def create_tables(connection: duckdb.DuckDBPyConnection) -> None:
    connection.execute("CREATE MACRO multiply_modulo(value) AS value * 48271 % 2147483647")
    connection.execute(
        "CREATE MACRO scramble_integer(value) AS"
        " (multiply_modulo(value) * multiply_modulo(value) + 12345) % 2147483647"
    )
    for name, row_count, key in (
        ("facts", FACT_COUNT, f"scramble_integer(range) % {KEY_COUNT}"),
        ("dimension", KEY_COUNT, "range"),
    ):
        connection.execute(
            f"CREATE TABLE {name} AS SELECT {key} AS dense,"
            f" range * {KEY_COUNT} // {row_count} * 8 AS clustered,"
            f" scramble_integer(dense) * {KEY_COUNT} + dense AS sparse, dense % 1000 AS small,"
            f" range % 10007 AS amount, 'customer-' || dense AS label FROM range({row_count})"
        )


def main() -> None:
    connection = duckdb.connect(config={"threads": 1})
    create_tables(connection)
    for name, query in QUERIES.items():
        durations = []
        for _ in range(3):
            start = time.process_time()
            [(checksum,)] = connection.execute(f"SELECT sum(result) FROM ({query})").fetchall()
            durations.append((time.process_time() - start) * 1e9 / FACT_COUNT)
        print(f"{name:16} {min(durations):6.1f} to {max(durations):6.1f} ns checksum={checksum}")


if __name__ == "__main__":
    main()
