# A distributed query that repeats a long string exceeded the memory limit

**Symptom:** a join of 100,000 rows to one text of 500 kB took servers with a limit of 256 MiB to 6.6 GB. `max(text) OVER ()` on 3,000 rows took one to 2 GB.

**Cause:** operators checked their memory after they had copied a batch of 4,096 rows, or all results of a window. A join, a window or a constant can
repeat one string in every row, so no input's size bounded that copy. Runs also shared the copies of a dictionary's strings, which a sort or an exchange then expanded.

**Fix:** the copies are charged before they are made: by the writer of runs, by a join for each block that may repeat a long string, and by a window every 64 KiB.
`min` and `max` stop copying at the limit. Runs share only strings of up to 64 bytes. A task beyond its limit fails, and the gateway's fallback streams the rows.

Smaller blocks would keep such queries on the servers, but every operator assumes that a round of a join's candidates fits in one.

**Test:** `test_distributed_queries_that_repeat_a_long_value`. Its peak fell from 1.33 of the limit, at the first query, to 0.19.
