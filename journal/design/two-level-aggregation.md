# Aggregation in two levels

**Problem.** One function that is not pushed, such as `lower(status)`, sent every row to the gateway,
which is 100 times slower.

Times are milliseconds for 6 million rows on 6 servers, three alternating runs each, on a 32-core
machine with a load average near 70.

| Query | All in the gateway | Two levels |
|---|---|---|
| `GROUP BY lower(status)` | 1,335 to 2,145 | 12 to 21 |
| `GROUP BY to_char(promised_at, 'YYYY-MM-DD')` | 2,729 to 3,483 | 13 to 14 |
| `avg(weight_kg / 1000.0)` by status | 2,017 to 2,232 | 115 to 170 |
| `count(*) WHERE tracking_code ~ '12345'` (a unique column) | 1,806 to 2,996 | 2,852 to 3,120 |

The last row is the cost. There are no column statistics, so the servers group until they pass a
million groups, and the fallback then starts.

## The second level

| Option | Result |
|---|---|
| PostgreSQL's Finalize Agg over partial states (the prototype) | The states of `sum` and `avg` have private formats, and `DISTINCT` aggregates and grouping sets have no partial mode. |
| A hash table in the extension | Not built: it would need its own spilling, and still lack `DISTINCT` and `ROLLUP`. |
| An ordinary Agg node with rewritten calls (`count` becomes a `sum` of counts) | Chosen. It uses only public interfaces. |

## Time zones

The first design grouped by 15 minutes on the servers and applied the zone in the second level. That
is wrong for offsets such as Monrovia's -00:44:30, loses top-N, and multiplies the groups. The gateway
now sends the zone's offsets as a range lookup. For carrier and day in America/New_York:

| Option | Time |
|---|---|
| All in the gateway | 3,739 to 4,001 |
| 15-minute groups, written by hand in SQL | 77 to 91 |
| Offset table | 26 to 39 |
| The same query in UTC | 28 to 43 |

## Joins

Aggregating below the join would accept any joined input, but cannot compute `count(DISTINCT)` per
joined group. The small input is sent as a lookup table instead: 16 to 29 ms against 14,711 to 18,814
for distinct trucks by country. The same lookup lets a limit pass a join: 15 to 21 ms against 1,814 to
1,854.
