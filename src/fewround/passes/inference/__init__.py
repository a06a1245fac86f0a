"""Passes for covariances, likelihoods and the recomputation."""
