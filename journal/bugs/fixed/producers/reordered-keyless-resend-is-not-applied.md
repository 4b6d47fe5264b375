# A reordered resend to a table without a key was reported as not applied

[The same bug](applied-resend-is-not-applied-after-type-change.md) has the cause, the fix and the test.
