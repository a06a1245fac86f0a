"""Seeded data from a known model, and partitioning of a user's file."""
