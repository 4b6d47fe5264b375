# A change scan missed the rows that the clock had hidden or shown

**Found by:** the review of the promises.

**Symptom:** Under a policy such as `published_at <= now()`, a consumer never got a row that became visible after its write, and kept an expired one.

**Cause:** Both snapshots were tested with the time of the scan's transaction, and unchanged rows not at all.

**Fix:** While a policy runs for a snapshot, the transaction's time is the physical part of its timestamp, but at most the current time. A policy that uses the clock gets
[the second pass](removed-member-reads-new-rows.md). PostgreSQL cannot set `clock_timestamp()`, and the catalog check identifies a statement by `statement_timestamp()`. So the planner replaces both by `now()`, and inlines no function that has one.
A call that it misses, as in a parameter's default, and `timeofday()` give 0A000.

[No fix exists for a setting](../../open/change-scan-ignores-reader-settings.md). Its value belongs to the session that calls the scan, like an argument, and the earlier reader's value is not stored. The scan returns the exact difference under the given value.

**Cost:** Every scan under such a policy reads the whole table.

**Test:** `test_the_clock_hides_and_shows_rows` and `test_a_policy_changes_no_clock_outside_the_scan`.
