# A large transaction holds the log memory of other tables

**Found by.** The work on the fix for a server that catches up, by reading it.

**How it showed.** By reading: after a restart, five tablets that execute a large transaction hold all replay tickets of a server with 256 MiB,
so no other tablet replays until they finish. Without a restart, the entries that queue behind the work use up `max_unapplied_bytes` in the same way.

**Cause.** Both limits assume that a delivered entry is applied soon.

**Fix.** A tablet with *long work*, which is staged chunks or anything that outlasts a whole slice, drops its queued entries.
`LogApplier::suspend_delivery` releases their bytes and the ticket, and delivers them again afterwards. Its leader refuses writes meanwhile.
Merely exempting such tablets from the limits would have let each of them keep megabytes.

**Cost.** Those entries may be read from the WAL twice. Writers of the busy tablet retry every 50 ms.

**Ordered prepares**, from the same reading. After a refusal for memory, a coordinator prepared one tablet per round trip, and copied the list
of the remaining ones each time. Thousands of tablets would have held the first ones for many seconds. It now takes 64 rounds, and 8 times as many
after each further failure. Staged transactions, whose prepares take no memory, are never ordered. The vote timer was not at fault: each round restarts it.

**Test.** `leaves_the_log_memory_to_other_tables_also_after_a_restart` in `tests/scenario/client/long_transaction_test.cc`. No test has more than 64 ordered tablets.
