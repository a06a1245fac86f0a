"""The sample of a worker's rows, and the passes over it."""
