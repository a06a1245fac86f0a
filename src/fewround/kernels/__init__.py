"""Numba passes over encoded columns. No I/O."""
