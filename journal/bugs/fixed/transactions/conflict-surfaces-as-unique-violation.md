# A conflict showed as a duplicate key

**Found by.** The independent check of clients and connectors.

**How it showed.** Sessions took numbers with `UPDATE ... RETURNING` and inserted them as keys. A third got 23505, and
with a handler the call succeeded and stored nothing.

**Cause.** Only the commit verified a transaction's checks, so an error that an outdated row had caused came first. A
commit also reports only the refusal that arrives first.

**Fix.** Before it reports a duplicate that is newer than the transaction's first read, the gateway asks the tablets
whether others have written the transaction's rows since. If so, a block gets 40001. An autocommit statement continues
as if the row were inserted, so that no handler runs, and is retried. Any other error that escapes from such a statement
causes the same question. Sending the whole commit with a check that always fails was rejected, because only one refusal
is reported.

**Cost.** A failing autocommit statement takes a further request, and runs up to four times if others keep writing its
rows. Transaction blocks [followed later](conflict-shows-as-error-in-block.md).

**Test.** The first, second and fourth of `tests/sql/transaction/test_repeated_statements.py`.
