# Stages of distributed queries

**Problem.** Joins and most large aggregations ran in one PostgreSQL backend. PostgreSQL's row estimates are too unreliable to choose between
a broadcast and a repartitioning: 19 of 108 TPC-H and TPC-DS queries underestimate a join more than a hundredfold.

## Design

The client rewrites the plan while it runs, and cuts off one stage at a time. [The manual](../../docs/internals/distributed-queries.md) has the rules.
Only the chosen option of each row was built.

| Question | Options | Choice |
|---|---|---|
| What a task is | One pipeline with special partial formats; any plan | Any plan. Two-phase aggregation, top N and filters are then rewrites, and one task without a cluster is the tests' oracle |
| Push or pull | Streams; outputs that are kept | Kept, because a size must be known before its consumer is planned. No transfer overlaps its scan |
| Small outputs | Always fetched; returned to the client | Returned. A small stage is one round trip, with no state on servers and no message between them |
| Filters across stages | Bloom filters in the protocol; a semi join with the finished stage | The semi join, from which the executor derives its own filters. It must be small enough to broadcast, so two large inputs do not filter each other |
| Tables hashed alike | Both in one task; a broadcast that skips the outputs with other hashes | The broadcast. It is right for any placement, bucket counts and splits, and moves nothing if the replicas are together. It costs one copy of the smaller input |
| A lost output | Repeat its task; repeat everything | Everything, so that ties and floating-point sums of two attempts never mix. Only a task that lacked memory is repeated by itself |
| Whom a server fetches from | Any address that the client names; known servers | Known servers, or a read-only client could make a server connect anywhere |
| Control flow | Coroutines; a tree that is walked again after each stage | The walk. It has no I/O, and a decision is simply a rewrite that the next walk sees |

The defaults of `QueryThresholds` were reasoned, and not tuned.

## Measurements

TPC-H and TPC-DS at scale 1, on 3 servers with 3 threads each. The machine's load average was about 140 on 32 cores, so the table has the servers' CPU time. The variants
alternated three times per query, and returned the same rows. Each figure is the geometric mean of the queries' least times, in ms. Queries that did not use stages,
and seven TPC-DS queries that took long, were left out. Differences below 3% are noise.

| Change, by itself | 17 TPC-H queries | 80 TPC-DS queries | Largest effect |
|---|---|---|---|
| None | 45.0 | 38.5 | |
| The first input by the geometric mean of its estimate and its largest table's | 43.3 | 36.5 | TPC-DS q50: 162 to 20 |
| The right input of a semi join drops duplicates | 41.1 | 37.9 | TPC-H q04: 189 to 29 |
| Equal scans run once | | 38.0 | Within the noise, but fewer calls |
| The second input does not wait for a filter that is estimated to be useless | 44.1 | 38.3 | None, in elapsed time either. Dropped |
| All four | 41.9 | 35.7 | |

With 384 MiB and 2 threads per server, on TPC-H's tables at scale 1, and a load average above 100. These are single runs, whose rows were DuckDB's. No server's resident size passed 323 MiB.

| Query | Spilled outputs | Tasks of the largest stage | Seconds |
|---|---|---|---|
| `lineitem` joined to `orders` on other columns than their hashed ones | 57 MB | 18 | 0.5 |
| The groups of `l_comment` | 116 MB | 33 | 1.4 |
| The same, with a server stopped after 150 ms | | | 3.4 |
| The same, with a server killed | | | 2.6 |
| `lineitem` joined to itself, with both comments | 338 MB | 256 | 6.7 |

## Wrong guesses

- "The smaller estimate goes first, and an error costs little." In TPC-H q09 a join of 319,000 rows was estimated below the 25 rows of `nation`, so
  it was materialized again at every further join. The choice between a broadcast and an exchange had the same fault in TPC-DS q24, and now uses the same mean. That was not timed.
- The size of a run in memory includes unused capacity: 5 rows counted as 29 KB. A returned output now counts by its encoding.

## Next steps

- TPC-DS q04 groups 5 million joined rows by 190 bytes of customer columns. Its partial aggregations passed 92% of the rows on, which made 987 MB, although
  there are 384,000 groups. That was before partial aggregations predicted whether groups repeat. Grouping by the join key before the join would avoid most of the rest.
- The self-join above started again twice for lack of memory, and then ran one partition per task. A spilled run is read 8 partitions at a time, so each task read 8 times its rows.
  Which limit the first attempts met was not examined.
- A slow server that answers pings is not hedged.
- Where every server has all replicas of a small table, each task could read it directly, which saves a round trip of about 1 ms per level of joins.
- A final sort, and a window without partition columns, run in one task. Partitions are not split for a frequent key.
- Nothing was measured on separate machines, or beside dashboards.
