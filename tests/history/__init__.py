"""Records what clients observe under faults, and checks it against the documented guarantees."""
