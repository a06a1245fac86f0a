"""Child processes, of a worker or of a coordinator: their start, supervision and messages."""
