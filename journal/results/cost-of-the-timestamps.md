# What the timestamp tablet costs

09d3b3f (0.4.0, with write leases) and f227ff4 (with the [timestamp tablet](../design/timestamp-tablet.md)) alternated three times on an
idle 32-core AMD EPYC machine. f227ff4 also has other changes, which were not measured separately. Later fixes are not measured.
The CPUs waited for their host for 48, 37 and 49 s in the runs of 09d3b3f, and for 62, 20 and 69 s in those of f227ff4.

## Under load

    nyala bench --duration 20 --quiet-duration 3 --checked-answers 2 --profile dense --via client|sql --memory-limit 8GiB
    nyala bench --duration 20 --quiet-duration 3 --checked-answers 2 --profile wide

No run had a wrong answer, a wrong row among 30 million, a stale snapshot or a failed query. The third `wide` run of f227ff4 wrote
248,300 rows/s, and all others 250,000 within 0.4%. Times are in ms, in the order of the runs.

| Profile and writers | | 09d3b3f, p50 | f227ff4, p50 | 09d3b3f, p99 | f227ff4, p99 |
|---|---|---|---|---|---|
| `dense`, native | Write batch | 4.1, 3.4, 3.5 | 4.1, 3.8, 4.0 | 12, 211, 10 | 14, 10, 9.8 |
| | `status_board` | 6.6, 5.5, 5.8 | 6.1, 5.7, 5.9 | 13, 293, 12 | 18, 12, 11 |
| | `track` | 1.8, 1.4, 1.6 | 1.7, 1.7, 1.8 | 6.2, 5.7, 3.4 | 4.5, 4.0, 4.3 |
| | `status_board` without writes | 2.9, 2.5, 3.2 | 3.9, 2.7, 3.1 | | |
| | `track` without writes | 1.0, 1.1, 1.4 | 1.7, 1.4, 1.4 | | |
| `dense`, SQL | Write batch | 31, 30, 42 | 32, 29, 34 | 59, 54, 136 | 91, 47, 60 |
| | `status_board` | 10.9, 10.7, 14.9 | 10.0, 9.0, 10.7 | 21, 24, 32 | 25, 16, 21 |
| | `track` | 4.8, 4.3, 6.3 | 4.3, 3.4, 4.5 | 12, 10, 18 | 11, 8.3, 13 |
| | `status_board` without writes | 2.6, 2.6, 3.1 | 3.2, 3.0, 3.4 | | |
| | `track` without writes | 1.0, 1.0, 1.3 | 1.4, 1.2, 1.5 | | |
| `wide`, native | Write batch | 35, 24, 27 | 35, 25, 29 | 111, 180, 67 | 95, 58, 410 |
| | `status_board` | 36, 25, 29 | 30, 22, 26 | 84, 175, 57 | 73, 48, 446 |
| | `track` | 5.3, 3.0, 3.9 | 5.4, 3.8, 4.0 | 28, 16, 21 | 27, 15, 63 |
| | `status_board` without writes | 8.2, 5.7, 7.0 | 4.4, 4.9, 4.4 | | |
| | `track` without writes | 1.6, 1.2, 1.5 | 1.6, 1.8, 1.4 | | |

On `dense`, the median run's native write takes 0.4 ms longer. Without writes, `track` takes 0.4 ms longer and `status_board` 0.4 ms,
over the six runs of each commit. That fits one more round trip, but the ranges overlap. The one stall of each commit was not traced.

On `wide` without writes, `status_board` is 37% faster, and the ranges do not overlap. Its snapshot now asks the timestamp voters
instead of all 60 servers.

## CPU

Cores used by all tablet servers together. An idle cluster had no table, and was measured for 6 s.

| | 09d3b3f | f227ff4 |
|---|---|---|
| `dense`, native | 4.7, 3.5, 3.9 | 4.2, 3.8, 3.9 |
| `dense`, SQL | 5.8, 5.6, 6.7 | 6.3, 5.8, 6.6 |
| `wide` | 20.5, 19.7, 20.5 | 19.7, 19.3, 19.3 |
| `wide` without writes | 7.7, 6.1, 7.3 | 4.9, 5.0, 4.7 |
| 10 idle servers | 0.04, 0.04, 0.04 | 0.03, 0.04, 0.04 |
| 40 idle servers | 0.43, 0.38, 0.39 | 0.08, 0.08, 0.10 |
| 120 idle servers | 3.64, 4.31, 4.13 | 0.24, 0.26, 0.23 |

The idle cost grew with the square of the number of servers, and is now linear.
