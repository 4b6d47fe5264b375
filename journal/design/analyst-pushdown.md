# Percentiles, rankings, unions, JSON and large joins

**Problem.** Each of these query forms sent every row of its table to the gateway.

The queries are those of `bench/analyst_queries.py`, measured as in [batched lookups](batched-lookups.md). Each uses one mechanism.

| Query | Mechanism | Before, ms | After, ms |
|---|---|---|---|
| `newest_with_name` | The limit before a left join, which then looks up 100 keys | 3,788 | 10 |
| `last_per_show` | A threshold per group for `DISTINCT ON` | 4,914 | 47 |
| `top_per_venue` | The same for `row_number() <= 3` | 1,036 | 25 |
| `percentile` | Scans that narrow down a rank | 3,345 | 62 |
| `json_filter` | Members of the stored text | 2,053 | 253 |
| `char_group` | `char(n)` as padded text | 825 | 11 |
| `union_all` | Aggregating each branch | 923 | 14 |
| `shared_cte` | Inlining | 2,813 | 14 |
| `large_dimension` | A lookup table of 350,000 rows | 4,598 | 494 |
| `filtered_join` | The same, and then aggregating before the join | over 15,000 | 511, then 302 |
| `outer_dimension` | Aggregating before the join | 2,896 | 10 |

**Percentiles.** Sending all values, or one group per value, grows with the table. A sketch is not exact. Narrowing needs only
`count`, `min` and `max`, so the servers got no new state. The bucket index is computed in floating point, and the gateway checks
that the buckets do not overlap and that their counts add up, so rounding cannot change the result.

**Top N per group.** A heap per group on the servers would need one scan, but a new result state and wire format. Two scans with
existing operations were enough for thousands of groups. They do nothing for `last_step`, whose 5 million groups have two rows
each: it takes 4.3 to 4.5 s either way. That needs the servers to finish groups that lie in one tablet.

**`UNION ALL` and joins** are rewritten in the parsed query. PostgreSQL's append relations were the first idea for unions, but
a branch with a `WHERE` clause never becomes one. The generated comparison found a fault in the first version: the arguments of `GROUPING` still
referred to the old columns. The rewrite now gives up on any column that it has not replaced.

Whether aggregating before a join pays depends on the groups, so such a statement is planned in both forms, unless the first plan is cheap.
With a threshold of 1 ms, small pushed joins changed to the second form for no gain; it is now 20 ms. With 350,000 groups, as in
`large_dimension`, both forms take about the same time.
The early aggregation also sees rows that join nothing, so it takes only arguments that cannot fail.

**A shared `WITH` query** is a fence in PostgreSQL: `10 / x` outside never sees a row that `x <> 0` inside excludes. Inlining
is therefore limited to statements whose other conditions cannot fail.

**JSON.** Every writer stores `jsonb` in PostgreSQL's output form, so a member is found by comparing its quoted name, without a parser.
Containment of numbers stays in the gateway, since `1.0` contains `1`.

**What lost.** A lookup table costs about 1.3 µs per row, most of it in building, copying and decoding vectors of variants. Leaving out
unused columns and sorting the keys in the gateway changed `filtered_join` only from 511 to 487 ms, which is within the noise.
An embedded engine and PostgreSQL's parallel query were not measured.
