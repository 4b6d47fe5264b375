# Reads of old snapshots hold all other queries at two a second

**Found by.** A reading of [read-overload.md](../../../design/read-overload.md), which admitted it.

**How it showed.** On a server with one scan thread, 50 sessions repeated a query of 12 ms under `REPEATABLE READ`, and completed 179 a second.
The same query in 11 other sessions took 11 to 12 s. It still took 10.7 s when ten of those had a `statement_timeout` of 300 ms.

**Cause.** Reads at a given timestamp pass no admission, but counted as overload, during which the server admits two queries a second.
A cancelled query also stayed in the queue, and used up one of those two.

**Fix.** While queries must wait, a read of a snapshot older than 2 s starts in the long-scan pool, which does not count as overload.
Cancelled queries leave the queue. Admitting one query per bypassing read was rejected without being built: one admitted nested loop would then admit all.

The wait itself gets no limit. [One of 5 s undid admission](../../../design/read-overload.md#the-bounded-wait-that-undid-it), and `statement_timeout`, a scan's
`timeout` and a cancellation all end it. Reads of old snapshots can still slow each other without a bound while writes continue.

**Cost.** On an overloaded server, the later reads of a long transaction or query have the lower priority.

**Test.** `admits_no_query_whose_client_has_left` and `admits_queries_although_reads_of_an_old_snapshot_keep_arriving` in `tests/scenario/tserver/read_test.cc`.
