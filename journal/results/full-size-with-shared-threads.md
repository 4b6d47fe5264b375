# The main job at full size, with a share of the threads for rounds

**Questions.** Does a load still wait for [its slowest builder](full-size-with-deferred-issue.md#the-load), now that builds move to other members? Do the dashboards keep their latency beside the portal, now that their rounds have a share of the scan threads?
Do heavy queries finish? What do SQL writers cost with a commit in one round? Each of these depends on the slowest of 60 independent machines, which one machine does not have.
