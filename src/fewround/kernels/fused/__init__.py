"""The fused kernel: one loop, compiled for the shape of a model, that sums a part of a segment."""
