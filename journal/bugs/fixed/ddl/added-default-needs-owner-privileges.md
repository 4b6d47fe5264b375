# ADD COLUMN needed privileges of the table's owner

**Found by.** The independent check of the fixes. [One of them](added-default-exceeds-row-limit.md) caused it.

**How it showed.** A superuser's long default gave 42501 if the owner lacked `USAGE` or `SELECT`.

**Cause.** The scan for oversized rows ran wholly as the owner.

**Fix.** It is still planned and run as the owner, but its names and table privileges are resolved as the superuser.

**Cost.** None.

**Test.** `test_check_of_added_default_needs_no_privilege_of_the_owner` in `tests/sql/ddl/test_added_default_row_limit.py`.
