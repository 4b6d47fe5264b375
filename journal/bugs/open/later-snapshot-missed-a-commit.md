# A later snapshot missed a commit that an earlier one showed (suspected)

**Found by.** Seed 70707 of the [recorded histories](../../results/histories-with-views-and-changes.md), once, at 979d9fbd.

**How it showed.** A session ran queries in turn and noted `nyala.last_snapshot_timestamp` after three of them. It then read one row by key at each of those timestamps.
An earlier one showed a concurrent pipeline's update of that row, and a later one did not. The commit was acknowledged at most 5 ms before the last read ended, on the same gateway.
One tablet server had been paused repeatedly until about half a second before.

**Cause.** Unknown. Either the session's timestamps descended, or a read at a timestamp was wrong. The history has only the last timestamp and value;
the earlier value follows from the state of the reader's model.

**Fix.** **Open.** No test reproduces it. In a directed run of 45 s with such pauses, 39,678 reads agreed with the timestamps of 6,897 pipelined commits.

**Untested hypothesis.** A latest read whose tablets have one leader uses a timestamp just below that leader's first uncommitted entry. It may precede
the fetched timestamp of the session's previous query, and the pauses had been moving leaderships.
