"""Batches of a block's rows, from the column cache or from the decoder."""
