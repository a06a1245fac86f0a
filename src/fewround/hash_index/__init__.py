"""The index of the sampled hashes of a snapshot's rows, and its search for repeated rows."""
