# The cost of a short request through the gateway

**Problem.** The targets are 100,000 point reads and 50,000 one-row statements per second. On a quiet
32-core virtual machine, with 256 connections and pgbench, the gateway and 3 tablet servers all on it,
`bench/interface_rates.py` gave 29,000 to 39,000 and 35,000 to 37,000.

## The limit

| Per request | pgbench | Gateway | Tablet servers | Requests/s |
|---|---|---|---|---|
| `SELECT 1`, which uses no Nyala code | 32 µs | 60 µs | | 194,000 to 210,000 |
| Point read | 93 µs | 311 µs | 129 µs | 29,000 to 39,000 |
| Upsert | 85 µs | 320 µs | 86 µs | 35,000 to 37,000 |

The kernel kept only about 20 cores busy in all three, so 100,000 reads/s allow 200 µs for all
processes together. A backend that sleeps once costs 60 µs, and a read sleeps twice. The profile is
flat: 40% kernel (most of it wake-ups and loopback TCP), 27% PostgreSQL, 20% the extension, 10% libc.
The functions at its top, such as `malloc` and a catalog cache lookup, are those that touch a backend's
private memory first after a switch. The same binary also ran at 12,000 and at 43,000 reads/s on the same 8
cores within half an hour, so the host decides much of this.

## Changes

Alternating runs could not resolve 10% under that noise. So the variants ran at the same time on the
same 8 cores, each with its own cluster and 64 connections, three times.

| Change | Result, per run | Kept |
|---|---|---|
| Wait with `epoll_wait`'s timeout. The 10 ms poll for cancellation had reprogrammed a timer for most requests, and woke the backend needlessly | Gateway CPU per read -4%, -2%, 0%; per upsert +6%, 0%, -4% | Yes, for the system calls |
| Turn a filter on the key into a key list in the client, which avoids a row stream; do not poll after the only submission | Per read 0%, -4%, -1%; per upsert -10%, -1%, +6% | Yes: the next change needs it |
| Run cached lookups on the server's event loop | Server CPU per read -27%, -26%, -21%. One connection's latency -30%, -20%, -35% | Yes |
| Initialize OpenSSL in the postmaster | Gateway CPU per new connection -7%, -4%, -6% | Yes |
| Copy the code of PostgreSQL and the extension to huge pages | Per read -4%, -5%, -11% | No: it remaps running code and hides symbols from profilers |
| A heap of huge pages, with eager symbol binding | No change per read; -4% per new connection | No |
| glibc's thread cache at 127 entries, without fast bins | No change | No |
| `SCHED_BATCH` for backends, which then do not preempt whoever wakes them | Reads/s +11%, +5%, +13%; upserts/s +20%, +18%, +10% | No: on the quiet machine, `chrt --batch` for all processes gave 59,000 to 69,000 reads/s and 43,000 to 51,000 upserts/s, which overlaps the result below |

**Result.** With 6 tablet servers the quiet machine gave 53,000 to 63,000 reads/s and 45,000 to 51,000
upserts/s. Before, with 6 servers, 1 million rows instead of 4 and runs of 3 s instead of 4, it gave 42,000 to
43,000 and 36,000 to 42,000. Those were separate runs, between which the servers changed too.

**Wrong guesses.** `strace` showed 8 to 14 system calls for a read where 5 would do, and the timer looked
like the cause of the cost. It was within the noise. Translation misses were the next guess, and
huge pages gave 5%.

**Not built: a coordinator process** that sends the requests of all backends over shared connections.
It would replace a backend's socket calls, about 45 µs, by a futex, and batch the servers' socket calls.
But every request would gain two wake-ups, which are the dominant cost, and one thread would issue half of them.
It would also remove a new connection's TLS handshakes, which matters more with 60 servers than here. Of
a new connection's 14 ms in the gateway, two thirds are the kernel's: `fork`, `exit` and page faults, with
96 shared libraries.
