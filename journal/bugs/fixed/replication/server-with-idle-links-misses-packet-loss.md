# A server with idle links did not notice its packet loss

**Found by:** `ImpairmentTest`, after the raised cluster version had changed its schedule.

**Symptom:** With 3% of its packets 20 ms late, one of 6 servers stayed a leader for over 12 s in 10 of 24 seeds.

**Cause:** A verdict needs recurring delays on two links. Such a server had one link with traffic. The others carried 4 pings a second, and their peaks omit 1/12 of that idle time, which is the whole delay.

**Fix:** One long round trip makes both ends of its link probe it, and up to seven other links, for 5 s. The margin of a recurring delay is 8 ms instead of 10, because a retransmission after 20 ms was at the limit. All of 48 seeds then gave the verdict, but only 45 within 5 s.

The rest had two causes. The impaired server often missed its first late frame, because the frames behind it arrive with it and only the last is echoed. It now also starts
to probe when a peer reports a long round trip. And 64 pings a second lose only two, so a link often had no late one in time. Suspected links now get twice as many.

| On one of 6 servers | Seeds | Verdicts after 4.9 s | The latest, s |
|---|---|---|---|
| Before | 48 | 2 | 5.5 |
| With the peers' reports | 200 | 2 | 5.3 |
| And twice the rate | 200 | 0 | 4.6 |

Loss is random, so no rate gives a bound.

**Failed attempts:** Staying at the former cluster version only hid it. Probing after an outlier of the link's summary left 8 of 32 seeds, since the other end never saw one, and so did not probe.

**Cost:** Up to 1,024 pings a second on a server that has seen a long round trip. Recurring delays of 2 ms less now move leaderships.

**Test:** `PacketLossTest` in `tests/scenario/client/slow_server_test.cc`.
