"""A coordinator as leader and as standby, and the leader's periodic work."""
