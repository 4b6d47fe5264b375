"""The table of the dashboards, whose state is a function of its writers' positions.

Each writer owns the keys with one remainder, and numbers its atomic changes from 1. It repeats a
change until that is acknowledged, and only then starts the next. So every snapshot has a prefix of
each writer's changes, whose length is that writer's *position*. A repetition has no effect, however
late: it is guarded by `version`, which is the change's number, and no deleted key returns.
"""

# Above the size from which a gateway maintains the result of a repeated query.
ROW_COUNT = 100_000
WRITER_COUNT = 4
DEPOT_COUNT = 300
REGION_COUNT = 6
TABLE_SUFFIX = "parcels"
COLUMNS = ["id", "version", "region", "depot", "status", "weight", "created"]
STATUSES = ["loading", "moving", "delayed", "delivered"]

# The values of COLUMNS. `status` is an index of STATUSES, and `weight` may be None.
type ParcelRow = list[int | None]

# The checker evaluates these with DuckDB, so they have only the syntax that both know. The order of
# those with ORDER BY is total.
QUERIES = {
    "board": "SELECT status, count(*), sum(weight), max(weight) FROM {table} "
    "WHERE created >= {created} AND region IN ({region}, {other_region}) GROUP BY 1",
    "totals": "SELECT count(*), count(weight), sum(weight), min(weight), sum(version) FROM {table}",
    "distinct": "SELECT region, count(DISTINCT depot), count(DISTINCT weight) FROM {table} "
    "WHERE status <> 'delivered' GROUP BY 1",
    "top_groups": "SELECT depot, sum(weight) FROM {table} "
    "WHERE created >= {created} AND weight IS NOT NULL GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10",
    "top_rows": "SELECT id, weight, status FROM {table} "
    "WHERE region = {region} AND weight IS NOT NULL ORDER BY weight DESC, id LIMIT 20",
    "depot_rows": "SELECT id, weight, version FROM {table} WHERE depot = {depot} "
    "AND created >= {created} AND status <> 'delivered' ORDER BY weight NULLS LAST, id LIMIT 10",
    "depot_summary": "SELECT status, count(*), sum(weight) FROM {table} "
    "WHERE depot = {depot} AND created >= {created} GROUP BY 1",
    "two_scans": "SELECT 0, count(*), sum(weight) FROM {table} WHERE created >= {created} "
    "UNION ALL SELECT 1, count(*), max(weight) FROM {table} WHERE region = {region}",
}


def make_initial_row(key: int) -> ParcelRow:
    region, depot, status = key // 7 % REGION_COUNT, key * 7 % DEPOT_COUNT, key // 5 % len(STATUSES)
    return [key, 0, region, depot, status, key * 31 % 10007, key]
