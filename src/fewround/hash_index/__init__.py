"""The index of the sampled hashes of a snapshot's rows."""
