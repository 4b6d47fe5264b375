# Duplicate keys in an import

`import --create --key order_id` of four order lines reported 4 rows and stored 2.

## When it is an error

| Option | Verdict |
|---|---|
| Always | Breaks the documented use of loading several change files into a table in order |
| If the table is empty | The same command would fail or succeed depending on the table's state |
| With `--create`, even if the table exists | Chosen. Only there does the command choose the key, and a repetition has the same result |

Without `--create`, a note and the summary report the duplicates. `--duplicate-keys` selects either behavior.

## How to find them

| Option | Verdict |
|---|---|
| Insert instead of upserting | Finds them after half the rows are stored, and a repetition would fail |
| A hash set in memory | Over 48 GB for 3 billion rows |
| One pass over the input per range of hashes | Needs no disk, but hundreds of passes at that size |
| 64-bit hashes | 3 billion keys collide with a probability of 20%, so the count would need verification |
| 128-bit hashes in 256 partitions that spill to one file | Chosen, and the only one that was built |

The validation pass computes the hashes. A partition drops its duplicates before it spills, so a frequent key does not skew it.
No positions are stored. If there are duplicates, another pass over the keys finds the first repetition, and stops there.

## Cost

Parquet with two `bigint` columns, one tablet server, three alternating runs on 32 cores at a load of about 110:

| Rows | Client CPU seconds with the comparison | With `keep-last` |
|---|---|---|
| 1,000 | 0.10 to 0.13 | 0.10 to 0.13 |
| 3 million | 0.88 to 1.01 | 0.77 to 0.95 |

Rejecting 50 million rows whose last one repeats a key took 9.6 CPU seconds and 251 MiB in one run.

The first unit test forced spills with two hashes per partition, and its system calls took 76 s. With four partitions it takes 0.06 s.
