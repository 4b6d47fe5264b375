# A drop frees no space while another participant is stalled

**Found by.** Reading the fix for [executing commits](../fixed/disk-space/executing-commit-blocks-drop.md). It then showed on real processes in 2 of 4 runs.

**Symptom.** Eight clients commit small transactions on `files` and `images`, and the disk fills while a commit of 300 MB on `images` executes.
`DROP TABLE files` returns, but its tablet stays until the disk has space again.

**Cause.** By reading: a dropped tablet is deleted only after its transactions have resolved. The decision of a small one is in the log of `images` behind the
stalled rows. A stalled tablet reports only the decisions that it has applied.

**Possible fix, not built.** The stalled tablet could answer from its committed entries, as it does behind a dry run. There the prepare is known to be held.
Here the prepare may be unapplied too, and whether it conflicts depends on the entries before it.

**Test.** `StalledDropTest` in `tests/scenario/client/stalled_drop_test.cc` has a strict expected failure, and a control. Two conditions are needed:

| Condition | Without it |
|---|---|
| The small transaction writes a key within the large commit's interval | It passes the large commit, and the tablet is deleted |
| Its client stops responding | The tablet is deleted |

The earlier test on real processes met neither, and so passed in its last six runs. Twelve earlier simulated schedules had passed too.
