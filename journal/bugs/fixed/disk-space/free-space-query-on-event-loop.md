# The event loop asks for the free disk space (refuted)

**Found by.** A reading of the fix for [new tablets on full disks](new-tablets-on-full-disks-block-reads.md).

Heartbeats, the WAL and the peers' frames call `statvfs` on the event loop. Local file systems answer from memory, but a lost network
mount can block the call, and with it the whole server.

That breaks no promise. The server is then silent like a paused one, which is also how a server with a hung WAL gets itself replaced.
With a preloaded `statvfs` that hangs, its tablets took writes and reads on the other servers, and it rejoined when the call returned.
Nothing was changed.

**Test.** `tests/process/cluster/test_hung_file_system.py`.
