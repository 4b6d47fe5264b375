# Translating PostgreSQL's plans into distributed queries

## Problem

Only a few patterns ran on the servers. TPC-H took 7.1 times DuckDB's time and TPC-DS 5.4 times, and TPC-H Q2 took 169 s.
The servers could now run any `QueryPlan`, so the gateway had to produce one from arbitrary SQL, with PostgreSQL's results.

## Design

| Question | Chosen | Rejected, without building it |
|---|---|---|
| What to translate | The finished plan, so that the subtree itself is the fallback | Paths: every kind of upper relation needs its own hook, and subplans do not exist yet |
| Projections | Stay PostgreSQL expressions until an operation needs them | Translating each target list: `to_char` or a tiny quotient in the output would force the whole query into the gateway |
| Uncorrelated subqueries | Run first as queries of their own, and become constants | Letting PostgreSQL run them early: their errors cannot be undone. A join: a constant prunes blocks |
| `WITH` | One shared node if all readers are in one query, and otherwise PostgreSQL's | A copy per reader: sums of doubles and ties of a limit can differ between copies |
| Which plan | The usual one if the gateway would receive under 20,000 rows | Always the distributed one: it loses key lookups, limits before joins and the scan cache |

A statement with at most three tables is planned the usual way first, and a larger one for hash joins first, so most are planned once.
Planning with the trial translation takes 0.2 to 6 ms on TPC-DS, and 29 ms for q64, which joins 18 tables.

## Measurements

Scale factor 1, three servers, and DuckDB with 6 threads, on a machine with a load of 60 to 280 on 32 cores. Each time is one run after a warm-up,
so only large differences mean anything. The first version gave geometric means of 0.62 of DuckDB's time on both suites, with one timeout each.
After the changes below, they were 0.30 on TPC-H (at worst 0.72) and 0.38 on TPC-DS, where q39 and q24 (2.4) exceeded 1.5. ClickBench was not run.

| Change | Query | Before | After |
|---|---|---|---|
| A subquery in a scan's filter rules out the test by cost, which ignores it | TPC-H Q2 | Over 10 s | 33 ms |
| The same | TPC-DS q41 | 246 ms | 17 ms |
| A correlated aggregate groups by its own integer keys, without the distinct outer keys | TPC-H Q20 | 118 ms | 34 ms |
| Text keys are read after grouping, and shared filters reach the scans (measured only together) | TPC-DS q11; q04 | 1,078 ms; over 3 s | 179; 310 ms |
| Composite keys are estimated as foreign keys, and text keys are read late | TPC-DS q50 | 46 ms | 22 ms |
| A joined input of the old pattern counts ten times, so 2,000 rows select the new plan | TPC-DS q20; q86 | 53; 39 ms | 19; 16 ms |

The analyst's queries on a million shipments, old and new plans alternately, in milliseconds:

| Query | Old | New |
|---|---|---|
| `latest_event` | 3,732; 2,990 | 73; 44 |
| `many_groups` | 211; 205 | 44; 47 |
| `gap_fill` | 191; 157 | 29; 65 |
| `above_customer_average` | 98; 76 | 37; 38 |
| `recent_events` | 53; 55 | 10; 8 |
| `revenue_by_segment` | 58; 95 | 19; 16 |
| `latest_with_customer` | 5; 3 | 13; 10, so it keeps its old plan |

## Wrong guesses

- The join with the distinct outer keys looked always better. It shares the outer rows, and no join filter passes a shared node, so Q20 aggregated for all
  800,000 of them. Without it, Q17 went from 22 to 135 ms, because nothing waited for its 204 parts. The estimates now choose, at a ratio of 8, and Q17 takes 30 ms.
- A subquery inside `CASE` was joined to all rows, so `CASE WHEN x > 0 THEN (SELECT ... 900 / x) END` failed on the servers and fell back. Its
  parameters are now NULL outside their branch.
- Dividing averages seemed rare, but seven TPC-DS queries do it. `kDivide` takes its operands' scales from their types, so such a division uses the
  arithmetic of numerics that are stored as text.
- A computed column had its base type, which `pg_typeof` of a domain revealed.
- RE2 prefers the longest first quantifier and PostgreSQL the longest match, so their groups can differ. `regexp_replace` is pushed only for sequences of
  character sets, for which both agree. Random patterns check that. Its speed has not been measured.
- DuckDB's answers differ on TPC-DS q78, where it rounds a double, and on q84, where it does not pad `char(n)`.

## Next steps

- TPC-DS q39 takes 2.2 s against 41 to 89 ms: the gateway computes `stddev` for 540,000 groups, to filter by it. The servers need an exact square root.
- q14 (1.7 times DuckDB's time) leaves its last aggregations to the gateway, because its `HAVING` is not translated.
- A fallback distributes [only the parts that reduce their rows](isolation-and-limits-of-queries.md), so an overflow in the sum over a large join costs the whole gain.
- Writes, cursors, temporary tables and tables with uncommitted writes are not distributed.
- `join_analysis`, `joined_input`, `copy_count`, `join_aggregation` and `union_aggregation` remain. They serve those statements, and joins with small
  tables, whose partial aggregates the scan cache keeps. On 4 million rows and 520 depots, at a load of 70 on 32 cores, three alternating medians of 15 runs gave:

| Milliseconds | Old pattern | Without the scan cache | Distributed |
|---|---|---|---|
| Aggregate of `shipments JOIN depots` | 9.0; 8.7; 9.0 | 8.1; 9.4; 8.4 | 9.6; 10.0; 10.7 |
| Aggregate of `depots LEFT JOIN shipments` | 3.0; 4.0; 2.9 | 8.5; 9.1; 9.5 | 38.7; 43.6; 49.0 |

So the stages must aggregate before a join, and use the cache, before those files can go.
