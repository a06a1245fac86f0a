"""Use of a saved fit without a cluster: reports, rating tables and scoring."""
