"""A dataset's paths are UTF-8, whatever the locale with which Python decodes file names."""

import os
from pathlib import Path


def decode_path(native_path: str | Path) -> str:
    """Return a path's bytes as text, as datasets and Arrow take it, with invalid ones escaped."""
    text = os.fspath(native_path)
    return text if text.isascii() else os.fsencode(text).decode(errors="surrogateescape")


def encode_path(path: str) -> str:
    """Return the name that the file system's functions take for a dataset's `path`."""
    return path if path.isascii() else os.fsdecode(path.encode(errors="surrogateescape"))


def join_path(directory: Path, path: str) -> Path:
    return directory / encode_path(path)
