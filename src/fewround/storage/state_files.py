"""Files of a worker's disposable state. A torn or failed write only causes a recomputation."""

from contextlib import suppress
from pathlib import Path
from typing import TypeVar

import msgspec
import xxhash

_Value = TypeVar("_Value")


def load_state(path: Path, value_type: type[_Value], format_version: int) -> _Value | None:
    """Return None if the file is absent, damaged or of another `format_version`."""
    try:
        content = path.read_bytes()
    except OSError:
        return None
    if content[:8] != xxhash.xxh3_64_digest(content[8:], format_version):
        return None
    return msgspec.msgpack.decode(content[8:], type=value_type)


def save_state(path: Path, value: object, format_version: int) -> None:
    content = msgspec.msgpack.encode(value)
    with suppress(OSError):
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(xxhash.xxh3_64_digest(content, format_version) + content)
