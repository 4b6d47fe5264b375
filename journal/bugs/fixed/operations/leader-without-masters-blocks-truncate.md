# A leader that reached no master blocked DDL and repair

**Symptom.** One of four servers was cut off from the masters only. `ALTER TABLE` and `TRUNCATE` gave 40003, and the truncated table stayed down.

**Cause.** Its peers heard it, so it kept its leaderships. The masters send commands only to a leader with heartbeats.

**Fix.** Peer frames say whether the masters answer a server. One without answers for 3 s while a peer has them transfers its leaderships to such peers.

| Rejected | Reason |
|---|---|
| Relay its heartbeats through a peer | It covers only broken links, and not a failed registration or wrong addresses |
| Resign whenever the masters are unresponsive | Every leadership would move during an outage of the masters |
| The masters tell a follower to campaign | The preferred leader takes its tablet back |

**Test.** `MasterIsolationTest` in `tests/scenario/master/broken_link_test.cc`.
