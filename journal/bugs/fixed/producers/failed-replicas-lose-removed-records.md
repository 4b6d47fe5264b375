# A resend applied again after a truncation with failed replicas

**Found by.** The simulator, in seed 340000085 of a development version.

**Symptom.** Two disks of a truncated tablet failed for a few seconds each. A producer's resend then applied to the new tablet.

**Cause.** The masters waited 10 s for failed replicas, and then deleted the tablet without its records. A replica on a failed disk waits longer than that
for a copy before it opens its files again. A full disk led there too, since 0.4.0: a dropped tablet that discarded writes failed its replica at each write of a producer.

**Fix.** While the table exists, only `nyala recover --accept-data-loss` ends the wait. A tablet that discards a producer's write records an unknown outcome
for it, so it still drains and frees its space.

| Alternative | Why not |
|---|---|
| A longer timeout | Every timeout has the same failure |
| Make resends unknown after such a deletion | The masters know neither the tablet's producers nor their sequences, so they could not tell a resend from a first write |

**Test.** `FailedReplicaRecordsTest` in `tests/scenario/client/removed_records_test.cc`, and `tests/process/python/test_drop_on_full_disk.py`.
