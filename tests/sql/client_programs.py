"""Runs PostgreSQL's client programs."""

import subprocess


def run_program(*arguments):
    """Returns the standard output, and requires exit status 0."""
    result = subprocess.run(arguments, capture_output=True, text=True, timeout=300)
    assert result.returncode == 0, result.stderr
    return result.stdout
