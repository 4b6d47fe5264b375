# A voter that had lost its `witness` file elected a leader with an old copy

**Found by.** A search for other ways in which a voter can [lack a lineage](../replication/later-voters-accept-old-copy.md).

**Symptom.** A directory ran on a second machine while the master was down. One peer's `witness` file was then damaged, the other
peer stopped, and the old copy started on the first machine. The two elected a leader, and a scan missed an acknowledged row. This
was shown on real processes.

**Cause.** A damaged or absent file counted as an empty one, which accepts every lineage, and the boot record still let the server
vote.

**Fix.** Such a server clears the tokens in its boot record, before it writes a new file. It then asks all other voters, as after a
reboot. That gives it their log positions, and the lineages with them.

**Cost.** A server without an intact `witness` file waits while another voter is down.

**Test.** `a_voter_with_a_damaged_witness_file_elects_no_leader_with_an_old_copy` in `tests/scenario/master/disk_evidence_test.cc`.
