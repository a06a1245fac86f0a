"""Registered models: their records, the decisions of a run, and held deliveries."""
