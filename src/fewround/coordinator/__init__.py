"""The coordinator: a state machine without I/O, and the server that drives it."""
