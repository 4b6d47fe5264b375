"""Two schemas with queries in the forms that Grafana, Superset, Metabase and Tableau generate."""

from comparison_datasets import Dataset, Table

HOST_COUNT = 3000
BUYER_COUNT = 250_000
ITEM_COUNT = 20_000

LAST_WEEK = "received_at BETWEEN '2026-05-24T00:00:00Z' AND '2026-05-31T00:00:00Z'"
LAST_DAY = "received_at BETWEEN '2026-05-30T00:00:00Z' AND '2026-05-31T00:00:00Z'"
ERROR_RATIO = f"""SELECT floor(extract(epoch FROM received_at) / 3600) * 3600 AS "time",
    sum(CASE WHEN status_code >= 500 THEN 1 ELSE 0 END)::float / count(*) AS error_ratio
    FROM requests WHERE {LAST_WEEK} AND {{}} AND {{}} GROUP BY 1 ORDER BY 1"""

MONITORING = Dataset(
    [
        Table(
            "hosts",
            "host_id integer, hostname text, zone text",
            "host_id",
            "i, 'node-' || i || '.example', 'zone-' || draw_uniform(i, 1, 9)",
            HOST_COUNT,
        ),
        Table(
            "requests",
            """request_id bigint, received_at timestamptz, service text, host_id integer,
            method varchar(8), path text, status_code smallint, duration_ms double precision,
            response_bytes bigint, client_id bigint, labels jsonb""",
            "request_id",
            f"""i, timestamptz '2026-05-31' - to_microseconds((n - i) * (2592000000000 // n)),
            'service-' || draw_skewed(i, 1, 40), draw_uniform(i, 2, {HOST_COUNT}),
            ['GET', 'POST', 'PUT', 'DELETE'][draw_skewed(i, 3, 5)],
            '/api/v' || draw_skewed(i, 4, 4) || '/resource' || draw_skewed(i, 5, 60)
                || '/' || draw_skewed(i, 6, 3000),
            [200, 200, 200, 304, 404, 429, 500, 503][draw_skewed(i, 7, 9)],
            draw_skewed(i, 8, 3000000) / 1000, draw_skewed(i, 9, 5000000),
            draw_optional(i, 10, 80, draw_skewed(i, 11, 400000)),
            '{{"tier": "t' || draw_uniform(i, 12, 3) || '", "tenant": "tenant-'
                || draw_skewed(i, 13, 500) || '"}}'""",
            updated_columns=("status_code", "duration_ms", "response_bytes"),
        ),
    ],
    {
        "grafana_series": f"""SELECT floor(extract(epoch FROM received_at) / 300) * 300 AS "time",
            service AS metric, avg(response_bytes) FROM requests WHERE {LAST_DAY}
            AND service IN ('service-1', 'service-2', 'service-7') GROUP BY 1, 2 ORDER BY 1""",
        "grafana_errors": ERROR_RATIO.format("service ~ '^service-(1|2|1.)$'", "path ~ '/v[12]/'"),
        "grafana_quantiles": f"""SELECT date_trunc('hour', received_at) AS "time",
            percentile_cont(0.5) WITHIN GROUP (ORDER BY duration_ms) AS p50,
            percentile_cont(0.95) WITHIN GROUP (ORDER BY duration_ms) AS p95,
            percentile_cont(0.99) WITHIN GROUP (ORDER BY duration_ms) AS p99
            FROM requests WHERE {LAST_WEEK} GROUP BY 1 ORDER BY 1""",
        "grafana_variable": f"""SELECT DISTINCT hostname FROM requests JOIN hosts USING (host_id)
            WHERE {LAST_WEEK} AND zone IN ('zone-1', 'zone-2') ORDER BY 1""",
        "grafana_logs": f"""SELECT received_at AS "time", method || ' ' || path AS line, status_code
            FROM requests WHERE {LAST_WEEK} AND path ILIKE '%Resource17%'
            ORDER BY received_at DESC LIMIT 1000""",
        "grafana_heatmap": f"""SELECT
            floor(extract(epoch FROM received_at) / 3600) * 3600 AS "time",
            power(2, ceil(ln(duration_ms) / ln(2))) AS bucket, count(*)
            FROM requests WHERE {LAST_WEEK} GROUP BY 1, 2 ORDER BY 1""",
        "superset_top_series": f"""SELECT DATE_TRUNC('day', received_at) AS __timestamp,
            service AS service, sum(response_bytes) AS "SUM(response_bytes)" FROM requests
            JOIN (SELECT service AS service__, sum(response_bytes) AS mme_inner__ FROM requests
                WHERE {LAST_WEEK} GROUP BY service ORDER BY mme_inner__ DESC LIMIT 5
            ) AS series_limit ON service = service__ WHERE {LAST_WEEK}
            GROUP BY service, DATE_TRUNC('day', received_at)
            ORDER BY "SUM(response_bytes)" DESC LIMIT 10000""",
        "superset_virtual": """SELECT DATE_TRUNC('week', received_at) AS received_at, zone AS zone,
            COUNT(DISTINCT client_id) AS "COUNT_DISTINCT(client_id)"
            FROM (SELECT r.*, h.zone FROM requests r LEFT JOIN hosts h ON h.host_id = r.host_id
            ) AS virtual_table WHERE method IN ('POST', 'PUT')
            GROUP BY DATE_TRUNC('week', received_at), zone
            ORDER BY "COUNT_DISTINCT(client_id)" DESC LIMIT 10000""",
        "superset_pivot": """SELECT split_part(path, '/', 4) AS resource, method AS method,
            COUNT(*) AS count, max(duration_ms) AS "MAX(duration_ms)" FROM requests
            GROUP BY split_part(path, '/', 4), method ORDER BY count DESC LIMIT 10000""",
        "superset_labels": """SELECT labels ->> 'tenant' AS tenant,
            SUM(response_bytes) / 1024.0 / 1024.0 AS mebibytes,
            COUNT(*) FILTER (WHERE status_code >= 400) * 100.0 / NULLIF(COUNT(*), 0) AS error_rate
            FROM requests GROUP BY labels ->> 'tenant' ORDER BY mebibytes DESC LIMIT 100""",
    },
    duckdb_queries={
        "grafana_errors": ERROR_RATIO.format(
            "regexp_matches(service, '^service-(1|2|1.)$')", "regexp_matches(path, '/v[12]/')"
        )
    },
)

RETAIL = Dataset(
    [
        Table(
            "buyers",
            "id bigint, state char(2), source text, born_on date",
            "id",
            """i, chr(65 + draw_uniform(i, 1, 7)::int) || chr(65 + draw_uniform(i, 2, 7)::int),
            ['Organic', 'Search', 'Social', 'Affiliate', 'Email'][1 + draw_uniform(i, 3, 5)],
            date '1950-01-01' + draw_uniform(i, 4, 20000)::int""",
            BUYER_COUNT,
        ),
        Table(
            "items",
            "id integer, title text, category text, rating double precision",
            "id",
            """i, ['Steel', 'Wool', 'Marble', 'Paper'][1 + draw_uniform(i, 1, 4)] || ' item ' || i,
            'category ' || draw_skewed(i, 2, 14), draw_uniform(i, 3, 51) / 10""",
            ITEM_COUNT,
        ),
        Table(
            "sales",
            """id bigint, buyer_id bigint, item_id integer, sold_at timestamp, shipped_on date,
            ship_mode text, city text, quantity integer, subtotal numeric(10,2),
            discount numeric(10,2), total double precision""",
            "id",
            f"""i, draw_uniform(i, 1, 1 + {BUYER_COUNT} * i // n), draw_skewed(i, 2, {ITEM_COUNT}),
            timestamp '2023-01-01' + to_seconds(i * 1200 * 86400 // n),
            draw_optional(i, 3, 95,
                date '2023-01-01' + (i * 1200 // n + draw_skewed(i, 4, 20))::int),
            draw_optional(i, 5, 97, ['Standard', 'Second', 'First'][draw_skewed(i, 6, 4)]),
            draw_optional(i, 7, 90, 'City ' || draw_skewed(i, 8, 1500)), draw_skewed(i, 9, 30),
            (100 + draw_uniform(i, 10, 30000)) / 100,
            draw_optional(i, 11, 20, draw_skewed(i, 12, 3000) / 100),
            draw_uniform(i, 13, 2600) / 8""",
            updated_columns=("shipped_on", "ship_mode", "discount", "total"),
        ),
    ],
    {
        "metabase_weeks": """SELECT (DATE_TRUNC('week', (sales.sold_at + INTERVAL '1 day'))
                + INTERVAL '-1 day') AS sold_at, SUM(sales.subtotal) AS sum,
            SUM(COUNT(*)) OVER (ORDER BY (DATE_TRUNC('week', (sales.sold_at + INTERVAL '1 day'))
                + INTERVAL '-1 day') ASC ROWS UNBOUNDED PRECEDING) AS count
            FROM sales GROUP BY 1 ORDER BY 1 ASC""",
        "metabase_joins": """SELECT items__via__item_id.category, buyers__via__buyer_id.source,
            COUNT(*) AS count, AVG(sales.subtotal) AS avg FROM sales
            LEFT JOIN items AS items__via__item_id ON sales.item_id = items__via__item_id.id
            LEFT JOIN buyers AS buyers__via__buyer_id ON sales.buyer_id = buyers__via__buyer_id.id
            WHERE ((buyers__via__buyer_id.state = 'CA') OR (buyers__via__buyer_id.state = 'DE'))
            AND (sales.sold_at >= timestamp '2025-01-01') GROUP BY 1, 2 ORDER BY 1 ASC, 2 ASC""",
        "metabase_bins": """SELECT FLOOR((sales.total / 20.0)) * 20.0 AS total,
            FLOOR(((sales.subtotal - 1.0) / 37.5)) * 37.5 + 1.0 AS subtotal, COUNT(*) AS count
            FROM sales GROUP BY 1, 2 ORDER BY 1 ASC, 2 ASC""",
        "metabase_custom": """SELECT (CAST(extract(dow from source.sold_at) AS integer) + 1),
            MAX(source.discount_rate) AS max,
            CAST(SUM(CASE WHEN source.discount IS NOT NULL THEN 1 ELSE 0.0 END) AS double precision)
                / NULLIF(COUNT(*), 0) AS share
            FROM (SELECT sales.sold_at AS sold_at, sales.discount AS discount,
                CAST(sales.discount AS double precision)
                    / NULLIF(CAST(sales.subtotal AS double precision), 0.0) AS discount_rate
                FROM sales) AS source GROUP BY 1 ORDER BY 1 ASC""",
        "metabase_stages": """SELECT source.count AS count, COUNT(*) AS count_2, AVG(source.sum)
            FROM (SELECT sales.buyer_id AS buyer_id, COUNT(*) AS count, SUM(sales.subtotal) AS sum
                FROM sales GROUP BY sales.buyer_id ORDER BY sales.buyer_id ASC) AS source
            GROUP BY source.count ORDER BY source.count ASC""",
        "tableau_quarters": """SELECT CAST(TRUNC(EXTRACT(YEAR FROM sales.sold_at)) AS INTEGER),
            CAST(TRUNC(EXTRACT(QUARTER FROM sales.sold_at)) AS INTEGER),
            CAST(sales.ship_mode AS TEXT) AS ship_mode, SUM(CAST(sales.quantity AS BIGINT)),
            AVG(CAST((sales.shipped_on - CAST(sales.sold_at AS DATE)) AS DOUBLE PRECISION))
            FROM sales GROUP BY 1, 2, 3 HAVING (COUNT(1) > 0)""",
        "tableau_weeks": """SELECT CAST((DATE_TRUNC('DAY', CAST(sales.sold_at AS DATE))
                + (-EXTRACT(DOW FROM sales.sold_at) * INTERVAL '1 DAY')) AS DATE) AS week,
            SUM(sales.total) AS total FROM sales GROUP BY 1""",
        "tableau_contains": """SELECT DATE_TRUNC('MONTH', CAST(sales.shipped_on AS TIMESTAMP)),
            SUM(sales.subtotal - COALESCE(sales.discount, 0)), COUNT(DISTINCT sales.city)
            FROM sales INNER JOIN items ON (sales.item_id = items.id)
            WHERE (STRPOS(CAST(LOWER(items.title) AS TEXT), CAST('wool' AS TEXT)) > 0)
            AND (STRPOS(CAST(LOWER(sales.city) AS TEXT), CAST('y 1' AS TEXT)) > 0) GROUP BY 1""",
        "tableau_top_filter": """SELECT sales.city, sales.ship_mode, SUM(sales.subtotal) FROM sales
            INNER JOIN (SELECT sales.city AS city, SUM(sales.subtotal) AS "$__alias__0" FROM sales
                GROUP BY 1 ORDER BY 2 DESC NULLS LAST, 1 ASC NULLS FIRST LIMIT 10
            ) t0 ON (sales.city IS NOT DISTINCT FROM t0.city) GROUP BY 1, 2""",
        "tableau_cohorts": """SELECT CAST(TRUNC(EXTRACT(YEAR FROM t0.first_sale)) AS INTEGER),
            CAST(TRUNC(EXTRACT(YEAR FROM sales.sold_at)) AS INTEGER), SUM(sales.subtotal) FROM sales
            INNER JOIN (SELECT sales.buyer_id AS buyer_id, MIN(sales.sold_at) AS first_sale
                FROM sales GROUP BY 1) t0 ON (sales.buyer_id = t0.buyer_id) GROUP BY 1, 2""",
    },
)
