# Review of the promises of 0.3.0

An independent reading of the manual listed twelve contradictions, and ten limits that weaken a promise.

## Contradictions

| Subject | Outcome |
|---|---|
| The memory limit holds, or one entry can exceed it | The product: [entries apply in slices](../bugs/fixed/memory/grown-blocks-exceed-memory-limit.md) |
| Leaders or majorities choose a snapshot | Majorities. One page was outdated |
| A server starts on a full disk, or exits | It [starts](../bugs/fixed/disk-space/restarts-on-full-disk-exhaust-wal.md). One sentence was outdated |
| A resource error discards no data, but lasting I/O errors replace a replica | Both hold: the rows remain on the other replicas. The pages now say so |
| An oversized row is refused before any write, or by itself | An oversized operation is refused first. Growth fails a transaction, and one row of a batch that is atomic per row |
| Any `SELECT` works, but three forms give 0A000 | The page names them |
| Clients work without masters, or not on changed tables | Only the masters know a changed table's tablets and rules. One page lacked the exception |
| Which autocommit statements get 40001 | The list includes races with DDL |
| Import stores as PostgreSQL does, but reads other notations | The product: [escapes in `bytea`](../bugs/fixed/import-export/import-stores-bytea-escapes.md) had another meaning. PostgreSQL refuses `(12)` and `1.234,5`, so they remain |
| A group of zeros keeps its sign, or shows 0 | SQL shows -0, as a query confirmed. The other page describes the servers' key |
| One broken link stops nothing, but 17 seeds failed | [The product](../bugs/fixed/replication/broken-link-fails-requests.md) |
| Default tablets, and a commit's round trips | The pages agree now |

## Limits

| Limit | Outcome |
|---|---|
| Exactly once for few sequences, and not across `TRUNCATE` | See [the sequences](../bugs/fixed/producers/many-producers-keep-few-sequences.md) and [the truncation](../bugs/fixed/producers/resend-after-truncate-applies-again.md). A SQL client has no sequence ID, as with PostgreSQL |
| A rebooted replica waits while a voter is down | [Open](../bugs/open/limits-of-disk-checks.md) |
| A write to a minority's leader is unknown, not refused | A leader cannot know of a partition before it appends. The write is never acknowledged there |
| Snapshots and resumed scans end | The promise allows an error. None returns a partial result |
| Atomicity ends with a lost majority | See [the dropped home tablet](../bugs/fixed/transactions/forgotten-commit-splits-transaction.md). `nyala.atomic_commit = off` is the user's choice |
| PostgreSQL's result | Errors of skipped rows and floating-point sums differ between PostgreSQL's own plans, and sequence order with its `CACHE`. [Five differences are open](../bugs/open/differences-from-postgresql.md) |
| A full `pg_dump` does not restore | Its tables have no key at first, which gives 0A000 as promised |
| Figures at scale, and the design | They concern speed, and were not measured again |
