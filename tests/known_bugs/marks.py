"""Marks the tests of open bugs as expected failures."""

import pytest


class ResultMismatchError(AssertionError):
    """The final comparison of a test failed, as opposed to its setup."""


def assert_equal(expected, actual):
    if expected != actual:
        raise ResultMismatchError(f"expected {expected!r}, got {actual!r}")


# The test must fail, and only in assert_equal.
deterministic_bug = pytest.mark.xfail(reason="open bug", raises=ResultMismatchError, strict=True)

# The test needs a race or a timed schedule, so it may also pass.
timing_dependent_bug = pytest.mark.xfail(
    reason="open bug that depends on timing", raises=ResultMismatchError, strict=False
)
