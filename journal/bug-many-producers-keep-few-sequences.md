# With many producers, a tablet remembers few sequences of each (open)

**Found by.** A review of the manual.

**Symptom.** A resend after as few as 16 later sequences gives `OUTCOME_UNKNOWN`, although 7 days have not passed. Nothing applies twice,
and no outcome is wrong.

**Cause.** A tablet's producers share 32,768 fingerprints.

**Partial fix.** The bindings, which have every sequence of a producer, shared that number with all producers that had ever written a row to
the tablet. They now have 16,384 of their own. With 90,000 producers on 3,000 tablets, each keeps about 500 instead of 16. With 1,000 or
more per tablet it is still 16.

**Why it is open.** To tell the same rows from others, a tablet needs each sequence's fingerprint. Seven days at 250,000 sequences a second
are 2.4 TB per replica set, which would have to be on disk.

**Test.** `the_rows_of_other_producers_displace_no_bindings` in `src/tablet/retry_records_test.cc`, and the expected failure
`tests/known_bugs/test_many_producers_keep_few_sequences.py`.
