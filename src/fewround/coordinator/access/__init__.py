"""Who may send which request, and the log of who did."""
