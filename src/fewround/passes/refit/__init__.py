"""Passes over stored results, and those of a refit's limits."""
