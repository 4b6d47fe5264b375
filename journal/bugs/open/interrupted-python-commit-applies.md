# A Python transaction applies although its `with` block raises an exception other than OUTCOME_UNKNOWN

This is [fixed](../fixed/python/interrupted-python-commit-applies.md).
