# A drop frees no space while another participant is stalled

**Found by.** Reading the fix for [executing commits](../fixed/disk-space/executing-commit-blocks-drop.md). It then showed on real processes in 2 of 4 runs.

**Symptom.** Eight clients commit small transactions on `files` and `images`, and the disk fills while a commit of 300 MB on `images` executes.
`DROP TABLE files` returns, but its tablet stays until the disk has space again.

**Cause.** By reading: a dropped tablet is deleted only after its transactions have resolved. The decision of a small one is in the log of `images` behind the
stalled rows. A stalled tablet reports only the decisions that it has applied.

**Possible fix, not built.** The stalled tablet could answer from its committed entries, as it does behind a dry run. There the prepare is known to be held.
Here the prepare may be unapplied too, and whether it conflicts depends on the entries before it.

**Test.** An expected failure in `tests/known_bugs/test_drop_waits_for_disk_space.py`. It is not strict, and the bug showed in none of its last five runs.
Nor did it in 12 simulated schedules, with 200 small commits of the same or other keys around the moment when the disk filled. Small commits now pass
a large one that is executing, which may have removed the cause. That was not shown.
