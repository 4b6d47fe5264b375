"""Records what clients of a running cluster observe, and checks it against
docs/reference/guarantees.md."""
