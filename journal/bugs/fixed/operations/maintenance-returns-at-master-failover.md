# A new leading master listed running servers as down

**Found by.** The independent check of the console, and the independent check of the operator's tools.

**Symptom.** For 2 s after a change of the leader, the status showed up to 89 unavailable tablets. A waiting `nyala server
maintenance` took its own server for stopped, and returned.

**Cause.** The view of a new leader is empty until the heartbeats arrive.

**Fix.** The leader withholds the status until every listed server and gateway has reported, or the liveness timeout has passed.
`nyala tables` and `nyala check` wait for that too.

**Cost.** With a dead process, the status takes up to 3 s after a change of the leader.

**Test.** `a_new_leading_master_lists_no_running_server_as_down` in `tests/scenario/master/status_test.cc`.
