# Rebuilt masters forgot the clock of a stopped server

**Closed in 0.5.0** by the [timestamp tablet](../../../design/timestamp-tablet.md). The masters keep no time any more. Test: `ClockStepTest` in `tests/scenario/client/commit_order_test.cc`.
The rest describes 0.4.0.

**Found by.** The independent check of a recorded history.

**How it showed.** Servers with a fast clock committed and stopped. Each master in turn was rebuilt from an empty disk.
Another server then committed below them.

**Cause.** `witnessed-time` is local to each master, and a missing or damaged file counts as zero.

**Fix.** A master without a catalog, with an outdated disk or with a damaged file marks its bound as incomplete, in the file. It then
abstains about the servers that it has not heard. Once it is a voter, it fetches the bound from all other voters, or from half of all
voters with complete bounds, and it is ready only after the first attempt. A missing file beside a catalog is also what 0.3.0 leaves, and
an upgrade must not need every master. That master asks the others once and does not abstain. The first version took the voters from a replica that was
still opening, found none, and failed its test in half of the runs.

**Open.** A sole master that loses the file has nobody to ask, and neither do masters that all lose it at once. Waiting for every
tablet server instead would stop the writes of an upgraded cluster with one server down. The survivor of a master recovery has only its own bound, and the removal of a master transfers none.

**Cost.** While a tablet server is down, a rebuilt master grants no lease until 2 s after it has joined.

**Test.** `tests/process/cluster/test_witnessed_time.py`, and the two tests of rebuilt masters in `tests/scenario/client/write_lease_test.cc`. The open case is in
`tests/known_bugs/test_rebuilt_masters_forget_witnessed_time.py`.
