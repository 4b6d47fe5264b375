"""Queries over the sample tables that run as one distributed query, without a fallback."""

JOINS = [
    "SELECT s.id, d.country FROM samples s JOIN depots d USING (depot_id)",
    "SELECT s.id, d.country, d.fee FROM samples s LEFT JOIN depots d USING (depot_id)",
    "SELECT s.id, d.depot_id FROM depots d LEFT JOIN samples s ON s.small = d.depot_id",
    "SELECT s.id, d.depot_id FROM samples s FULL JOIN depots d ON s.small = d.depot_id",
    "SELECT s.id, d.depot_id FROM samples s LEFT JOIN depots d"
    " ON s.depot_id = d.depot_id AND s.small > 0 AND d.fee > s.small",
    "SELECT a.id, b.id FROM samples a JOIN samples b ON a.price = b.rate * 100 - 6.25",
    "SELECT a.id, b.id FROM samples a JOIN samples b ON a.measure = -b.single AND a.id < b.id",
    "SELECT a.id, b.id FROM samples a JOIN samples b ON a.day = b.local_time::date AND a.flag",
    "SELECT count(*), max(a.id) FROM samples a JOIN samples b USING (label, token, payload)",
    "SELECT d.depot_id, count(*) FROM depots d JOIN samples s"
    " ON s.medium BETWEEN d.depot_id AND d.depot_id * 2 GROUP BY 1",
    "SELECT count(*) FROM depots a, depots b, tariffs",
    "SELECT s.id, t.tariff_id FROM samples s JOIN depots d USING (depot_id)"
    " JOIN tariffs t ON t.country = d.country AND t.tariff_code = s.code",
    "SELECT id FROM samples s WHERE EXISTS"
    " (SELECT FROM tariffs t WHERE t.depot_id = s.depot_id AND t.tariff_code <> s.code)",
    "SELECT depot_id FROM depots d WHERE NOT EXISTS (SELECT FROM samples WHERE small = d.depot_id)",
    "SELECT s.id, d.country FROM samples s LEFT JOIN depots d USING (depot_id)"
    " WHERE d.depot_id IS NULL",
    "SELECT id, one, other FROM samples LEFT JOIN (SELECT depot_id, 1 one,"
    " coalesce(country, '?') other FROM depots OFFSET 0) d USING (depot_id)",
    "SELECT id, total FROM samples LEFT JOIN (SELECT depot_id,"
    " coalesce(sum(tariff_id), 0) + 1 total FROM tariffs GROUP BY 1) t USING (depot_id)",
    "SELECT id, initcap(country), to_char(day, 'Mon') FROM samples JOIN depots USING (depot_id)",
    "SELECT id, name FROM samples JOIN (VALUES (1, 'a'), (2, NULL), (2, 'c')) v (small, name)"
    " USING (small)",
    "SELECT n, count(id) FROM generate_series(-7, 7) n LEFT JOIN samples ON small = n GROUP BY 1",
    "SELECT id FROM samples JOIN unnest(ARRAY['a', 'ab', 'a', NULL]) label USING (label)",
]

SUBQUERIES = [
    "SELECT id FROM samples WHERE small NOT IN (SELECT depot_id FROM depots)",
    "SELECT id FROM samples WHERE small NOT IN (SELECT fee FROM depots)",
    "SELECT id FROM samples WHERE small NOT IN (SELECT fee FROM depots WHERE fee > 100)",
    "SELECT id, small IN (SELECT fee FROM depots), (small, code) IN"
    " (SELECT depot_id, tariff_code FROM tariffs) FROM samples JOIN depots USING (depot_id)",
    "SELECT id FROM samples s WHERE flag OR EXISTS (SELECT FROM depots WHERE fee = s.small)",
    "SELECT id FROM samples s WHERE flag OR NOT EXISTS"
    " (SELECT FROM tariffs t WHERE t.depot_id = s.depot_id AND tariff_id > s.medium)",
    "SELECT id FROM samples s WHERE code NOT IN"
    " (SELECT tariff_code FROM tariffs t WHERE t.depot_id = s.depot_id)",
    "SELECT id FROM samples s WHERE medium > ALL"
    " (SELECT tariff_id FROM tariffs t WHERE t.depot_id = s.depot_id)",
    "SELECT id, (SELECT country FROM depots d WHERE d.depot_id = s.depot_id) FROM samples s",
    "SELECT id, CASE WHEN small = 0 THEN 'none' WHEN flag THEN (SELECT country FROM depots"
    " WHERE depot_id = 9 / small) ELSE (SELECT max(country) FROM tariffs"
    " WHERE tariff_id > 60 / small) END FROM samples",
    "SELECT id, (SELECT count(*) FROM tariffs t WHERE t.depot_id = s.depot_id) FROM samples s",
    "SELECT id, (SELECT coalesce(max(tariff_id), s.small) + count(*) FROM tariffs t"
    " WHERE t.depot_id < s.depot_id) FROM samples s",
    "SELECT id, (SELECT sum(tariff_id * s.small) FROM tariffs t"
    " WHERE t.depot_id = s.depot_id OR s.depot_id IS NULL) FROM samples s",
    "SELECT id FROM samples s WHERE price > (SELECT 1.2 * avg(price) FROM samples"
    " WHERE depot_id = s.depot_id AND code = s.code)",
    "SELECT depot_id, (SELECT id FROM samples s WHERE s.depot_id = d.depot_id"
    " ORDER BY price DESC, id LIMIT 1) FROM depots d",
    "SELECT d.depot_id, id FROM depots d, LATERAL (SELECT id FROM samples s"
    " WHERE s.depot_id = d.depot_id ORDER BY medium, id LIMIT 3 OFFSET 1) best",
    "SELECT d.depot_id, n, total FROM depots d, LATERAL (SELECT count(*) n, sum(price) total"
    " FROM samples s WHERE s.small = d.fee) totals",
    "SELECT d.depot_id, code, n FROM depots d LEFT JOIN LATERAL (SELECT code, count(*) n"
    " FROM samples s WHERE s.small = d.fee GROUP BY 1) totals ON n > 15",
    "SELECT id FROM samples JOIN depots USING (depot_id)"
    " WHERE price > (SELECT avg(price) FROM samples) AND EXISTS (SELECT FROM tariffs)",
    "WITH totals AS (SELECT depot_id, sum(price) total FROM samples GROUP BY 1)"
    " SELECT depot_id, total FROM totals WHERE total = (SELECT max(total) FROM totals)",
    "WITH totals AS (SELECT depot_id, avg(price) mean, count(*) n FROM samples GROUP BY 1)"
    " SELECT a.*, b.mean FROM totals a JOIN totals b ON a.depot_id = b.depot_id + 1"
    " AND a.mean > b.mean",
    "WITH totals AS (SELECT s.small, country, count(*) n FROM samples s LEFT JOIN depots"
    " USING (depot_id) GROUP BY 1, 2 UNION ALL SELECT depot_id, country, 1 FROM tariffs)"
    " SELECT * FROM totals a JOIN totals b USING (country) WHERE a.small = 1 AND b.small IN (2, 3)"
    " AND a.country < 'Japan' AND a.n > 1 AND b.n > 0",
    "WITH ranked AS (SELECT id, small, code, rank() OVER (PARTITION BY small ORDER BY medium) r"
    " FROM samples) SELECT a.id, b.id FROM ranked a JOIN ranked b USING (r)"
    " WHERE a.small = 1 AND b.small = 2 AND a.code = 'a' AND b.code > 'a' AND a.r < 99",
]

JOINED = "samples JOIN depots USING (depot_id)"

GROUPS = [
    f"SELECT country, count(*), sum(price), avg(medium), stddev(rate), min(day) FROM {JOINED}"
    " GROUP BY 1",
    f"SELECT count(*), sum(large), avg(finished - started) FROM {JOINED} WHERE id < 0",
    f"SELECT depots.depot_id, country, fee, count(DISTINCT label) FROM {JOINED}"
    " GROUP BY depots.depot_id",
    f"SELECT small, sum(price) / sum(rate) FROM {JOINED} GROUP BY 1 HAVING stddev(medium) > 570",
    f"SELECT single, coalesce(rate, 7), count(*) FROM {JOINED} GROUP BY 1, 2",
    "SELECT n, count(*), avg(mean), max(mean::numeric(20, 3)) FROM"
    " (SELECT medium, count(*) n, avg(small) mean FROM samples GROUP BY 1) g GROUP BY 1",
    "SELECT depot_id, mean FROM (SELECT depot_id, avg(price) mean, avg(coalesce(rate, 1)) other"
    " FROM samples GROUP BY 1) g JOIN depots USING (depot_id)"
    " ORDER BY abs(fee - mean) / mean, other / nullif(mean / 3, 0), 1 LIMIT 9",
    "SELECT fee, sum(mean / other), count(*) FROM (SELECT depot_id, avg(price) mean,"
    " avg(coalesce(rate, 1)) other FROM samples GROUP BY 1) g JOIN depots USING (depot_id)"
    " WHERE other / mean < 0.01 GROUP BY 1",
    f"SELECT DISTINCT country, code FROM {JOINED}",
    f"SELECT DISTINCT ON (country, code) country, code, id FROM {JOINED}"
    " ORDER BY country, code, price DESC, id",
    f"SELECT country, code, grouping(code, country), count(*), avg(price) FROM {JOINED}"
    " GROUP BY ROLLUP (country, code)",
    f"SELECT country, flag, count(DISTINCT code) FROM {JOINED} GROUP BY CUBE (country, flag)",
    f"SELECT country, count(*), max(id) FROM {JOINED} WHERE id < 0 GROUP BY ROLLUP (country)",
    f"SELECT code, small, sum(id) FROM {JOINED} GROUP BY GROUPING SETS (code, small, (), code)",
]

SET_OPERATIONS = [
    "SELECT small, code FROM samples UNION SELECT depot_id, tariff_code FROM tariffs",
    "SELECT small, code FROM samples INTERSECT SELECT depot_id, tariff_code FROM tariffs",
    "SELECT small, code FROM samples EXCEPT SELECT depot_id, tariff_code FROM tariffs",
    "SELECT source, amount FROM (SELECT 's' source, price amount, depot_id FROM samples UNION ALL"
    " SELECT country, fee, depot_id FROM depots UNION ALL SELECT NULL, 1, 2) u"
    " JOIN tariffs USING (depot_id)",
]

WINDOWS = [
    "SELECT id, rank() OVER w, dense_rank() OVER w, percent_rank() OVER w, cume_dist() OVER w,"
    " sum(price) OVER w, avg(medium) OVER w FROM samples"
    " WINDOW w AS (PARTITION BY code ORDER BY small DESC NULLS LAST)",
    "SELECT id, row_number() OVER w, ntile(7) OVER w, lag(label) OVER w, lead(small, 2, 9::int2)"
    " OVER w, first_value(day) OVER w, nth_value(price / 3, 2) OVER w FROM samples"
    " WINDOW w AS (PARTITION BY depot_id ORDER BY id)",
    "SELECT id, count(*) FILTER (WHERE flag) OVER w, max(medium) OVER w, last_value(id) OVER w"
    " FROM samples WINDOW w AS (ORDER BY id ROWS BETWEEN 3 PRECEDING AND 1 FOLLOWING)",
    "SELECT id, sum(small) OVER (ORDER BY medium DESC RANGE BETWEEN 5 PRECEDING AND 9 FOLLOWING),"
    " count(*) OVER (ORDER BY small GROUPS 1 PRECEDING), min(id) OVER () FROM samples",
    f"SELECT country, code, sum(price), sum(sum(price)) OVER (PARTITION BY country) FROM {JOINED}"
    " GROUP BY 1, 2",
    "SELECT * FROM (SELECT id, rank() OVER (PARTITION BY country ORDER BY small) a,"
    f" row_number() OVER (ORDER BY id) b FROM {JOINED}) r WHERE a <= 3 AND b < 900",
    # Peers keep the order of the input.
    "SELECT id, row_number() OVER (), lag(id) OVER (), first_value(id) OVER ()"
    f" FROM (SELECT id FROM {JOINED} ORDER BY id DESC) s",
    "SELECT id, sum(id) OVER (ROWS UNBOUNDED PRECEDING) FROM (SELECT id FROM samples"
    " ORDER BY id DESC) s",
    "SELECT id, ntile(9) OVER w, rank() OVER w, last_value(id) OVER w, count(*) OVER w"
    " FROM (SELECT id, flag, small FROM samples ORDER BY flag, small, id DESC) s"
    " WINDOW w AS (PARTITION BY flag ORDER BY small)",
    "SELECT id, last_value(id) OVER (ORDER BY small RANGE BETWEEN 1 PRECEDING AND 1 FOLLOWING)"
    " FROM (SELECT id, small FROM samples ORDER BY small, id DESC) s",
    "SELECT id, n FROM samples JOIN (SELECT id, row_number() OVER () n"
    " FROM unnest(ARRAY[5, 3, 9, 1]) id) u USING (id)",
]

LIMITS = [
    f"SELECT id, country FROM {JOINED} ORDER BY country DESC, price NULLS FIRST, id LIMIT 40",
    f"SELECT id FROM {JOINED} ORDER BY id LIMIT ALL OFFSET 900",
    f"SELECT code, avg(price) FROM {JOINED} GROUP BY 1 ORDER BY 2 DESC LIMIT 3 OFFSET 1",
    f"SELECT code, small, count(DISTINCT id) FROM {JOINED} GROUP BY 1, 2 ORDER BY 1, 2 LIMIT 999",
    "SELECT id, country FROM (SELECT * FROM samples ORDER BY medium, id LIMIT 50) s"
    " JOIN depots USING (depot_id)",
]

DISTRIBUTED_QUERIES = {
    "joins": JOINS,
    "subqueries": SUBQUERIES,
    "groups": GROUPS,
    "set_operations": SET_OPERATIONS,
    "windows": WINDOWS,
    "limits": LIMITS,
}

# Over the table `parcels`, whose columns are stored as text.
STORED_TEXT_QUERIES = [
    "SELECT a.id, b.id, a.short, b.long FROM parcels a JOIN parcels b ON a.short = b.long",
    "SELECT a.id, b.id, a.amount, b.amount FROM parcels a JOIN parcels b USING (amount)",
    "SELECT a.id, b.details, b.tags FROM parcels a JOIN parcels b USING (duration)",
    "SELECT a.long, count(*), sum(b.amount), sum(b.duration) FROM parcels a"
    " JOIN parcels b USING (short) WHERE a.long NOT LIKE 'a %' GROUP BY 1",
    "SELECT a.id, b.id FROM parcels a JOIN parcels b USING (short)"
    " ORDER BY a.long DESC, b.amount, 1, 2 LIMIT 30",
    "SELECT name, name LIKE '%  ' FROM (SELECT id, short name FROM parcels UNION ALL"
    " SELECT id, long FROM parcels UNION ALL SELECT 1, 'x ') u JOIN parcels USING (id)",
    "SELECT concat(a.short, '|', b.long), count(*) FROM parcels a JOIN parcels b USING (amount)"
    " GROUP BY 1",
    "SELECT short, long, rank() OVER (PARTITION BY CASE WHEN grouping(long) = 0 THEN short END"
    " ORDER BY count(*)) FROM parcels GROUP BY ROLLUP (short, long)",
]
