# The size limit of a stored row

## Problem

Only an operation's own values were limited to 32 MiB. Three updates of 11 MiB each, to three columns,
stored a row that no insert accepts. A backup of it succeeded, and the restore then failed.

## Options

| Option | Result |
|---|---|
| Sum all strings of the row on every update of a string | Each such update loads the other text pages. Even `SET status = 'x'` can then fail, so every upsert of a text column needs a vote |
| Keep the row's size in a hidden column | No page loads, but the same votes, one more cell per write, and old files lack the column |
| Limit a value to 32 MiB divided by the number of text columns | No check at all, but `ADD COLUMN` would make stored values illegal |
| Check only large values, and let small ones exceed the limit | No votes, but a stored row could again be larger than an insert accepts |
| Do not count values of up to 16 KiB, for inserts too | Chosen |

Every stored row is then a valid insert, of at most 32 MiB + 1,000 × 16 KiB. An operation with only
small values cannot increase the counted size, so it needs no read and no vote. Its cost is one
comparison of the encoded row's size.

An operation with a large value also skips the check if the columns that it does not set could not
fill the rest. That covers every table with at most two unbounded columns, and every upsert of whole
rows.

## Old data

A flag in the run enables the check, and version 0.2.0 never set it, so its logs replay to the same
rows. A row that is already too large accepts any update that does not make it larger. A restore
clears the flag to rebuild such a row. The same two rules apply to a row that
[an added default](../bugs/fixed/ddl/added-default-exceeds-row-limit.md) has taken past the limit.
