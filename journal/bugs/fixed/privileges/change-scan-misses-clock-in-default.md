# A change scan missed the clock in a parameter's default

**Found by:** the review of [the fix for the clock](change-scan-misses-clock-in-policy.md).

**Symptom:** No deletion followed a row's expiry if the policy got its time from a default, from `timeofday()` or from `'now'::text::timestamptz`.

**Cause and fix:** The search for clocks lacked those forms. It has them now, and `timeofday()` gives 0A000.

**Cost and test:** Those of that fix.
