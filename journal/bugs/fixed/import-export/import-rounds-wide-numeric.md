# Import rounded a numeric that is stored as text

**Found by.** The independent check of the native clients.

**Symptom.** 1.005 became 1.01 in `numeric(40,2)` and `numeric(8,2)[]`.

**Cause.** These types were normalized as by SQL, which rounds.

**Fix.** `reject_rounding` checks each number against the scale first.

**Cost.** A second parse of these values.

**Test.** `test_no_numeric_is_rounded`.
