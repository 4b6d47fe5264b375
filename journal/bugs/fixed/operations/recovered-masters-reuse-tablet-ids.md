# Recovered masters reused the IDs of missed tables

**Found by.** The independent checks of the operator's tools and of the core.

**How it showed.** A table that was created after `--recover-incarnation`, and before the servers of a missed table had returned, showed
that table's rows and lost its own.

**Cause.** IDs were skipped only when a tablet server reported a later catalog version, and new DDL hides that by raising the version.

**Fix.** The entry that records the recovery skips 2^40 to 2^41 IDs. The number is random, because the lost changes may include an
earlier recovery from the same disk. Older entries skip none, and replay as before.

A late server also stopped each master that led without the flag, as if the masters had been restored. The catalog now counts its
recoveries, and tablet servers store that count. A later version from before the last recovery is given up without the flag.

**Cost.** Long IDs after a recovery.

**Test.** `a_new_table_gets_no_id_of_a_missed_one` and `a_server_that_returns_after_the_flag_is_removed_stops_no_master` in
`tests/scenario/master/recovered_catalog_test.cc`.
