# The gateway's process and catalog

## Running PostgreSQL when root starts it

**Problem.** PostgreSQL refuses to run as root, and an unprivileged user cannot reach a toolchain or a
cluster below a mode-0700 directory such as `/root`. Changing that directory's mode is not ours to do.

| Option | Result |
|---|---|
| Bind mounts in a mount namespace | Needs `CAP_SYS_ADMIN`, which containers lack. Not tried. |
| Keep `CAP_DAC_OVERRIDE` | The server could then read and write any file. Not tried. |
| Reach the programs through `/proc/self/fd` | PostgreSQL calls `realpath` on its executable, which walks the private directory. Not tried. |
| **Stage the programs publicly; enter the data directory before dropping privileges and call it `/proc/self/cwd`** | Works with umask 077 and without `CAP_SYS_ADMIN`, `CAP_SYS_PTRACE` and `CAP_DAC_READ_SEARCH`. The staged tree has 103 MB, mostly hard links. A first cluster start with a full copy took 1.2 s. |

conda's build has its prefix compiled in, so the two staged programs are patched. The same code makes
a moved package work.

Running as `nobody` would share the secrets with every other service of that account. The server gets a
user ID without an account. Only `initdb`, which needs a passwd entry, runs as `nobody`, before any
secret is written. Processes are recognized by a name in their command line: without `CAP_SYS_PTRACE`
root cannot read their working directory, and a PID file does not list orphaned backends.

## A new data directory at every start

| Option | Cost |
|---|---|
| Keep it, with `fsync` | `initdb` takes 3.3 s instead of 0.7 s. Stale PID files, crash recovery and major version upgrades all need handling. |
| Keep it without `fsync`, and rebuild after an unclean stop | A power loss after a clean stop would corrupt it unnoticed. |
| **Always rebuild** | 1.6 s with 1,000 log entries. Every restart tests the replay. A gateway cannot start while the masters are down. |

Statements that change nothing (`IF NOT EXISTS`) are left out of the log.

## Compacting the log

**Problem.** Retention adds and drops a range every day, and each entry holds the table's definition.
The expected harm was a slow start. Ten years of one 40-column table (7,297 entries) showed another:

| | Whole log | Compacted |
|---|---|---|
| Gateway start, three runs on a busy machine (1.3 to 2.7 s with an empty log) | 1.3 to 1.5 s | 1.7 to 2.3 s |
| The masters' catalog file | 6.7 MB | 1.2 MB |
| Backup | Omits all roles, views and grants, because the log exceeds 6 MiB | Complete; the manifest has 7 KB |

Ten such tables would have lost their roles and views from backups within a year. Replacing a prefix of
the log by a dump of the catalog would bound everything, but needs a faithful dump of every object type.
Instead, the masters empty the entries that only change ranges or truncate, 1,000 entries later, and
backups and gateways skip them. Removing them altogether would let a late retry truncate twice, so the
request ID stays. The first version skipped an entry for good if its table had unfenced tablets at
that moment, which daily retention makes true of every second one (4.2 MB). Tables that are created and
dropped every day still grow the log.

## Ordering DDL

The first design took a cluster-wide DDL lease. Deferring every table change to the commit made that
unnecessary: one request appends the statements and applies the changes, if the log has not grown. It
also makes `ROLLBACK` free. The cost is error 40001 when two gateways overlap.

Replay first retried any failure forever, on the theory that skipping a statement is unsafe. But
`GRANT ... ON ALL TABLES IN SCHEMA pg_temp` succeeds for any role and fails in every replay, so any role
could have stopped all gateways from starting. Replay now retries only errors that depend on locks or
resources. After skipping a statement, it hides any table whose columns differ from the masters'.

Replay first ran at the current time, so `DEFAULT 'now'` became another constant on each gateway and after
each restart. Each statement now carries its transaction's start time.

A request for an exclusive lock makes new queries queue behind the longest running scan. So DDL first
waits for the current users of the table without requesting the lock, and replay requests it for 200 ms
in every second.
