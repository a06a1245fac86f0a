"""Passes of cross-validation."""
