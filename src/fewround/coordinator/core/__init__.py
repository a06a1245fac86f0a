"""The state machine that runs exchanges: events in, instructions out, no I/O and no clock."""
