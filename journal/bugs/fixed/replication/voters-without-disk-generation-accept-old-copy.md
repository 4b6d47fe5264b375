# Voters that had not stored a disk generation accepted an old copy

**Found by.** The check of suspected failures, from what [an earlier fix](later-voters-accept-old-copy.md) had left.

**Symptom.** Two new voters could not write their `witness` files. After a crash they elected a leader with an old copy of a third voter, and a scan lacked 100 acknowledged rows. Their logs had diverged, so both aborted at every start.

**Cause.** A new voter learned the other members' disk generations from a one-way message. The promotion did not wait for their save, and a failed save was not logged.

**Fix.** The promotion's configuration has each member's disk generation. A replica campaigns only with that entry in its log, and its server admits the generations of all its configurations before it joins its groups. This covers the masters too.
A reboot needs no entry, because the rebooted server tells every voter itself.

**Failed attempt.** Promoting only after an acknowledged save was safe, but a server with that fault then never became a voter, and a second replacement cost the timestamp tablet its majority.

**Cost.** 8 bytes per member that has rebooted, from cluster version 6 on.

**Test.** `an_old_copy_is_rejected_by_voters_that_joined_after_the_move` in `tests/scenario/master/disk_evidence_test.cc`, with the simulator's new fault of an unwritable file.
