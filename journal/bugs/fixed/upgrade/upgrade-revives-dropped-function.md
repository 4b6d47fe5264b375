# The upgrade brought back a function and lost its successor

**Found by:** the second independent check of operations.

**Symptom:** Version 0.3.0 had [lost a function](../ddl/replay-skips-set-role.md), and a migration created it again with another result
type. After the upgrade, the first function was back, and the second and its view were gone.

**Cause:** The replay now creates the first function. It added `OR REPLACE` to the later statement, which cannot change a result
type or a parameter's name. A view that returns with such a function likewise hid a later view, table or sequence, and a rename failed on both.

**Fix:** A logged statement succeeded at its origin, so the object that has its name was absent there. Unless the statement's own `OR REPLACE` succeeds, the replay drops
it. One with dependents is renamed to `replaced_...` instead, because `CASCADE` would remove policies and constraints.

The first fix still added `OR REPLACE` where it worked. A review showed that the later view then kept the first one's grants, and that another
role's function was skipped.

A statement that itself has `OR REPLACE` kept the grants even then, so that a role could read a new view that was never granted to it. The log
does not show whether that statement's gateway had the first object. The replay now marks what the old one lost: a function that stores
`role`, a statement that needs other lexer settings, and the functions, views and tables that are created with a dependency on a marked object. When a later transaction
of an old version replaces a marked object, only those privileges remain that a new object would also have. The gateway logs both ACLs.

| Option | Result |
|---|---|
| Drop and create the object | If it was not lost, a `REVOKE ... FROM PUBLIC` is undone, and dependents keep the old definition |
| Infer a restart from the entry with which a starting gateway corrects the list of objects | Version 0.2.0 and backups have no such entry, and a second gateway lacked the object without a restart |
| Intersect the two ACLs item by item | A role loses a function that it can call in both cases: by its grant, or through `PUBLIC`. Such a grant now lasts until an old statement revokes from `PUBLIC` |
| Always make the statement's role the owner | A view could bypass row security as it never did. The owner changes only where the old replay changed it |

A returned overload that makes a later call ambiguous is not handled: that statement is [skipped and reported](../ddl/skipped-replay-is-silent.md).

**Cost:** One catalog lookup per replayed creation or rename. If an old gateway still had such an object at its `OR REPLACE`, the
earlier grants must be repeated after the upgrade, as after any restart of the old version.

**Test:** `test_formerly_skipped_objects_do_not_hide_their_successors` and `test_or_replace_inherits_no_grant_of_a_lost_object` in `tests/compatibility/test_stored_backups.py`.
