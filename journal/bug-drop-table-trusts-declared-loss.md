# `DROP TABLE` trusts a declared loss (open)

**Found by:** the work on [truncations that skipped servers](bug-truncate-skips-decommissioning-servers.md).

**Symptom:** The only server of a tablet was paused, the operator decommissioned it, and `DROP TABLE` succeeded. The server
resumed while the master was down, and acknowledged a native client's insert into the dropped table.

**Cause:** Decommissioning a server that the command cannot reach declares it lost, and a drop skips such servers
(`Reconciler::is_lost`).

**Not fixed:** Nothing distinguishes that server from a destroyed one, and tablets must accept writes without the masters.
So either the table of a destroyed server can never be dropped, or some declaration of the operator is trusted. Requiring
`nyala recover --accept-data-loss` would only move that trust to a second command, and break the documented procedure.

**Test:** `tests/known_bugs/test_drop_table_trusts_declared_loss.py`.
