"""Passes of Newton's method, and those that explain its refusals."""
