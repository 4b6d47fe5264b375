# A commit with a timeout of 2 s fails after repeated early recoveries

**Found by.** The simulator, in seed 1000002108, which has single voters, at b5945cdb with the change of 9e3a4d05.

**How it showed.** "The commit timed out: no response", before any fault that excuses a timeout. The commit had no effect.

**Cause.** A debugger showed 12 attempts in 2 s. Two ended in conflicts, the last in a stale route, and nine were fenced within about 0.15 s of their prepares.
Only the fault injection site `tserver.resolve_early` fences before 0.7 s. The seed also delays 30% of that client's packets by 30 ms, so each attempt spans several polls of the resolver.
The simulator accepts such a timeout only if its last error was a conflict.

**Fix.** The injected fault was wrong. Real timeouts grow with the attempts, so that some attempt commits, and the injection bypassed that. It now spares every second attempt. The simulator's checks are unchanged.

**Test.** None. The seed's schedule has changed since.
