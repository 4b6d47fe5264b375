# The whole-cluster simulator and its checker

**Problem.** The promises must hold through crashes, partitions, wrong clocks and lost disks. Tests with
real processes reach few of these combinations, and cannot replay a failure.

## Checking writes with an unknown outcome

| Option | Assessment, on paper |
|---|---|
| Read the servers' logs to learn what applied | Exact, but it trusts the code under test |
| A general linearizability search | Ignores the commit timestamps, so it cannot check snapshots, and is exponential in concurrency |
| Replay each key in timestamp order, with a set of possible rows | Chosen. Exponential only in the unknown writes of one key, which the workload limits to 6 |

The checker's functions are a few percent of a profile that is otherwise flat. A seed takes 0.13 to 0.2
CPU-seconds, a sixth of that in the kernel. Allocator settings for purging and large pages changed
nothing.

## Runs

The scenarios and the code changed between the runs.

| Seeds | Failed | Causes |
|---|---|---|
| 1,500 | 1 | The checker did not expect `DISK_FULL` from a schema change on a full disk |
| 12,000 | 14 | Findings 1 to 4 below |
| 200, each twice | 19 | Finding 5 (2 seeds) and finding 6 (17) |
| 20,000 | 1 | By its log, finding 2 again, which was not yet fixed |
| 20,158 | 1 | A correct refusal, below |
| 11,000 | 0 | |
| 250 under ASan and UBSan | 0 | |

No seed gave a wrong answer or lost a write. Every finding was a loss of availability or of determinism:

1. Tablets on disjoint copysets never exchanged clocks. Once two groups differed by more than 500 ms,
   every snapshot across them was refused forever. Heartbeats now carry cluster time.
2. A server that was down when a tablet was created did not vote for it. After another replica was
   wiped, the tablet stayed without a leader. Such a server now votes with an empty log.
3. A stream failed when a range was added, because the new tablets had no lease.
4. One wrong server clock made all later writes of a client expire. See `client-requests.md` for both.
5. A replica whose creation failed on a full disk was never created again.
6. `RpcClient` closed its connections in hash table order when it was destroyed.

**A check that was wrong.** The final scan had to succeed. In one seed, two of four wall clocks were 4 s
ahead, and cluster time jumped past a history window of 2 s during that scan, so `SNAPSHOT_TOO_OLD` was
correct. The check now accepts that refusal only if a second scan succeeds and shows such a jump.

## Showing that the checks can fail

Each protection was removed in turn in a copy of the code, and seeds 1 to 500 were run.

| Removed | Failed seeds | How |
|---|---|---|
| The WAL sync | 196 | Servers refuse their damaged WAL, or the cluster does not converge. None reached a wrong answer, because recovery notices the loss first |
| The retry record of a client's last write | 276 | Wrong rows, impossible outcomes, and resent writes that apply again |
| The majority round that confirms leadership | 9 | A read differs from its snapshot |
| The clock ceiling at restart | 10 | 8 abort on a timestamp that does not increase; 2 give a wrong row or outcome |
| The old-disk check | 3 | A wrong row, and resent writes that apply again |

**Wrong guesses.** Random isolation and pauses were expected to expose a missing confirmation. They did
in 0 of 1,000 seeds, for three reasons. Established clients find the new leader before the old one
resumes; new clients with outdated routes raised that to 1 in 1,000. A deposed leader that writers also
reach has uncommitted entries, which block its reads anyway; a machine with only readers gave 0 in 600.
And most faults fell in seeds with so many that the cluster was simply down. A fault that deposes a
leader on purpose, and seeds with only two kinds of fault, gave the 9 in 500.

Small flush thresholds were expected to cause merges too, but there were only 0.45 per seed. Rowsets of
one block, more keys and delete-heavy workloads raised that to 19.

## 100,000 seeds with atomic commits

Commit 82a65d0, from seed 400,000: 18 failed, and none of them is fixed.

| Seeds | Failure |
|---|---|
| 401141, 414323, 415876, 416953, 420831, 421349, 425079, 425625, 460553, 464756, 465805, 481180, 492415, 497596 | A request timed out in a scenario with one lastingly broken link. In earlier seeds of this kind, a timeout of 2 s ended before the rerouting did |
| 476353, 496954 | `open_table` found a tablet not yet placed, also with a broken link |
| 476410 | `SNAPSHOT_TOO_OLD` with a history window of 2 s, also with a broken link |
| 477521 | "A write that never applied was reported as delivered" |

A trace of seed 477521 shows that the write did apply, once, on both tablets in question. Its responses were lost, and cluster time then jumped 12 days, so the next write
dropped its stored outcomes. The retry matched the producer's hash and was reported as delivered, with `kSkipped` rows. The checker accepts that only
for an earlier process's attempt, and `was_already_delivered` is documented in the same way. A submission's own retry can produce it too.
