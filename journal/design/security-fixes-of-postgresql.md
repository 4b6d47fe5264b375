# The security fixes of PostgreSQL 18.7 on a gateway with 18.6

**Problem.** 18.7 fixes 53 vulnerabilities, and conda-forge had only 18.6 on 2027-01-10. This page compares its release notes with what a gateway accepts. The numbers are those of CVE-2026.

| Option | Result |
|---|---|
| Build PostgreSQL from source | Not tried. It closes everything, but adds a build and a supply chain to maintain until the package appears |
| Prevent each in the hooks (chosen) | Closes the ways around privileges and policies, but only some memory errors |
| Forbid temporary tables and PL/pgSQL | Closes most memory errors, and breaks documented uses. The guide offers it as two `REVOKE` statements |

## Prevented

| CVE | Problem | Prevention |
|---|---|---|
| 16237 | An upsert reaches a row that a view hides | [The write path checks it](../bugs/fixed/privileges/upsert-through-view-takes-hidden-row.md) |
| 116327 | `texts::int[] IS NOT NULL` counts as leakproof, and its error shows a hidden value | The argument is wrapped in `COALESCE`, which the planner takes for leaky. No hook lies between inlining and the pushdown into a barrier, so a condition that inlining produces gives 0A000, also if [the planner derives it](../bugs/fixed/privileges/derived-condition-leaks-hidden-row.md). Marking the `RestrictInfo` would cover only policies. 18.7 also distrusts internal parameters, for which no leak was found |
| 116311 | `DROP OWNED BY CURRENT_USER` removes a restrictive policy | 42501. 18.7 warns and keeps the policy |
| 120146 | `REASSIGN OWNED` ignores `SET FALSE` and `CREATEDB` | 42501 |
| 18447 | A SQL function has an output of type `"any"` | 42P13 for new functions |
| 116321, 120141, 116315 | Elements of a `name`; varying row types in a select list; `ts_delete` | 0A000 |
| 120152 | Loading a library frees the rows of `pg_settings` | The postmaster loads PL/pgSQL, the only such library that a role can load |
| 116310 | `COPY ... ON_ERROR` reports freed memory | Fixed for Nyala tables |

Replay skips the checks of DDL, because a log can have older statements. **A move to 18.7 must keep such logs replaying:** 18.7 itself rejects or changes the statements of 116311, 120146 and 18447,
and forbids more changes of column types (6460).

## Still reachable

| CVE | Needs | Why no hook prevents it |
|---|---|---|
| 6460, 116306, 120142, 120150, 120151, 116304, 120144 | A row type or domain that changes while a value of it exists: a temporary table, or `CREATE` on a schema | The fixes are in the executor and the type cache |
| 120143, 116312, 116329, 116310, 120154, and 16237 | Transition tables, imported statistics, `COPY`, policies or views of a temporary table. Statistics also with any table of the role | Rejecting them gains nothing while the row above is open to the same roles |
| 116332 | A function that closes a portal during its creation | No hook sees that portal, or PL/pgSQL's `CLOSE` |
| 116328, 120139 | Values of about 1 GB | They are in the allocator and in tuple formation |
| 116317 | `ts_rank_cd` of a corrupt value in binary format | Its author is unsure that it is reachable, and the function is common |
| 116333 | A parallel scan of a catalog's index | It is in the access method |
| 116322 | A cancel packet at the right moment, without authentication | It precedes every hook |

## Not reachable

The gateway rejects aggregates, operators, casts, extensions, foreign tables, enforced foreign keys, extended statistics, subscriptions, `REINDEX`, temporary types and other languages.
The remaining fixes concern contributed modules, and client programs such as `pg_dump`, which users should upgrade themselves.
