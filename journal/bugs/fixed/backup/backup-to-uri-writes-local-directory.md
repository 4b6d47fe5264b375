# A backup to a URI wrote a local directory

**Symptom:** `nyala backup s3://bucket/x` reported success, and wrote `./s3:/bucket/x`. Data and credentials directories did the same.

**Cause:** To the kernel, a URI is a relative path.

**Fix:** `check_local_path` rejects a path whose first component ends with a colon. A search for `://` would miss `file:/x`, and
the `s3:/bucket` that Python's `pathlib` makes of a URI. Rejecting every colon would break names with a time of day.
CLI11 ignores an environment variable that a validator rejects, so `--runtime-directory` is checked after parsing.

The rule [missed `remote:bucket`](backup-to-remote-path-writes-local-directory.md), and is now wider.

**Test:** `tests/process/cluster/test_uri_paths.py`.
