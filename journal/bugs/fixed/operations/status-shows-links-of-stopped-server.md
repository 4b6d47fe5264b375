# The status showed intact links as broken

**Found by.** An independent check, once and without a script.

**How it showed.** In simulation, the status named the links of a server that had just been killed or paused. It is not known whether the first report had this cause.

**Cause.** A link counts as broken after 1 s, but a stopped server counts as live for 3 s.

**Fix.** Both ends must have sent a heartbeat since the link was first reported.

**Cost.** None.

**Test.** `the_status_shows_no_broken_link_of_a_server_that_has_stopped` in `tests/scenario/master/broken_link_test.cc`.
