"""The tools that run beside a producer's files, without a cluster."""
