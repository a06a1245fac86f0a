"""Typed messages and documents, and their codec. No I/O."""
