# Equal seeds had different traces

**Found by.** The independent check of the project's tests.

**Symptom.** Seeds 340411882 and 340411889 of 0.5.0 failed `--check-determinism`, and so did 6 of about 700 other seeds.

**Cause.** A dump of all frames showed two causes, both in Abseil's hash tables, whose seed differs between runs. No frame had uninitialized bytes, and Valgrind reported none in the first seed.

| Difference | Cause |
|---|---|
| The order of cancellations | A destroyed client destroyed its operations in the order of a hash table |
| `pinned_bytes` of a heartbeat | The retry records count their table's capacity, which depended on where erased slots lay |

**Fix.** The operations are in an ordered map, and the retry records are rehashed after each removal.

**Cost.** One rehash in a pass that already visits every record.

**Test.** `SimulatorDeterminismTest`. The seeds above pass 4 to 8 repetitions with only these changes.
