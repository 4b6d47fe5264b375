# Many wide tablets exceeded the memory limit

**Found by.** The independent check under stress.

**How it showed.** An empty table with 1,000 columns and 3,000 tablets took 675 to 916 MiB under a limit of 256 MiB, and 430
MiB after a restart. A long default had the same effect with few columns.

**Causes.**

- Each replica kept a decoded schema, and an encoded one in the saved state of its last flush.
- Each command to create or alter a tablet copied the schema at once, and the master repeated the commands while they waited.
- Nothing refused a replica for a lack of memory.

**Fix.** A tablet uses the schema of its store's layout, which the table's tablets share. The saved state is read from
the manifest when a start or a copy needs it. Commands with a schema above 512 bytes run 2 MiB at a time, one per tablet.
That table now takes 51 MiB after a restart.

Its first row in each tablet would still add 300 MB of block metadata, in entries that no replica can refuse. So the
masters refuse tables that would not fit with one block per tablet, and schemas above 1/128 of the limit, because each
flush copies the schema several times.

A copy now finds a damaged manifest at its source. At first that only failed the copy, forever, which `DamagedSourceTest`
showed. The source [now handles it](../replication/copy-source-ignores-damage.md).

**Cost.** Under small limits, DDL that used to succeed gets 54000. A start reads each manifest twice. The masters judge the
mean load by the lowest limit, and repairs and moves ignore memory.

**Test.** `tests/process/cluster/test_pinned_memory.py`.
