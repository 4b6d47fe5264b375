# During an upgrade, a drop deleted a write that another schema would have got

**Found by** the author of [the fix for full servers of 0.5.0](drop-in-block-fails-on-full-old-server.md), as its cost.

**Symptom.** At cluster version 5 with a full tablet server, a block dropped a table, and another session then wrote to that name. The commit deleted the row.
PostgreSQL makes the write wait, and then stores it in the table of that name in the next schema of its `search_path`.

**Cause.** Such a commit collects no votes unless a name passes to another relation, and that analysis looked only at the dropped table's schema.

**Fix.** It also collects them if any schema has a permanent table or view with the name of the table, or of a dropped view that wrote to it.

A read that looks for later writes would need no vote. It was rejected without code: the writers that the reservation has made wait resume before the masters drop the tablets.

**Cost.** If the full server really runs 0.5.0 and the tablets cannot log the vote, such a block fails after `nyala.commit_timeout`. `DROP TABLE` outside a block still works.

**Test.** `test_drop_in_block_keeps_a_write_that_another_schema_would_get` in `tests/compatibility/test_drop_before_finalization.py`.
