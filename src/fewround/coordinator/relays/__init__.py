"""Child processes that own the workers' sockets and TLS. They add sums, and decide nothing."""
