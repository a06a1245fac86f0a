"""Runs: one commit, and a job for each registered model."""
