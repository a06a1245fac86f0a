"""Damage to a worker's state directory. A running worker may change its files meanwhile."""

import contextlib
import os
import time
from pathlib import Path

WRITEBACK_SECONDS = 30  # Linux may keep a write in memory for this long


def list_files(directory):
    return sorted(Path(root, name) for root, _, names in os.walk(directory) for name in names)


def damage_files(directory, generator):
    """Flip a bit in, truncate, delete, or put the content of a neighbour into most files."""
    paths = list_files(directory)
    for path, neighbour in zip(paths, paths[1:] + paths[:1], strict=True):
        with contextlib.suppress(FileNotFoundError):
            content, kind = bytearray(path.read_bytes()), generator.randrange(5)
            if kind == 0 and content:
                content[generator.randrange(len(content))] ^= 1 << generator.randrange(8)
                path.write_bytes(content)
            elif kind == 1:
                os.truncate(path, generator.randint(0, len(content)))
            elif kind == 2:
                path.unlink()
            elif kind == 3:
                path.write_bytes(neighbour.read_bytes())


def tear_file(path, generator, keeps_size):
    byte_count = path.stat().st_size
    os.truncate(path, generator.choice([0, generator.randint(0, byte_count)]))
    if keeps_size:
        os.truncate(path, byte_count)


def lose_recent_writes(directory, generator):
    """Leave each recent file as a power loss may: whole, absent, short, or ending in zeros."""
    for path in list_files(directory):
        status, kind = path.stat(), generator.randrange(4)
        if kind and time.time() - status.st_mtime < WRITEBACK_SECONDS:
            tear_file(path, generator, keeps_size=kind == 1)
            if kind == 2:
                path.unlink()


def has_changed_since(directory, start_time):
    with contextlib.suppress(FileNotFoundError):
        return any(path.stat().st_mtime > start_time for path in directory.iterdir())
    return False
