# One broken link stopped a cluster of two tablet servers

**Found by.** The fourth independent check of the core.

**How it showed.** With three masters and two replicas, the link between the only two tablet servers dropped packets. All reads and writes timed out.

**Cause.** Only tablet servers were offered as relays for Raft traffic.

**Fix.** A cluster without a third tablet server also offers its masters. The first version offered them whenever no third server was live. The simulator's
outages, and tests that cut a server off from its peers, then had majorities that they did not expect.

**Cost.** A master carries that traffic while the link is broken.

**Test.** `a_master_relays_between_the_only_two_tablet_servers` in `tests/scenario/master/broken_link_test.cc`.
