"""Fits of a data frame in the calling process, by the programs and passes of a cluster."""
