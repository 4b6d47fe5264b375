# A table that was restored alone lost its row security

**Symptom:** Members of `pg_read_all_data`, and later grantees, saw the rows that the table's policies had hidden.

**Cause:** Only the DDL log recorded `ENABLE` and `FORCE ROW LEVEL SECURITY`, and such a restore does not replay it.

**Fix:** The masters' definition has both flags, and gateways set them when they define the restored table. Policies stay in the
DDL log: they name roles, functions and tables that can mean something else in another cluster, and without any, no row is visible.

For an older backup, the restore follows the table through the log's renames, and applies the statements that may mean it.
A statement lifts a restriction only if it can mean no other table. Without a log, both flags are set on every table, unless the user
passes `--assume-no-row-security`. An error instead would have stopped every existing restore script, although superusers lose nothing.

After an upgrade, the first gateway that starts records the flags. The first version of this fix lost them in a backup of tables alone
that preceded that gateway. So such a backup now also reads the DDL log, which takes time and memory in proportion to it.

Without admin credentials it cannot. The masters then say whether the log has the keywords of such a statement but no recorded flag, and
if so the backup marks the flags as unknown. That also happens if all row security was disabled again before the upgrade.

**Test:** `tests/compatibility/test_restored_row_security.py`.
