# A caught error kept a backward `setval`

**Found by:** a reading of [the fix for rollbacks](rollback-undoes-setval.md).

**Symptom:** A PL/pgSQL block ran `DELETE`, `setval(1, false)` and an unsupported statement, and its handler caught the 0A000. The rows came back and
`nextval` repeated their values. PostgreSQL would have raised no error and deleted them. Conversely, an uncaught `RAISE serialization_failure` undid a
`setval` that PostgreSQL keeps.

**Cause:** A rollback undoes `setval` after an error that PostgreSQL might not have raised. Errors were classified when they left C++ code or were
sent to the client, and a caught `ereport` does neither. The classification used only the SQLSTATE. By reading, it also missed an error that the gateway replaces
with 40001 while sending it.

**Fix:** Each subtransaction puts an error context callback at the bottom of PostgreSQL's stack, which classifies every error as it is raised. Errors of
`RAISE` are excluded by their source function, and a replaced error is classified too.

| Option | Obstacle |
|---|---|
| Read the error in the abort callback | PL/pgSQL has flushed it by then |
| Record it beside each `ereport` | Misses PostgreSQL's own, such as a full temporary directory, and any new one |
| `emit_log_hook` | Does not run for a caught error |

**Cost:** One walk of the callback stack per subtransaction, and one copy of each error of those classes.

**Test:** `test_a_caught_unsupported_statement_does_not_move_the_sequence_backward` and the `RAISE` scripts of `test_rollback_has_the_effect_of_postgres`, in
`tests/sql/ddl/test_rolled_back_setval.py`. The replaced error has no test.
