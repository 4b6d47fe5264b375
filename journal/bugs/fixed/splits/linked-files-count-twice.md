# Files that a split has linked count several times

**Found by** the independent check of the console.

**Symptom.** `SET (tablets = 24)` on a table of 5.4 MiB showed 27.6 MiB for about a minute, in the console, `nyala tables` and `nyala_disk_bytes`.

**Cause.** Each tablet reports the size of its files. A parent and its successors share them by hard links, until merges have rewritten the successors' rows.

**Options.** Placement needs the present figure, because a move copies every file. So a second figure is needed in the store's status and in the heartbeat.
Dividing by the link count needs a call that the file system interface lacks. Halving the inherited files is wrong once the sibling has merged or moved.

Dividing by the number of tablets that descend from a file's writer needs that writer's depth, which the manifest lacks: a rowset only has a flag, and the history retains files of several generations.

**Fix.** `StoreStatus::own_bytes` counts half of an inherited rowset that is still current, and none of a replaced one. That is the size of the table, but not exactly the use of the disk.

**Test.** `linked_files_count_once` in `tests/scenario/client/known_outages_test.cc`. While one tablet becomes eight, the table showed 7.8 times its final size.
