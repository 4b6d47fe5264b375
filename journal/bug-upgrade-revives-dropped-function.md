# The upgrade brought back a function and lost its successor

**Found by:** the second independent check of operations.

**Symptom:** Version 0.3.0 had [lost a function](bug-replay-skips-set-role.md), and a migration created it again with another result
type. After the upgrade, the first function was back, and the second and its view were gone.

**Cause:** The replay now creates the first function. It added `OR REPLACE` to the later statement, which cannot change a result
type or a parameter's name. A view that returns with such a function likewise hid a later view, table or sequence, and a rename failed on both.

**Fix:** A logged statement succeeded at its origin, so the object that has its name was absent there. Unless the statement's own `OR REPLACE` succeeds, the replay drops
it. One with dependents is renamed to `replaced_...` instead, because `CASCADE` would remove policies and constraints.

The first fix still added `OR REPLACE` where it worked. A review showed that the later view then kept the first one's grants, and that another
role's function was skipped. A statement that itself has `OR REPLACE` still keeps the grants: the log does not show whether its gateway had the first object.

`SET SCHEMA` onto such a name, and a returned overload that makes a later call ambiguous, are not handled: that statement is skipped and logged.

**Cost:** One catalog lookup per replayed creation or rename.

**Test:** `test_formerly_skipped_objects_do_not_hide_their_successors` in `tests/compatibility/test_stored_backups.py`.
