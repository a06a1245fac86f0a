"""Compilation of the kernels."""


def compile_kernels() -> None:
    """Compile every kernel, or load it from the cache."""
