"""Standard errors, tests and likelihoods of a solution, and its recomputation."""
