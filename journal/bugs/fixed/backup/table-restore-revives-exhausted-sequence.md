# A restored sequence returned its last value again

**Found by:** the second independent check of operations.

**Symptom:** A sequence had reached its `MAXVALUE`. After its table was restored by name, it returned that value again, instead
of 2200H or, with `CYCLE`, its minimum.

**Cause:** The restore describes a sequence by its next value, which it kept within the bounds. A cyclic sequence that had
wrapped below its start also began at the start again.

**Fix:** The restored rule and the sequence's label say that the first value is used, and a later backup keeps that. A cyclic
sequence continues from its reserved value.

**Cost:** None.

**Test:** `tests/process/interchange/test_restore_exhausted_sequence.py`.
