"""Writing of configuration files, which hold tokens and keys."""

import json
import secrets
from collections.abc import Callable, Mapping
from pathlib import Path

import msgspec

from fewround.files import write_atomically


def format_json(settings: object) -> bytes:
    return msgspec.json.format(msgspec.json.encode(settings)) + b"\n"


def format_toml(settings: Mapping[str, object]) -> bytes:
    """A key whose value is None is omitted."""
    return "".join(
        f"{key} = {format_toml_value(value)}\n"
        for key, value in settings.items()
        if value is not None
    ).encode()


def format_toml_value(value: object) -> str:
    """A struct becomes an inline table. Strings, numbers and lists are written as in JSON."""
    if isinstance(value, msgspec.Struct):
        fields = msgspec.structs.asdict(value).items()
        return "{" + ", ".join(f"{key} = {format_toml_value(x)}" for key, x in fields) + "}"
    if isinstance(value, list):
        return f"[{', '.join(map(format_toml_value, value))}]"
    return json.dumps(value, ensure_ascii=False)


def write_private_file(path: Path, content: bytes) -> None:
    write_atomically(path, content, 0o600)


def write_missing_file(path: Path, create_content: Callable[[], bytes]) -> bytes:
    """Return the content of `path`, after creating it if it does not exist."""
    if not path.exists():
        path.parent.mkdir(mode=0o700, exist_ok=True)
        write_private_file(path, create_content())
    return path.read_bytes()


def write_sketch_key(directory: Path) -> Path:
    """Return the workers' `sketch_key_file` in `directory`, after creating it if it is missing."""
    path = directory / "sketch.key"
    write_missing_file(path, lambda: f"{secrets.token_hex(32)}\n".encode())
    return path
