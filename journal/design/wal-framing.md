# Row values that look like WAL headers

**Problem.** To tell a torn tail from damage, recovery looked for a header with a later position at every 4 KiB offset of the last
segment, even inside valid batches. The header's checksum had no seed. So a `bytea` value that held a header, at the right
alignment, was proof of lost data. All three replicas log the same values, so one restart made every server discard its disk.

| Option | Objection |
|---|---|
| Search only after the last valid batch | Necessary, but values also lie in a torn batch and in the old contents of a recycled segment |
| Require the segment's salt | It is in the first header, and the search matters most when that header is lost |
| A marker at the start of every block, so that no value lies at a searched offset | Records stop being contiguous, which costs a copy of every batch. Files of version 1 would stay ambiguous |
| Escape the magic number, as ext4's journal does | Needs a table of escaped blocks whose size is known only after the positions were handed out |
| A key per log, in a file | One more file whose loss is the loss of the log |
| **A key per segment, from its random name** | Chosen. The name survives any damage to the contents, and costs no write |

The names came from the server's SplitMix64 generator, whose state follows from any output, such as the server ID. They now come from
the kernel.

The first plan was to seed the existing checksum. Release 0.2.0 would then have seen no valid header, called the WAL damaged and taken
a new identity. So the unseeded checksum stays, an old release stops with `UNSUPPORTED`, and the keyed one is a new field.

Version 1 has no key. In a segment with a first header its salt serves. In a file without one, a header must have exactly the position
of its offset in a segment that starts at the log's end. To pass that, a value must be aimed at this server's log, and be in a torn first
batch of a segment at the last stop before the upgrade.

The other decoders were read for the same flaw, and none searches. Spill files and RPC frames follow length prefixes and stop at the
first error. A data file's footer is at the end of a file that is named only after it is synced, and each extent's checksum is kept with its
reference. Metadata files have one checksum over everything. Copies take offsets and sizes from the manifest.
