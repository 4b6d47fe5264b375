# A read could wait for the memory of its own workers

**Found by** a reading of the permits' code, before their release. `nyala check` also hung in
`test_catch_up_stays_within_memory_limit`, and no longer does.

**Cause.** Scans, checksums and view builds add workers in `prepare_job`, which precedes the job's
reservation. Their spare memory made the permit a running holder. A heavy reservation above a
quarter of the limit may overcommit only without such holders, so it could wait until its deadline,
with all later heavy reservations behind it. The grant also replaced the spare bytes, which then
counted as growth and could move a light scan to the heavy account.

**Fix.** `ReadJob` starts those workers after the reservation.

**Test.** `MemoryPool::reserve_bytes` checks that the holder has no grant.
`ReadTest.computes_checksums_with_several_workers` fails that check without the fix.
