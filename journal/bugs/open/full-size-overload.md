# The loads of slices saturate the slowest server at full size (open)

**Found by.** [The main job](../../results/full-size-with-deferred-issue.md) on 60 overcommitted machines.

**Symptoms.** No snapshot was stale, and no write failed.

- With 100 dashboard and 1,000 portal queries a second, 699 a second completed, and `status_board` took 215 ms with a p99 of 1.7 s.
- With 1,000 dashboard queries a second, `customer_open` took 2 to 10 s, and the other queries waited for its connections.

**Cause.** Each gateway loads each customer's first rows from all servers, at about 2 ms on each. A server that has lost half of its CPU time, or leads twice its share, then has a queue.

**Fix.** The rounds of views have since got their own share of the scan threads, and combined lookups count as one read. [With both](../../results/full-size-with-shared-threads.md), less is rejected, and the dashboards wait for 8 to 28 s if they share a small pool of connections. Neither reduces the loads, which should read many slices in one pass, and on the least busy replica.

**Test.** None. `bench/server_share.cc` measures one server's share.
