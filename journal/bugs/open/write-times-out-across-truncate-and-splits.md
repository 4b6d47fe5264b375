# A write with a short timeout fails across a truncation and splits (open)

**Found by.** The simulator, in seeds 340410503 and 340412247 at ecfacb85.

**Symptom.** A producer's write times out with "no server responded", 2.1 s after a `TRUNCATE` began. No fault ran, and each message and disk operation took up to 20 ms.

**Cause.** Partly known. Both truncations met splits in progress. In the second seed, the parents and then their successors were deleted, and the new tablets had leaders after 0.7 s.
Three rounds of splits followed within 1.4 s. These delays probably add up, but the write itself was not traced.

**Fix.** None was tried.
