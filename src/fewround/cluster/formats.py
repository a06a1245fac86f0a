"""Writing of configuration files, which hold tokens and keys."""

import secrets
from collections.abc import Callable, Mapping
from pathlib import Path

import msgspec
import tomlkit
from tomlkit.items import AoT, Array, Comment

from fewround.files import write_atomically


def format_json(settings: object) -> bytes:
    return msgspec.json.format(msgspec.json.encode(settings)) + b"\n"


def format_toml(settings: Mapping[str, object]) -> bytes:
    """Return one line for each setting whose value is not None."""
    return update_toml("", settings).encode()


def update_toml(text: str, settings: Mapping[str, object]) -> str:
    """Return `text` with the `settings` that are not None, keeping its other lines and comments.

    Raises `ValueError` if `text` is not TOML.
    """
    document = tomlkit.parse(text)
    for key, value in msgspec.to_builtins(_omit_none(settings)).items():
        if isinstance(document.get(key), AoT):  # a table also has the comments above the next one
            for table in document.pop(key):
                for _, item in table.value.body:
                    if isinstance(item, Comment):
                        document.add(item)
        document[key] = _create_inline_array(value) if isinstance(value, list) else value
    return tomlkit.dumps(document)


def _create_inline_array(values: list[object]) -> Array:
    """Unlike `[[key]]` tables, an inline array does not capture settings that are appended."""
    array = tomlkit.array()
    array.extend(_omit_none(value) if isinstance(value, dict) else value for value in values)
    return array


def _omit_none(settings: Mapping[str, object]) -> dict[str, object]:
    return {key: value for key, value in settings.items() if value is not None}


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
