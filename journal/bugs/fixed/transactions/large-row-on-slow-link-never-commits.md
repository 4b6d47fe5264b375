# A large row never committed on a slow network

**Found by.** A review of the manual's limits, reproduced on real processes that shared 200 Mbit/s.

**Symptom.** A row of 30 MiB caused 13 to 16 elections in 40 s, and timed out.

**Cause.** There were two. A peer counted as heard only when a whole frame had arrived, and as down after 750 ms. With that fixed, a plain
write succeeded, but a transaction did not: its step timed out after 2 s, and each retry appended the row again behind the earlier copies.

**Fix.** Frames are sent in parts of 256 KiB, each of which counts as contact. Only the first is a sample of the link's delay, or the leader
would have stepped down as a slow server. An entry above 2 MiB extends its request's timeout by a second per megabyte.

**Cost.** One more copy of each frame above 256 KiB. The other writes of a request with such an entry wait for it that much longer.

**Test.** `tests/process/cluster/test_slow_links.py`.
