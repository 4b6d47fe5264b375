# A backup to `remote:bucket` wrote a local directory

**Symptom:** `nyala backup remote:bucket/x`, in rclone's syntax, reported success and wrote `./remote:bucket/x`. So did scp's `user@host:x`,
and every other option that takes a path.

**Cause:** [The check for URIs](backup-to-uri-writes-local-directory.md) required the colon to end the path's first component.

**Fix:** `check_local_path` rejects any colon in that component, unless the first one is part of a date with a time of day.

| Option | Result |
|---|---|
| Reject every colon | Breaks scheduled backups to `backup-$(date -Iseconds)` |
| Accept a colon between digits | Accepts `nas01:2027` |
| **Accept only `YYYY-MM-DD?HH:MM`** | A remote's name would have to end with a date and an hour |

**Cost:** A local name such as `backup-10:30` needs `./`.

**Test:** `tests/process/cluster/test_uri_paths.py`.
