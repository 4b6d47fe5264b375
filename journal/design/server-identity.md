# Server identity and old disks

**Problem.** A disk that was restored from an image has the right identity and has forgotten acknowledgements and votes.
With one lagging replica it forms a majority that lacks an acknowledged write. Raft cannot see that.

The choices below were reasoned, and each has a simulator test in `tests/scenario/master/disk_test.cc`; there was nothing to time.

**What a claim holds.** A counter that rises at each start is not enough: an old image that restarts a few times while its
witnesses are down overtakes it. So an incarnation is claimed again until it has been accepted. The witness must then tell
that retry from another copy of the disk, which is what the random token does. The WAL position catches an image from
within the last incarnation.

**Whom to ask.** A majority of the masters is the most that an honest restart of a majority can wait for. It is not the best that can be
done: often a single peer saw the lost acknowledgement. So a server always asks every peer, even when the masters have
accepted it, and waits up to 1 s for them. That second is the cost of restarting while a peer is down.

**Replaced, not retired.** The first design banned an identity for ever once an empty disk appeared at its address. If a
reboot fails to mount the data disks of a whole cluster, that bans every copy of the data. Now the old identity only loses
its grace period, and may return if its claim holds. Only `nyala recover --accept-data-loss` bans a server, because two of
the lost replicas could otherwise revive the old group beside the recovered one.

**Bootstrap.** The masters' IDs are random, so they would have to agree on an initial configuration before Raft exists.
Instead the first creates a group of one, and the others join as a replacement would. That leaves one code path, which
every start of a new cluster exercises. A default local cluster without a gateway starts in 0.7 s.

**A sole master** has no peer as a witness, and an old catalog would reuse IDs. Tablet servers remember the highest catalog
version, a restarted master serves no client until one has reported (at most 2 s), and it stops if it is behind.

**`--recover-incarnation`.** A plain flag that forces a sole voter would split the cluster at the next restart if it stayed
in a configuration file. The flag therefore names the one incarnation for which it holds.

**Wrong guesses.** The other masters were thought to be enough as a master's witnesses, with the catalog version as a last
line of defense. The history checker on real processes disproved it with one restored disk: the old master and a lagging one
accepted each other, elected a leader and overwrote the intact master's entry when it returned. The version check ran only
after the election, so it turned the loss into a permanent stop. Now the tablet servers remember every master's WAL position.
A master that has not heard from all the others listens to them before it votes. They come by themselves, in search of a
leader, so an old image needs no list of their addresses. That adds 3 s to a start while another master is down.

The checker found the same flaw for a tablet server that started while the masters were down: a majority of its peers
accepted it, one of them lagging, and 9 s of acknowledged writes were lost. To those two servers this looks exactly like a power
loss at the time of the image, so no protocol can serve one case and refuse the other. Without the masters, every peer must
now accept. The cost is that a restart waits while the masters and one of its peers are all down.

The rules for starting in this section and the next two were later replaced: see "Witnesses cannot prove that a disk is current".

Recovery first skipped a master whose configuration had one voter already. After a restart, a replica knows
only its first configuration to be committed, and in the masters' group that always has one voter.

## No rule restarts every honest majority without the masters

Take a tablet on A, B and C, with the masters down throughout, and two histories:

1. At time t, A and B lose power. Later they start, and C never does.
2. At time t, A loses power and B's disk is copied. B and C acknowledge a write, and both stop. Later A starts, and B with the copy.

A and B have the same disks and receive the same messages in both, so they decide alike. Serving loses an acknowledged write in the
second history, and waiting fails an honest majority in the first. More peers do not help, since all of them may be down from t on,
while B and C must go on as a majority. In general, a restart can spare m witnesses only if every write has m + 1, and a write has one.

A majority of the peers would be safe only while at most a minority of each tablet is down. I rejected it: beyond that, it loses data
silently, where waiting loses time.

What separates the histories is a witness without a gap. A peer that heard B, and since then has had every connection refused, knows
that B wrote nothing later. One such peer now suffices. It covers a process that crashes or is restarted while the masters and another
peer are down. It does not cover a machine that reboots, because silence looks like a partition. Two details matter:

- A frame counts from when it may have been sent, by its round trip. Otherwise a peer that was paused would read old frames and take
  them for current.
- A firewall that rejects connections produces refusals too. That lost data, and the rule was removed.

## Writes while the masters are down

The masters accepted an image from a time when they were down, as long as the peer that had seen the later writes was down at the
restart. Peers now report each other's positions in their heartbeats, so the gap closes once any of them has met a master again. By the
argument above, the rest cannot be closed.

The master cannot apply those positions itself. A server that its peers accepted is already writing when its registration arrives, with
the position from before its start, and would be refused as old. So the master returns the position, and a server that has not started
compares it.

I also considered asking the missing peers again after the start. It gains little: if the peer with the write returns first, Raft
repairs the old disk, and if it returns last, the loss has happened.

## Witnesses cannot prove that a disk is current

**Problem.** Two runs on real processes lost acknowledged writes silently. With a lagging C, an image of B that was 0.3 s old, and A
killed, 104 of 104 rows were lost: no witness had persisted B's position yet. With a 10 s old image, the masters down and C behind a
firewall that rejects, 4,109 of 4,109 were lost: C took refused connections for a stopped server. The simulator missed both, because
it aged every image by 4 s. A witness's memory lags, so even "every peer accepts" is unsafe once the peer has restarted. Witnesses now
only refuse, and a replica needs a proof. The options were reasoned, not timed:

| Proof | Result |
|---|---|
| A record in shared memory | **Built.** A mere boot ID fails for an image that is restored within the boot. So the record follows the durable WAL position, by one store per WAL write. Its token changes with each process, because an image with an unacknowledged tail could otherwise reach the position of a later process with other contents |
| The other voters' logs | **Built**, per tablet. It needs no memory of the claimant, so it cannot lag. It is the recovery protocol of Viewstamped Replication, except that the replica keeps its log and takes a vote floor |
| File identity: inode and change time | Rejected. A block-level snapshot preserves both, and within one boot the record decides already |
| A position registered at shutdown | Not built. The image taken just after the shutdown matches it forever, so every later start has to revoke it before it votes. A graceful restart would then wait for the holder in cases where a kill does not. It would gain one case: a graceful reboot while a peer is dead |

Details that the proof by voters needs:

- A response waits until the responder's log is durable. A floor at an entry that a power loss removes would block elections forever.
- The waiting state is in the WAL before the boot record becomes valid. Otherwise a kill would turn a waiting disk into a proven one.
- An image can lack a whole tablet, which the master then creates again, empty. So tablets that are older than the start wait too.
- Every other voter must respond. The first version accepted three of five, as Viewstamped Replication does. But the missing voter can
  be a leader that still counts the claimant's forgotten acknowledgement, and commits with one responder later, while the claimant
  elects another leader with the other two. `old_image_of_five.txt` committed two different entries at one index that way. Requiring
  the leader's response would close this case, but not that of a missing candidate with a forgotten vote.
- The configuration of the best log may be an uncommitted removal, whose removed voter has since led with the claimant
  (`old_image_and_aborted_removal.txt`). So the voters of the previous configuration must respond too. A response names them, since
  the image may be older than all of that (`old_image_before_removed_voter.txt`).
- That wait has to end, because a removed server is usually dead, and a restart forgets the commit index. It first ended once a majority
  had the removal, but such an entry can still be overwritten (`old_image_and_overwritten_removal.txt`). Now a responder must know it
  to be committed, or a majority must have it with entries of a term t, and be in term t + 1 at most. A power loss of all voters during
  repeated failed elections can therefore need the removed server, or `nyala trust-disk`.
- A tombstone responds with a vote floor and no configuration. If that floor is beyond every reported log, the group may have voters
  that the claimant does not know, so it waits until a member with a longer log contacts it (`old_image_of_old_members.txt`).
- A response counts even if its sender waits. That keeps a power loss of every machine available, and is wrong only if the sender's
  disk is old too.

**The double failures that now wait**, for a tablet with three replicas or three masters:

| One voter | Another voter | Before | Now |
|---|---|---|---|
| Down or unreachable | Killed or restarted, without a reboot | Served | Serves |
| Down or unreachable | Rebooted, gracefully or not | Served | Waits until the first returns |
| Down or unreachable | Restored from an image | Could lose writes | Waits until the first returns |
| Wiped, damaged or refused as old | Rebooted before the first was replaced | Served | Waits for `nyala trust-disk` |

The last row could count the lost voter as having responded. I kept it waiting, because a disk that was not mounted looks the same as
a wiped one, and may hold the only copy of a write. With five replicas, a rebooted one waits while another is down, and the
remaining three serve.

**Wrong guesses.** A server was first ready as soon as it listened. Two tests that reboot one machine after another then took down
the second while the first still waited, as an operator would. Readiness now includes verification.
`nyala trust-disk` first ended the waiting at once. Run a moment after the missing server had returned, it lost 65 of 300 rows on real
processes, because that server's responses were still being synced. It now excuses only the voters that are down.

The simulator, with images of any age, found three more faults, none of which lost data. A start that failed between a rename and its
sync left a token that a power loss then removed, so an intact disk was refused as old. A replica without a log never repeated a lost
request. And the replicas of a dropped tablet waited for one that was already deleted, of which a restarted master never learned.

On a full disk the clock ceiling advances in its own file while the WAL position stands still. An image from that time passed the boot
record and reopened closed timestamps, so the record now holds that ceiling too.

This left out a [sole voter](../bugs/fixed/replication/restored-sole-voter-loses-writes.md), a directory that
[ran on a second machine](../bugs/fixed/replication/old-copy-on-first-machine-loses-writes.md) and [learners](../bugs/fixed/replication/learners-in-disk-checks.md), and each lost
writes. [Some limits remain](../bugs/open/limits-of-disk-checks.md).

## Clock offsets

A frame understates its sender's clock by its delay. Ignoring lower values after a silence left the first frame unprotected, and the
estimate of a peer that then went silent stayed wrong for good. Frames now echo the receiver's monotonic time, which turns each one into
an interval. The estimate starts at the local clock and is only ever clamped to those intervals, so a delay widens an interval and moves
nothing.

## A master that keeps its identity after a restore

`each_master_is_replaced_after_an_empty_or_old_disk` imaged a master, created a table, restored the image at once, and expected a
new identity. With seeds 1 to 400, 96 runs kept the identity. The test was wrong: the other two masters had committed the change.
In 84 of those runs the master had written nothing since the image, and in 12 one block, presumably not yet acknowledged. The test now
disconnects one other follower, so that the change needs the master's acknowledgement. All 400 seeds then replace it.

## The decisions as state machines

The checks were spread over ten modules, between their I/O, and only whole clusters tested them. One class for all was rejected: the decision for a replica
belongs to `src/raft`, which the server's identity depends on. So each question has a class without I/O, with its invariants in its header.

| Class | Question | Driver |
|---|---|---|
| `DiskCheck` | Does the boot record prove this disk? | `DiskVerifier` |
| `PeerDiskCheck` | Is another server's disk older than its earlier reports? | `StaleDiskDetector` |
| `choose_start_action` | Have enough peers or the masters accepted a starting tablet server? | `ClusterMember` |
| `ReplicaCheck` | Have the other voters bounded what this replica may have lost? | `RaftGroup` |

`DiskCheck` runs against a model that crashes after any step, reboots and restores images. Five of six removed conditions broke an invariant there.
The sixth, the stored `has_lost_writes`, got a direct test.

120 seeds with power losses, restored disks and corruption gave identical statistics before and after, once `kVerified` was sent in the former order of
server IDs. It now goes in the order of the configuration. 80 more showed no change from `PeerDiskCheck` and `choose_start_action`.

`MasterDiskCheck` still owns its timers, and `map_boot_record` chooses among the records of a machine while it reads them.
