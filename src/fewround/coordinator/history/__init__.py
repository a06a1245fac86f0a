"""The past of a dataset: its listings, tags, reverts, expiry and deletion."""
