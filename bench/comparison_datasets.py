"""The tables and queries of compare_duckdb.py. Each query is valid in both systems."""

from dataclasses import dataclass, field


@dataclass(frozen=True)
class Table:
    name: str
    columns: str
    primary_key: str = ""
    select_list: str = ""
    """DuckDB expressions of the row number `i`, the row count `n` and MACROS. Empty for a table
    that already exists in Nyala."""
    row_count: int | None = None
    """None stands for --rows."""


@dataclass(frozen=True)
class Dataset:
    tables: list[Table]
    queries: dict[str, str]
    parameters: dict[str, str] = field(default_factory=dict)
    """The DuckDB query that gives the text of each placeholder in `queries`."""


MACROS = """
CREATE MACRO draw_uniform(i, salt, bound) AS (hash(hash(i) >> 1, salt) >> 8)::bigint % bound;
CREATE MACRO draw_skewed(i, salt, bound) AS
    floor(pow(bound, draw_uniform(i, salt, 1000000) / 1e6))::bigint;
CREATE MACRO draw_optional(i, salt, percent, value) AS
    CASE WHEN draw_uniform(i, salt, 100) < percent THEN value END;
"""

# A text key, many NULLs and text of high cardinality.
EVENTS = Dataset(
    [
        Table(
            "events",
            """event_id text, occurred_at timestamp NOT NULL, user_id bigint, kind text, url text,
            country text, referrer text, duration_ms integer, revenue double precision""",
            "event_id",
            """printf('%012x-%06x', i, draw_uniform(i, 1, 16000000)),
            timestamp '2026-01-01' + to_microseconds(i * (7776000000000 // n)),
            draw_optional(i, 2, 70, hash(draw_skewed(i, 3, 2000000)) >> 2),
            'kind_' || draw_skewed(i, 4, 12),
            'https://example.com/section' || draw_skewed(i, 5, 40)
                || '/' || draw_skewed(i, 6, 9000),
            draw_optional(i, 7, 90, 'country_' || draw_skewed(i, 8, 180)),
            draw_optional(i, 9, 25, 'site' || draw_skewed(i, 10, 5000) || '.example'),
            draw_optional(i, 11, 50, draw_skewed(i, 12, 60000)),
            draw_optional(i, 13, 4, draw_uniform(i, 14, 40000) / 4)""",
        )
    ],
    {
        "events_by_day": "SELECT occurred_at::date, count(*) FROM events GROUP BY 1",
        "null_averages": """SELECT country, count(*), count(revenue), sum(revenue), avg(duration_ms)
            FROM events GROUP BY 1""",
        "distinct_users": "SELECT kind, count(DISTINCT user_id) FROM events GROUP BY 1",
        "top_users": """SELECT user_id, count(*) FROM events WHERE user_id IS NOT NULL
            GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10""",
        "top_urls": "SELECT url, count(*) FROM events GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10",
        "url_search": "SELECT count(*), max(duration_ms) FROM events WHERE url LIKE '%n7/12%'",
        "referrers": """SELECT coalesce(referrer, 'direct'), count(*), sum(revenue) FROM events
            GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20""",
        "duration_classes": """SELECT CASE WHEN duration_ms < 100 THEN 'fast'
            WHEN duration_ms < 5000 THEN 'slow' ELSE 'other' END, kind, count(*)
            FROM events GROUP BY 1, 2""",
        "funnel": """SELECT count(*) FILTER (WHERE kind = 'kind_1'),
            count(*) FILTER (WHERE kind = 'kind_5'), sum(revenue) FILTER (WHERE referrer IS NULL)
            FROM events WHERE country IN ('country_1', 'country_2', 'country_50')""",
        "slowest_events": """SELECT event_id, url, duration_ms FROM events
            WHERE duration_ms IS NOT NULL ORDER BY duration_ms DESC, event_id LIMIT 20""",
    },
)

# A composite key, decimals and a dimension table.
ORDERS = Dataset(
    [
        Table(
            "order_lines",
            """order_id bigint, line_number smallint, product_id integer, store_id integer,
            ordered_on date, shipped_on date, quantity smallint, price numeric(12,2),
            discount numeric(4,2), channel text, is_returned boolean""",
            "order_id, line_number",
            """i // 4, i % 4, draw_uniform(i, 1, 200000), draw_skewed(i // 4, 2, 2000),
            date '2024-01-01' + (i * 730 // n)::integer,
            draw_optional(i, 3, 93,
                date '2024-01-01' + (i * 730 // n + draw_uniform(i, 4, 30))::integer),
            draw_skewed(i, 5, 50), draw_uniform(i, 6, 90000) * 0.01, draw_uniform(i, 7, 30) * 0.01,
            'channel_' || draw_uniform(i // 4, 8, 5), draw_uniform(i, 9, 20) = 0""",
        ),
        Table(
            "stores",
            "store_id integer, state text",
            "store_id",
            "i, 'state_' || draw_uniform(i, 1, 50)",
            2000,
        ),
    ],
    {
        "pricing_summary": """SELECT channel, is_returned, count(*), sum(quantity), sum(price),
            sum(price * (1 - discount)), avg(discount) FROM order_lines GROUP BY 1, 2""",
        "discount_revenue": """SELECT sum(price * discount) FROM order_lines
            WHERE ordered_on >= date '2024-07-01' AND discount BETWEEN 0.05 AND 0.07
            AND quantity < 24""",
        "monthly_revenue": """SELECT date_trunc('month', ordered_on::timestamp)::date, channel,
            sum(price * quantity) FROM order_lines GROUP BY 1, 2""",
        "top_products": """SELECT product_id, sum(price * quantity) FROM order_lines
            GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10""",
        "largest_orders": """SELECT order_id, sum(price) FROM order_lines
            GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10""",
        "store_days": """SELECT store_id, ordered_on, count(*) FROM order_lines
            GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 10""",
        "shipping_delays": """SELECT shipped_on - ordered_on, count(*), min(price), max(price)
            FROM order_lines GROUP BY 1""",
        "distinct_products": """SELECT channel, count(DISTINCT product_id), count(DISTINCT order_id)
            FROM order_lines GROUP BY 1""",
        "state_revenue": """SELECT state, sum(price) FROM order_lines JOIN stores USING (store_id)
            WHERE NOT is_returned GROUP BY 1""",
        "order_range": """SELECT line_number, count(*), sum(price) FROM order_lines
            WHERE order_id BETWEEN 100000 AND 150000 GROUP BY 1""",
    },
)

# The tables and the aggregate queries of `nyala bench`.
IS_RECENT = "created_at >= '{recent_start}'"
IS_IN_REGIONS = "region IN ({regions})"
SHIPMENTS = Dataset(
    [
        Table(
            "shipments",
            """status text, region text, carrier text, created_at timestamptz,
            promised_at timestamptz, eta timestamptz, weight_kg integer, customer_id integer,
            truck_id integer, depot_id integer, charge numeric(12,2)""",
        ),
        Table("depots", "depot_id integer, country text"),
    ],
    {
        "status_board": f"""SELECT status, count(*), sum(weight_kg), max(eta) FROM shipments
            WHERE {IS_RECENT} AND {IS_IN_REGIONS} GROUP BY 1""",
        "all_time": f"""SELECT status, count(*), sum(weight_kg), max(eta) FROM shipments
            WHERE {IS_IN_REGIONS} GROUP BY 1""",
        "late_by_hour": f"""SELECT carrier, date_trunc('hour', promised_at), count(*),
            avg(eta - promised_at) FROM shipments WHERE {IS_RECENT} AND eta > promised_at
            GROUP BY 1, 2""",
        "top_customers": f"""SELECT customer_id, sum(charge) FROM shipments
            WHERE {IS_RECENT} AND status <> 'delivered' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20""",
        "depot_join": f"""SELECT country, count(*), count(DISTINCT truck_id)
            FROM shipments JOIN depots USING (depot_id) WHERE {IS_RECENT} GROUP BY 1""",
    },
    {
        "recent_start": "SELECT quantile_disc(created_at, 5 / 6)::text FROM shipments",
        "regions": """SELECT string_agg('''' || region || '''', ', ')
            FROM (SELECT DISTINCT region FROM shipments ORDER BY 1 LIMIT 3)""",
    },
)

DATASETS = {"events": EVENTS, "orders": ORDERS, "shipments": SHIPMENTS}
