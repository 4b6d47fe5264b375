# The gateway's cost per read

Measured with pgbench on 6 million benchmark rows, as the CPU time of the gateway's processes. The
32-core machine had a load average of 30 to 100, so only large differences and profile shares count.
Each comparison is three alternating runs.

## Page faults were most of a top-N

The top 20 of 100,000 groups spent 4.4 to 4.7 ms of system time in the gateway, and 2.7 to 2.9 ms of
user time. glibc returned the merge buffers to the kernel after each query.

| Allocator | Query latency | Gateway system time |
|---|---|---|
| glibc's defaults | 11.8 to 12.0 ms | 4.4 to 4.7 ms |
| Trim and mmap thresholds of 32 MB (chosen) | 7.0 to 8.1 ms | 0.6 to 0.7 ms |
| The same with a larger thread cache | 6.8 to 10.1 ms | 0.7 to 0.8 ms |
| mimalloc, preloaded | 10.7 to 16.4 ms | 3.9 to 5.2 ms |

A backend can now keep 32 MB of free memory.

## Rows that are not pushed

Converting each cell when its row was fetched took about half of the gateway's time. Converting 120
rows of one column at a time, with one allocation for their text, gave these user times per row:

| Columns | Per cell | Per window |
|---|---|---|
| 1 integer | 36 to 51 ns | 25 to 33 ns |
| 5, with text and numeric | 91 to 135 ns | 68 to 98 ns |

## Point reads

A prepared read of 40 columns costs the gateway 170 to 350 µs on the loaded machine. The profile is
flat: kernel 38%, PostgreSQL 26%, the extension with the client library 20%, libc 13%. PostgreSQL's
share alone is over twice the user time of a catalog lookup that never sleeps (21 µs), which
suggests that cold caches after each wake-up are most of the cost.

`malloc_consolidate` and its callee were 3% of the profile, so disabling fast bins seemed promising.
libc's share did not change (12.9 to 13.3% before, 13.4% after, two runs each), and it was reverted.

A new connection's first query adds about 8 ms of CPU, mostly TLS set-up and page faults.
