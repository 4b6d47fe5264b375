# Delayed commands let a truncation skip the drain

**Found by.** The independent check of suspected bugs.

**Symptom.** The masters' commands stalled while a table was created and truncated. The tablet then started, acknowledged a producer's write, and was deleted without its records. The resend applied again.

**Cause.** The masters concluded from heartbeats that the tablet had never started. No number of heartbeats excludes a creation that is in transit.

**Fix.** That conclusion is now only a guess, which each server checks: with `requires_empty_log`, a replica that may have an entry drains first. A server that drops an
empty or absent replica never votes again. The masters keep the condition until the remaining voters are no majority. Servers of 0.5.0 ignore the field, and behave as before.

| Alternative | Why not |
|---|---|
| A server ignores a creation from an older catalog version | Two replicas that exist already can still elect a leader after their reports |
| Only the server decides | It cannot tell this drop from one of a tablet that has lost its majority |

**Cost.** None without that race.

**Test.** `tests/process/cluster/test_delayed_commands.py`, whose proxy releases the creation once it has buffered the drop, and the drop after the write.
Without the server's check it fails in 5 of 5 runs. With fixed delays it failed in 2 of 5. The simulator cannot delay the commands without the responses to heartbeats.
