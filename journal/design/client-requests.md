# The client's requests: failure detection, ordering and the single-round read

**Problem.** One client library serves PostgreSQL backends, load generators and the simulator. A batch
touches 850 of 3,000 tablets, a crashed server may stall writes for 300 ms, and a scan may rightly take
minutes.

## Telling a dead server from a slow one

| Option | Result |
|---|---|
| A short timeout per call | Rejected on paper. Under overload every call is sent again, which adds load, and no value fits both a point read and a long scan |
| Resend to another replica after a delay | Rejected on paper for writes: a follower can only refuse, so the rows travel for nothing |
| Ping a server whose call is 100 ms old; if it is silent, ask the other replicas who leads | Chosen. Nothing is resent until there is a new leader |

The first design asked the other replicas whenever a call was old. With 100 backends and 3,000 tablets
that would be millions of probes per second in any overload, so probes now require an unanswered ping.

In simulation, with a submission every 5 ms, the longest latency is below 100 ms after a kill with the
master down, and below 1.5 s after a power loss (`tests/scenario/client/write_test.cc`). With 12 real servers
and 480 tablets on a machine at twice its capacity, it was 218 ms after `kill -9`, in a run whose p99
was 151 ms.

## Keeping a session's order

Each write names its predecessor on the tablet. Resending each failed write by itself has a trap: new
writes keep naming a predecessor that is about to be refused, so the pipeline never gets back in step.
A queue therefore drains after a failure, retries its first write alone, and then sends the rest. That
costs one round trip per failure, and an election is polled with one write instead of the backlog.

A request ends with its slowest tablet. Healthy requests therefore have a server timeout of 250 ms, and
a tablet that exceeds it uses separate requests for the next 2 s.

## Proposing the snapshot

The two-step read costs two client round trips and two majority rounds. A proposed timestamp halves
that. The obvious proposal, the last server clock plus elapsed time plus a margin, feeds back: servers
adopt it and report it, and each query moves cluster time ahead by the margin. The margin of 2 ms is
instead added to the client's wall clock, and only while that agrees with the estimate. With 12 servers,
50,000 rows/s and 100 queries/s, 3 of 2,191 proposals were refused as too low. Another 227 single-round
reads fell back because of the kill in that run: each of the 100 backends has to learn of it, and of
the return of each leadership, by itself.

**Wrong guess.** The first attempt of a write carried the greatest clock that the client had ever seen.
A server without peers reports its wall clock unchecked, and one that is hours ahead puts every later
write of that client outside the retry window. In 3 of 12,000 simulated runs, a write still timed out
after the faults had stopped. With the client following only recent observations, none of 20,000 did.

## Leases of a blocking caller

An idle SQL cursor does not run the event loop. Taking the lease before the first batch is returned
would cost every multi-batch scan a log entry per tablet, and would still not renew it. One background
thread with its own connections takes the lease once the snapshot has aged by a quarter of the window.
For the same reason the client's timers count only the time spent inside it: otherwise a timeout would
fire on return, with the response unread in the socket.

**Wrong guess.** A stream that met a newer schema version added the tablets of new ranges. They had no
lease, so adding a range failed long scans. They also cannot have rows at that snapshot. Streams now
ignore them, and the master records when a range was added so that later scans of an old snapshot can.

## CPU per batch

`bench/micro/client_benchmark.cc`: thread CPU time, system calls included, for 1,000 rows of 9 columns
to 3,000 tablets on 60 mock servers. Three alternating runs on a loaded machine:

| Version | Microseconds per batch |
|---|---|
| First | 844, 1,008, 975 |
| One reference count per submission and call, instead of one per write | 895, 1,063, 865 |
| Also flushes spaced by a quarter of the latency while calls are in flight | 823, 830, 809 |

The profile suggested the reference counts, but their removal gained nothing measurable. Half of the
time is the kernel's, for 60 sends and receives, and only sharing requests reduces that. With 48 tablets
on 6 servers, all three take 160 to 235 microseconds.
