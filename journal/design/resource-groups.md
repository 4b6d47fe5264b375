# Resource groups

## Problem

An analyst could `SET statement_timeout = 0` and `work_mem = '100GB'`, and open any number of heavy queries. No limit existed per team, and none for native clients.

## Design

```
ALTER ROLE --> DDL log --> each gateway's catalog --> sessions: timeout, work_mem, slot
                                |  report, every second          |  RequestOrigin::group_id
                                v                                v
                        leading master: catalog, quotas --> tablet servers: weight, memory  <-- certificate
```

| Question | Options | Choice |
|---|---|---|
| Definition | New functions and a table of their own | They would need their own entry in the DDL log, checkpoints, backups, dumps, privileges, renames and drops |
| | **Settings of a role that only superusers may set** | All of that exists. Nyala reads `pg_db_role_setting`, since PostgreSQL applies a role's settings only to its own logins |
| Limits on servers | In each request | A native client could send any |
| | **An ID in the request or certificate; the limits from the masters** | The catalog has a copy, so they hold without a gateway |
| Concurrency | Per gateway | Six gateways would give six times the limit |
| | A slot from the leading master per transaction | It puts the masters on the data path |
| | **Quotas in the responses to the gateways' reports** | No message per transaction. Moving a slot takes two reports |
| Unit of a slot | A statement | A `COMMIT` would wait for the slot of a statement that waits for its locks |
| | **A transaction** | An idle one holds its slot, which delays only its own group |
| Memory | One account per group | Which query fails would depend on the others, and waiting for it could deadlock with the servers' accounts |
| | **Per scan or task** | The existing reactions to a server's limit apply: spill, distribute or fall back. With the concurrency it bounds the total |
| Native concurrency | A queue per group | Tasks would wait while they hold memory |
| | **A rejection that the client retries** | |

A session reads its group only after DDL. It cannot do so at the start of `ExecutorStart`, where a catalog access would process invalidations before `record_catalog_use` has run.

## Found by the review

- A FunctionCall message has no text, so it began no statement and ran without any limit.
- `work_mem` was lowered only in each hook, so `set_config` within a query raised it for that query's sort. The settings now have check hooks.

## What remains

- Bulk writes have no group, and neither have the builds of a gateway's views.
- A lowered `work_mem` stays so until the session sets it again, also after the limit is removed.
- PL/pgSQL can catch `query_canceled`. The timeout then fires again only at its next SQL statement.
- A native client's timeout and concurrency count requests, not scans: a row stream of any length passes.
