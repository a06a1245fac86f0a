"""Writing of configuration files, which hold tokens and keys."""

import json
from collections.abc import Mapping
from pathlib import Path

import msgspec

from fewround.files import write_atomically


def format_json(settings: object) -> bytes:
    return msgspec.json.format(msgspec.json.encode(settings)) + b"\n"


def format_toml(settings: Mapping[str, object]) -> bytes:
    """Strings, integers and lists of them are written alike in JSON and TOML. None is omitted."""
    return "".join(
        f"{key} = {json.dumps(value, ensure_ascii=False)}\n"
        for key, value in settings.items()
        if value is not None
    ).encode()


def write_private_file(path: Path, content: bytes) -> None:
    write_atomically(path, content, 0o600)
