# `EXECUTE` reported a provisional row count

**Found by:** the independent check of drivers.

**Symptom:** `PREPARE ...; EXECUTE ...` in one Query message reported `UPDATE 1` without changing a row, if a Parse or Bind had already arrived.

**Cause:** Its portal had a copy of the message's text, and so was taken for that of an Execute message, whose replies can be held.

**Fix:** Only a visible portal counts.

**Cost:** None.

**Test:** `test_a_simple_query_before_a_pipeline_has_its_final_count`.
