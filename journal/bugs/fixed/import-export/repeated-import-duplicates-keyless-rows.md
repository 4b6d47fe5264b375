# A repeated import duplicated the rows of a table without a key

**Found by.** The independent check of suspected bugs.

**Symptom.** After a kill, repeating the command stored the first run's rows again.

**Cause.** Each run generated new hidden keys, and committed its batches separately.

**Fix.** Such an import is atomic by default, which also covers a repetition on another machine or with a corrected file. That leaves a kill just after the commit,
and input above a transaction's limit. For those, a hidden key derives from the row's position and a random key in a local record, which is removed after success.

Deriving the keys from the file's content needs no record, but cannot tell a repetition from a second, intended import. Testing for the last row does not
either, since SQL may have deleted it.

**Cost.** 20 million rows of 3 columns took 13.7 and 19.4 s instead of 7.0 and 7.2 s, in alternating runs at a load of 80. A non-atomic import that is repeated on another machine [still adds its rows again](import-repeated-elsewhere-duplicates-rows.md).

**Test.** `test_a_killed_import_can_be_repeated`.
