"""Child processes that own the workers' sockets and TLS. They decide and store nothing."""
