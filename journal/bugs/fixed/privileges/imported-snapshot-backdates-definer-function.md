# An imported snapshot backdated a `SECURITY DEFINER` function

**Found by:** the independent check of privileges.

**Symptom:** The function accepted a revoked key, under a snapshot that was exported at a chosen timestamp or whose identifier was edited.

**Cause:** An import trusted any timestamp.

**Fix:** The importing role counts as [its chooser](cursor-backdates-definer-function.md), unless the exporter took it as the latest and appended it to the export file of PostgreSQL. A signed identifier was rejected on paper: it needs a secret that all gateways share, and a 0.5.0 gateway could not parse it.

**Cost:** Under a snapshot from another gateway, such a function gives 42501 to a less privileged role, even if the export was genuine.

**Test:** `tests/sql/security/test_chosen_snapshots.py`.
