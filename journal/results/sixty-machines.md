# Sixty machines

**Question.** Does 0.5.0 meet the targets of `full`? Twelve machines showed that a server of production's size sustains 1,000 queries/s. They cannot show
the latency of a query that waits for 60 machines, nor what a gateway and the timestamp voters then need. The last run of `full` was of 0.3.0.
