# A restart behind a rejecting link reverses the commit order

**Found by.** The independent check of the relay fixes

**How it showed.** One server was 80 ms ahead, and its link to a second rejected connections. For 0.4 s after the second
had restarted, its writes committed below acknowledged ones of the first. A link that drops packets is not affected.

**Cause.** `CommitOrder::send_report` takes a refused direct call as proof that the peer is down, so `check_answers`
admits writes before the search for a relay has ended.

**Fix.** Open, and not attempted. Before its first write, a server should excuse a refusing peer only after that search.

**Cost.** That fix would add up to 1 s to a start while a peer is down.

**Test.** `tests/known_bugs/test_restart_with_broken_link_commit_order.py`.
