# Timestamp fetches beside a slow voter

**Problem.** After [a fix of point reads](../bugs/fixed/timestamps/later-snapshot-missed-a-commit.md) changed the schedule, `ImpairmentTest` failed with a network delay on one of three servers:
the p99 of aggregates rose by 21%, where the limit is 20%. So did 3 of 12 other seeds. The fetch took 9 ms of the slowest queries' 21, and over one round trip in a third of all.

With two timely voters, concurrent fetches that reach them in different orders leave one caller without a common tick. It needs a second round, and its next fetch waits for that.

| Each added to the previous; means of 13 seeds, 12 in the first row, in virtual ms | Healthy p99 of aggregates | With 8 ms of delay | Seeds that fail |
|---|---|---|---|
| Before | 18.5 | 21.6 | 3 |
| A client that knows of the slow voter repeats its request to the first voter that answers | 18.5 | 21.3 | 3 |
| A voter's own fetch raises the remote clock only to its minimum, and the local one last | 18.4 | 20.8 | 3 |
| A client starts a second fetch beside one that has taken 1 ms | 17.7 | 20.0 | 1 |

None of them changes the rule for a result. The test's own seed passes with its original limits and durations.

**What remains.** The seed that fails does so for distributed queries, at 1.26. Their healthy p99 is the fifth greatest of 500 samples, and was 25.8 ms there against 28.8 to 31.7 in the others.
Nothing was measured on a real network. Servers still run one fetch at a time.

**Wrong guesses.**

- The failure was first taken for noise in the healthy p99, whose window was doubled to 20 s. The test then passed, but 3 of the 12 seeds still failed. That change is reverted.
- The early repetition was expected to save 2 ms, and saved 0.3. Half of the long fetches were waiting for the client's previous one.

**Not built.** A voter could tell the caller that the fetch which overtook it began after the caller's own first vote, and so need not be exceeded. That changes the rule for a result.
