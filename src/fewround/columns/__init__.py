"""Compact columns and the operations on them."""
