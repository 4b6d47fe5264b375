"""A ticket shop, with the joins, subqueries and rankings that analysts' dashboards use."""

from comparison_datasets import Dataset, Table

ACCOUNT_COUNT = 350_000

TABLES = [
    Table(
        "accounts",
        "account_id bigint, display_name text, tier text, language char(2)",
        "account_id",
        """i, 'account ' || md5(i::text)[:9], 'tier ' || draw_uniform(i, 1, 6),
        ['en', 'de', 'es', 'ja'][1 + draw_uniform(i, 2, 4)]""",
        ACCOUNT_COUNT,
    ),
    Table(
        "bookings",
        """booking_id bigint, reference text, account_id bigint, venue_id integer,
        outlet_id integer, show_id integer, state text, seat_class varchar(10),
        discount numeric(9,2), amount numeric(14,2), country char(3), details jsonb,
        booked_at timestamp""",
        "booking_id",
        f"""i, 'R' || md5(i::text)[:15],
        floor({ACCOUNT_COUNT} * pow(draw_uniform(i, 1, 1000000) / 1e6, 3)),
        draw_uniform(i, 2, 240), draw_uniform(i, 3, 160), draw_uniform(i, 4, 9000),
        CASE WHEN draw_uniform(i, 5, 100) < 93 THEN 'paid' ELSE 'refunded' END,
        ['stalls', 'circle', 'balcony', 'box'][1 + draw_uniform(i, 6, 4)],
        draw_skewed(i, 7, 80000) / 100, draw_uniform(i, 8, 140000) / 100,
        ['USA', 'USA', 'DEU', 'JPN', 'MEX'][1 + draw_uniform(i, 9, 5)],
        '{{"cart": "C' || draw_uniform(i, 10, 1000000) || '", "device": "'
            || ['ios', 'android', 'web', 'kiosk'][1 + draw_uniform(i, 11, 4)] || '"}}',
        timestamp '2026-07-01' - to_seconds((n - i) * 180 * 86400 // n)""",
    ),
    Table(
        "booking_steps",
        "booking_id bigint, step_number integer, step_name text, duration_ms integer",
        "booking_id, step_number",
        """i, unnest(range(1 + i % 3)), unnest(['held', 'charged', 'scanned'][:1 + i % 3]),
        draw_skewed(i, 1, 9000)""",
    ),
]

QUERIES = {
    "filtered_join": """SELECT tier, count(*) FROM bookings JOIN accounts USING (account_id)
        WHERE state = 'paid' AND seat_class = 'box' GROUP BY 1""",
    "large_dimension": """SELECT tier, count(*), sum(amount)
        FROM bookings JOIN accounts USING (account_id) GROUP BY 1""",
    "outer_dimension": """SELECT venue_number, count(booking_id), sum(amount)
        FROM generate_series(0, 299) AS venues (venue_number)
        LEFT JOIN bookings ON venue_id = venue_number GROUP BY 1""",
    "newest_with_name": """SELECT booking_id, display_name, state
        FROM bookings LEFT JOIN accounts USING (account_id)
        ORDER BY booked_at DESC, booking_id LIMIT 100""",
    "child_join": """SELECT seat_class, step_name, count(*)
        FROM bookings JOIN booking_steps USING (booking_id)
        WHERE booked_at > '2026-06-24' GROUP BY 1, 2""",
    "anti_join": """SELECT count(*) FROM bookings b WHERE booked_at > '2026-06-29' AND NOT EXISTS (
        SELECT 1 FROM booking_steps s
        WHERE s.booking_id = b.booking_id AND step_name = 'charged')""",
    "reference_lookup": """SELECT step_number, step_name, duration_ms
        FROM bookings JOIN booking_steps USING (booking_id) WHERE reference = 'Rc81e728d9d4c2f6'""",
    "last_step": """SELECT step_name, count(*) FROM (SELECT DISTINCT ON (booking_id) step_name
        FROM booking_steps ORDER BY booking_id, step_number DESC) last_steps GROUP BY 1""",
    "last_per_show": """SELECT DISTINCT ON (show_id) show_id, booking_id, amount FROM bookings
        ORDER BY show_id, booked_at DESC, booking_id""",
    "top_per_venue": """SELECT venue_id, booking_id FROM (SELECT *,
            row_number() OVER (PARTITION BY venue_id ORDER BY amount DESC, booking_id) AS ranking
        FROM bookings WHERE booked_at > '2026-06-01') ranked WHERE ranking <= 3""",
    "percentile": """SELECT seat_class, percentile_disc(0.95) WITHIN GROUP (ORDER BY discount)
        FROM bookings GROUP BY 1""",
    "json_filter": """SELECT seat_class, count(*) FROM bookings
        WHERE (details ->> 'device') = 'kiosk' GROUP BY 1""",
    "char_group": "SELECT country, sum(amount) FROM bookings WHERE country <> 'MEX' GROUP BY 1",
    "union_all": """SELECT site_id, count(*) FROM (SELECT venue_id AS site_id FROM bookings
        UNION ALL SELECT outlet_id FROM bookings) sites GROUP BY 1""",
    "shared_cte": """WITH season AS (SELECT * FROM bookings WHERE booked_at > '2026-04-01')
        SELECT seat_class, count(*), (SELECT count(*) FROM season) FROM season GROUP BY 1""",
    "range_join": """SELECT hour_start, count(booking_id)
        FROM generate_series(timestamp '2026-06-29', timestamp '2026-06-30 23:00',
            interval '1 hour') AS hours (hour_start)
        LEFT JOIN bookings ON booked_at >= hour_start AND booked_at < hour_start + interval '1 hour'
        GROUP BY 1""",
    "correlated_average": """SELECT count(*) FROM bookings b WHERE booked_at > '2026-06-30'
        AND amount > (SELECT avg(amount) FROM bookings WHERE account_id = b.account_id)""",
    "many_groups": """SELECT venue_id, outlet_id, show_id, sum(amount) FROM bookings
        GROUP BY 1, 2, 3 ORDER BY 4 DESC, 1, 2, 3 LIMIT 20""",
}

TICKETS = Dataset(TABLES, QUERIES)
