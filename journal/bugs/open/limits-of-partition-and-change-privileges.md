# Limits of the privileges of partitions and change scans

## A partition whose owner has no privileges on its table

After `ALTER TABLE part OWNER TO tenant`, every query of `part` gives 42501, even a superuser's. A [partition](../../design/partition-of.md) is a view,
and PostgreSQL checks a view's table for the view's owner. A fix would remove that requirement from the planned range table, which does not say
through which view an entry was reached. It was not attempted.

## A replaced function that a policy calls indirectly

A [change scan](../../design/change-scans.md) gives 72000 when a policy uses a function that is newer than the scan's start. It sees a call in a
PL/pgSQL body only when that runs. If no changed row reaches the call, the scan succeeds, and the role's copy keeps the rows that the new function
hides and lacks those that it reveals. No hidden row is returned.

The catalog has no dependencies of such a body. Failing after any DDL on functions would close the gap, but would make those readers reload
after unrelated migrations.
