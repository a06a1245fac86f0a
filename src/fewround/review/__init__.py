"""Passes that examine a finished fit: evaluation and independent recomputation. No I/O."""
