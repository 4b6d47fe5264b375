-- Queries at the boundaries of pushdown, over the tables of reference_tables.py.

SELECT small, count(*) FROM samples s GROUP BY 1 HAVING count(*) > (SELECT count(*)*100 FROM depots
  d WHERE d.depot_id = s.small);
SELECT small+1, (SELECT count(*) FROM depots d WHERE d.depot_id < max(s.small)) FROM samples s GROUP
  BY 1;
SELECT lower(label), (SELECT count(*) FROM depots d WHERE d.depot_id < max(s.small)), count(*) IN
  (SELECT depot_id FROM depots) FROM samples s GROUP BY 1;
SELECT (SELECT 5), count(*), now()>'2000-01-01' FROM samples WHERE small < (SELECT 5) GROUP BY
  lower(code);
SELECT small FROM samples GROUP BY small HAVING EXISTS (SELECT FROM depots d WHERE d.depot_id =
  small) OR max(id) < 3;
SELECT NOT (small > 1), count(*) FROM samples GROUP BY small > 1 HAVING NOT (small > 1) OR count(*)
  > 5;
SELECT x, count(*) FROM samples s LEFT JOIN (SELECT depot_id, coalesce(country,'q') x, 1 one FROM
  depots) d USING (depot_id) GROUP BY 1;
SELECT count(one), count(*) FROM samples s LEFT JOIN (SELECT depot_id, 1 one FROM depots) d USING
  (depot_id);
SELECT id, one FROM samples s LEFT JOIN (SELECT depot_id, 1 one FROM depots) d USING (depot_id)
  WHERE one IS NULL ORDER BY id LIMIT 5;
SELECT d.country, count(s.id) FROM depots d LEFT JOIN samples s USING (depot_id) GROUP BY 1;
SELECT d.country, count(s.id) FROM samples s RIGHT JOIN depots d USING (depot_id) WHERE s.id IS NULL
  GROUP BY 1;
SELECT d.depot_id, s.id FROM depots d LEFT JOIN samples s USING (depot_id) ORDER BY 1, 2 LIMIT 7;
WITH d AS MATERIALIZED (SELECT * FROM depots) SELECT d.country, count(*) FROM samples s JOIN d USING
  (depot_id) GROUP BY 1;
WITH d AS MATERIALIZED (SELECT depot_id % 3 depot_id, country FROM depots) SELECT d.country,
  count(*) FROM samples s JOIN d USING (depot_id) GROUP BY 1;
WITH d AS MATERIALIZED (SELECT * FROM depots) SELECT id, d.country FROM samples s JOIN d USING
  (depot_id) ORDER BY id DESC LIMIT 4;
SELECT count(*) FROM samples a JOIN samples b ON a.medium = b.id JOIN depots d ON d.depot_id =
  b.depot_id;
SELECT count(*), max(e.country) FROM samples s LEFT JOIN depots d USING (depot_id) LEFT JOIN depots
  e ON e.depot_id = d.fee;
SELECT count(*), max(e.country) FROM samples s LEFT JOIN (depots d JOIN depots e ON e.depot_id =
  d.fee) ON d.depot_id = s.depot_id;
SELECT count(*), max(e.country) FROM samples s LEFT JOIN depots d USING (depot_id) JOIN depots e ON
  e.depot_id = coalesce(d.depot_id, 1);
SELECT count(*) FROM samples s LEFT JOIN depots d ON d.depot_id = s.depot_id AND s.flag WHERE
  d.depot_id IS NULL;
SELECT count(*), count(d.depot_id) FROM samples s LEFT JOIN depots d ON d.depot_id = s.depot_id AND
  now() < '2000-01-01';
SELECT count(*), count(d.depot_id) FROM samples s LEFT JOIN depots d ON d.depot_id = 3;
SELECT count(*), count(d.depot_id) FROM samples s LEFT JOIN depots d ON false;
SELECT count(*), count(d.depot_id) FROM samples s LEFT JOIN depots d ON d.depot_id = 300;
SELECT count(*) FROM samples s, depots d WHERE d.depot_id = 3 AND s.price > d.fee;
SELECT count(*) FROM samples s JOIN depots d USING (depot_id) WHERE now() < '2000-01-01';
SELECT id FROM samples s JOIN depots d USING (depot_id) WHERE now() < '2000-01-01' ORDER BY id LIMIT
  3;
SELECT count(*) FROM samples s WHERE EXISTS (SELECT FROM depots d WHERE d.depot_id = s.depot_id AND
  d.fee > s.small);
SELECT count(*) FROM samples s WHERE NOT EXISTS (SELECT FROM depots d WHERE d.depot_id = s.depot_id)
  AND s.depot_id = 3;
SELECT count(*) FROM samples s WHERE NOT EXISTS (SELECT FROM depots d WHERE d.depot_id = s.depot_id)
  AND s.depot_id = 23;
SELECT count(*) FROM samples s WHERE depot_id NOT IN (SELECT depot_id FROM depots);
SELECT count(*) FROM samples s JOIN unnest(ARRAY['a','ab']) u(code) USING (code);
SELECT count(*) FROM samples s JOIN (VALUES ('2024-03-10'::date), ('2024-03-11')) u(day) USING
  (day);
SELECT count(*) FROM samples s JOIN (VALUES ('2024-03-10'::timestamp), ('2024-03-11')) u(t) ON s.day
  = u.t;
SELECT count(*) FROM samples s JOIN (VALUES ('2024-03-10'::timestamp), ('2024-03-11 01:00')) u(t) ON
  s.day::timestamp = u.t;
SELECT count(*) FROM samples s JOIN (VALUES (0.125), (0.50)) u(t) ON s.rate = u.t;
SELECT sum(t) FROM samples s JOIN (VALUES (0.125), (0.50)) u(t) ON s.rate = u.t;
SELECT count(*) FROM samples s JOIN depots d ON d.country = s.label;
SELECT d::text, count(*) FROM samples s JOIN depots d USING (depot_id) GROUP BY d.depot_id;
SELECT d.country, count(*) FROM samples s JOIN depots d USING (depot_id) GROUP BY d.depot_id;
SELECT d.country, count(*) FROM samples s LEFT JOIN depots d USING (depot_id) GROUP BY d.depot_id;
SELECT count(s) FROM samples s;
SELECT count((small, flag)), count(DISTINCT (small, flag)) FROM samples s;
SELECT count(ARRAY[small]), array_agg(DISTINCT small) FROM samples s;
SELECT id, generate_series(1,2) FROM samples ORDER BY id LIMIT 3;
SELECT generate_series(1, small) FROM samples WHERE id < 20 ORDER BY id LIMIT 3;
SELECT generate_series(1, small) g, count(*) FROM samples GROUP BY 1;
SELECT generate_series(1, count(*) % 3), small FROM samples GROUP BY small ORDER BY small LIMIT 3;
SELECT DISTINCT generate_series(1, small) FROM samples;
SELECT DISTINCT count(*) FROM samples GROUP BY small;
SELECT DISTINCT small FROM samples WHERE small = 1 LIMIT 5;
SELECT label COLLATE "und-x-icu", count(*) FROM samples GROUP BY 1 ORDER BY 1 LIMIT 4;
SELECT min(label COLLATE "und-x-icu"), max(label) FROM samples;
SELECT label FROM samples GROUP BY 1 ORDER BY label USING ~>~ LIMIT 4;
SELECT id FROM samples ORDER BY label COLLATE "und-x-icu", id LIMIT 4;
SELECT small, flag, count(*) FROM samples GROUP BY GROUPING SETS ((small), (flag), ()) HAVING small
  IS NULL OR count(*) > 120;
SELECT small, count(*) FROM samples WHERE medium > 5000 GROUP BY ROLLUP (small);
SELECT count(*) FROM samples GROUP BY GROUPING SETS ((), ());
SELECT count(*) FROM samples GROUP BY ();
SELECT small, small + 1, sum(small) FROM samples WHERE small = 2 GROUP BY ROLLUP (small);
SELECT to_char(started,'YYYY'), started > '2000-01-01', count(*) FROM samples GROUP BY ROLLUP(1), 2;
SELECT started, to_char(started,'YYYY'), count(*) FROM samples WHERE id < 20 GROUP BY
  ROLLUP(started);
SELECT max(to_char(started,'YYYY-MM')), count(DISTINCT to_char(finished, 'IW')) FROM samples;
SELECT count(DISTINCT small), count(DISTINCT lower(code)), sum(DISTINCT price) FROM samples GROUP BY
  upper(label);
SELECT (SELECT 1), small, count(*) FROM samples GROUP BY ROLLUP(1, 2);
SELECT small, grouping(small) FROM samples GROUP BY small;
SELECT sum(small ORDER BY id), min(price ORDER BY id) FROM samples;
SELECT * FROM (SELECT small, count(*) c FROM samples GROUP BY 1) x WHERE small > 2 AND c > 1;
SELECT * FROM (SELECT small, count(*) c FROM samples GROUP BY 1) x JOIN depots ON depot_id = small;
SELECT small FROM samples GROUP BY 1 UNION SELECT depot_id FROM depots GROUP BY 1;
SELECT small FROM samples INTERSECT SELECT depot_id FROM depots;
SELECT count(*) FROM (SELECT id FROM samples UNION ALL SELECT depot_id FROM depots) u JOIN (VALUES
  (1),(2)) v(id) USING (id);
SELECT count(*) FROM (SELECT id FROM samples ORDER BY id LIMIT 10) x;
SELECT EXISTS (SELECT FROM samples WHERE small = 2), (SELECT label FROM samples WHERE id = 4);
WITH RECURSIVE r(n) AS (SELECT 1::bigint UNION ALL SELECT (SELECT min(id) FROM samples WHERE id > n
  AND small = 1) FROM r WHERE n < 100) SELECT * FROM r;
SELECT d.depot_id, (SELECT id FROM samples s JOIN depots e USING (depot_id) WHERE e.fee = d.fee
  ORDER BY id LIMIT 1) FROM depots d;
SELECT d.depot_id, x.* FROM depots d LEFT JOIN LATERAL (SELECT d.fee f, id FROM samples s WHERE s.id
  = d.depot_id * 100) x ON true;
SELECT id FROM samples ORDER BY id LIMIT 9223372036854775807 OFFSET 1495;
SELECT count(*) FROM (SELECT 1 FROM samples LIMIT 9223372036854775807 OFFSET 9223372036854775807) x;
SELECT id FROM samples ORDER BY id LIMIT 0;
SELECT sum(1), sum(NULL::int), count(NULL), max('a'), avg(2.5), count(DISTINCT 1) FROM samples;
SELECT sum(interval '30 hours'), avg(interval '1 month'), max(interval '1 day') FROM samples;
SELECT min(coalesce(price, 0)), max(CASE WHEN flag THEN rate ELSE 7 END) FROM samples;
SELECT sum(price::money) FROM samples;
SELECT count(*) FROM samples WHERE (CASE label WHEN 'a' THEN CASE small WHEN 1 THEN true END WHEN
  lower(code) THEN true END);
SELECT count(*) FROM samples WHERE CASE lower(label) WHEN 'a' THEN true WHEN 'ki' THEN small > 0
  END;
SELECT count(*) FROM samples WHERE small = ANY (ARRAY[[1,2],[medium,4]]);
SELECT count(*) FROM samples WHERE 3 = ANY (ARRAY[small, depot_id]) OR ROW(small, flag) IS NULL;
SELECT count(*) FROM samples WHERE code::varchar(1) = 'a' OR code::char(3) = 'ab';
SELECT count(*) FROM samples WHERE started::timestamptz(0) = started OR medium::oid = 3;
SELECT count(*) FROM samples WHERE 'ab' LIKE code;
SELECT count(*) FROM samples WHERE day - small > '2024-03-01' AND 3 + day < '2024-09-01' AND day +
  time '10:00' > local_time;
SELECT round(price, -1), trunc(price, 1), round(measure), count(*) FROM samples GROUP BY 1,2,3;
SELECT -(finished - started), count(*) FROM samples GROUP BY 1;
SELECT (finished - started) + (finished - started), date_trunc('hour', finished - started),
  extract(hour from finished - started) FROM samples GROUP BY 1, 2, 3;
SELECT started AT TIME ZONE interval '3 hours', timezone('MSK', started), started AT LOCAL FROM
  samples GROUP BY 1, 2, 3;
