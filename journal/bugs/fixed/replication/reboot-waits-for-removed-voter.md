# After a power loss, a tablet waited for a voter that had been removed

**Found by.** The journal, which had accepted it.

**Symptom.** A removal committed, two elections failed, and all voters lost power. They then waited for the dead server.

**Cause.** A restart forgets the commit index, and after two further terms the logs no longer show that the removal is
irrevocable.

**Fix.** The replica record stores the index of the last configuration that is known to be committed. A leader writes it at the
commit, and a follower with its next term.

**Cost.** One WAL record for each change of membership.

**Test.** `reboot_after_removal_and_failed_elections.txt`.
