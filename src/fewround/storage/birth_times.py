"""A file's birth time, which `os.stat` does not report on Linux."""

import ctypes
import os
import struct
from pathlib import Path

_AT_FDCWD = -100
_STATX_BTIME = 0x800
_STATX_LAYOUT = struct.Struct("=I76xqI164x")  # `stx_mask` and `stx_btime` of `struct statx`
_LIBC = ctypes.CDLL(None)


def read_birth_time(path: Path) -> float | None:
    """Return Unix seconds, or None if `path` is absent or its file system records no birth time."""
    buffer = ctypes.create_string_buffer(_STATX_LAYOUT.size)
    has_failed = _LIBC.statx(_AT_FDCWD, os.fsencode(path), 0, _STATX_BTIME, buffer)
    mask, seconds, nanoseconds = _STATX_LAYOUT.unpack(buffer)
    return None if has_failed or not mask & _STATX_BTIME else float(seconds + nanoseconds / 1e9)
