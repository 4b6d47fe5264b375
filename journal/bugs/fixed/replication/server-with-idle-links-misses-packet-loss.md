# A server with idle links did not notice its packet loss

**Found by:** `ImpairmentTest`, after the raised cluster version had changed its schedule.

**Symptom:** With 3% of its packets 20 ms late, one of 6 servers stayed a leader for over 12 s in 10 of 24 seeds.

**Cause:** A verdict needs recurring delays on two links. Such a server had one link with traffic. The others carried 4 pings a second, and their peaks omit 1/12 of that idle time, which is the whole delay.

**Fix:** One long round trip makes both ends of its link probe it, and up to seven other links, for 5 s. The margin of a recurring delay is 8 ms instead of 10, because a retransmission after 20 ms was at the limit. All of 48 seeds now give the verdict, 45 within 5 s and the last after 6.8 s. A change of the schedule can therefore still fail that case of `ImpairmentTest`.

**Failed attempts:** Staying at the former cluster version only hid it. Probing after an outlier of the link's summary left 8 of 32 seeds, since the other end never saw one, and so did not probe.

**Cost:** Up to 512 pings a second on a server that has seen a long round trip. Recurring delays of 2 ms less now move leaderships.

**Test:** `PacketLossTest` in `tests/scenario/client/slow_server_test.cc`.
