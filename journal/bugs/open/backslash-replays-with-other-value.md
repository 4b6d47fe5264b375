# A statement of 0.3.0's DDL log with a backslash replays with another value

**Found by** the author of [the fix for later releases](../fixed/ddl/replay-parses-with-later-setting.md).

**Symptom.** Under 0.3.0, one query string turned `standard_conforming_strings` off and created a view of `'C:\new'`. That gateway had a backslash in the value, and every replay has a line feed.

**Cause.** PostgreSQL had parsed the string before the `SET`, and 0.3.0 logged the setting from the execution.

**No fix is possible.** `tests/compatibility/stored_backslash.py` runs that string twice on 0.3.0, so that the first view has the backslash and the second the line feed.
Apart from the views' names, both entries have the same payload: the text, the roles and ten settings. So any replay gives both views one value, and one of them is wrong.

**Workaround.** Define the object again.

**Test.** `tests/known_bugs/test_backslash_replays_with_other_value.py`.
