# A partition whose owner has no privileges on its table

After `ALTER TABLE part OWNER TO tenant`, every query of `part` gives 42501, even a superuser's. A [partition](../../design/partition-of.md) is a view,
and PostgreSQL checks a view's table for the view's owner. A fix would remove that requirement from the planned range table, which does not say
through which view an entry was reached. It was not attempted.
