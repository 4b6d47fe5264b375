# New directory entries were not durable

**Found by.** The independent review of the code, by reading. strace confirmed it.

**How it showed.** `nyala backup b/` and `--data-directory d/` did not sync the parent directory, and `credentials
revoke` did not sync its rename. A power loss could remove a finished backup or readmit a certificate.

**Cause.** `parent_path` of a path with a trailing separator is the directory itself. The credential files had their own
writer, which synced only their contents.

**Fix.** `create_directories` ignores a trailing separator. The writers of credentials and of `cluster.json` sync their
directories and the parents.

**Cost.** None.

**Test.** `tests/process/cluster/test_directory_sync.py`.
