"""The JSON Lines form of a delivery: a header, and then one change on each line."""

import io
import re
from collections.abc import Iterator, Mapping
from functools import partial
from typing import Any, BinaryIO, Literal

import msgspec
from msgspec import Struct
from msgspec.structs import astuple, replace

from fewround.errors import suggest_match
from fewround.limits import MAXIMUM_DELIVERY_CHANGE_COUNT
from fewround.protocol.deliveries import Addition, Delivery, check_delivery_name
from fewround.protocol.schema import parse_definition

FORMAT_VERSION = 1
MAXIMUM_LINE_LENGTH = 2**20
MAXIMUM_PATH_LENGTH = 4096

_CHANGE_FIELDS = ("additions", "removals", "removed_copies", "remove_globs", "optional_globs")
_UNWRITTEN_FIELDS = (*_CHANGE_FIELDS, "reverts", "lacks_end_line")
_HEADER_KEYS = (
    "format",
    *(name for name in Delivery.__struct_fields__ if name not in _UNWRITTEN_FIELDS),
    "has_end_line",
)
_BLOCK_ID = re.compile(r"[0-9a-fA-F]{32}")
_INVALID_COMPONENTS = frozenset({"", ".", ".."})
_CHANGE_FORMS = '{"add": ID, "path": PATH}, {"remove": ID}, {"remove_glob": GLOB} or {"end": true}'
_NAME_RULE = "must have 1 to 200 characters, no '/' or control character, and no leading '.'"


class DeliveryFormatError(ValueError):
    """A delivery is malformed. For a file, the message names the line."""


class _Change(Struct, omit_defaults=True, forbid_unknown_fields=True, gc=False):
    add: str | None = None
    remove: str | None = None
    remove_glob: str | None = None
    path: str | None = None
    end: Literal[True] | None = None
    missing_ok: bool | None = None
    remove_copy: str | None = None


_decode_change = msgspec.json.Decoder(_Change).decode


def encode_delivery(delivery: Delivery, removed_paths: Mapping[str, str] = {}) -> Iterator[bytes]:
    """Yield the lines of `delivery`. `removed_paths` has labels for the ids of its removals.

    The header announces the last line, so that a reader detects a truncated file.
    """
    header = msgspec.to_builtins(replace(delivery, **dict.fromkeys(_CHANGE_FIELDS, ())))
    header = {key: value for key, value in header.items() if key not in _UNWRITTEN_FIELDS}
    encode = msgspec.json.Encoder().encode
    yield encode({"format": FORMAT_VERSION, **header, "has_end_line": True}) + b"\n"
    optional_globs = set(delivery.optional_globs)
    for glob in delivery.remove_globs:
        yield encode(_Change(remove_glob=glob, missing_ok=glob in optional_globs or None)) + b"\n"
    for block_id in delivery.removals:
        yield encode(_Change(remove=block_id, path=removed_paths.get(block_id))) + b"\n"
    for copy in delivery.removed_copies:
        yield encode(_Change(remove_copy=copy.block_id, path=copy.path)) + b"\n"
    for addition in delivery.additions:
        yield encode(_Change(add=addition.block_id, path=addition.path)) + b"\n"
    yield encode(_Change(end=True)) + b"\n"


def decode_delivery(
    stream: BinaryIO, file_name: str, maximum_change_count: int = MAXIMUM_DELIVERY_CHANGE_COUNT
) -> Delivery:
    """Return the delivery in `stream`, or raise `DeliveryFormatError` with `file_name`."""
    text = io.TextIOWrapper(stream, "utf-8-sig", "surrogateescape")
    header, needs_end_line, has_ended, line_number = None, False, False, 0
    additions: list[Addition] = []
    removals: list[str] = []
    copies: list[Addition] = []
    globs: list[str] = []
    optional_globs: list[str] = []
    try:
        for line in iter(partial(text.readline, MAXIMUM_LINE_LENGTH + 1), ""):
            line_number += 1
            if len(line) > MAXIMUM_LINE_LENGTH:
                raise ValueError(f"it is longer than {MAXIMUM_LINE_LENGTH:,} characters")
            if line.isspace():
                continue
            if header is None:
                header, needs_end_line = _parse_header(line)
                continue
            match astuple(_parse_change(line)):  # class patterns would take twice as long
                case block_id, None, None, path, None, None, None if (
                    block_id is not None and path is not None
                ):
                    additions.append(Addition(_parse_block_id(block_id), parse_path(path)))
                case None, block_id, None, _, None, None, None if block_id is not None:
                    removals.append(_parse_block_id(block_id))
                case None, None, glob, None, None, missing_ok, None if glob:
                    globs.append(glob)
                    optional_globs += [glob] if missing_ok else ()
                case None, None, None, path, None, None, block_id if block_id and path:
                    copies.append(Addition(_parse_block_id(block_id), parse_path(path)))
                case None, None, None, None, True, None, None:
                    has_ended = True
                case _:
                    raise ValueError(f"expected one of {_CHANGE_FORMS}")
            if len(additions) + len(removals) + len(copies) + len(globs) > maximum_change_count:
                raise ValueError(
                    f"a commit can have at most {MAXIMUM_DELIVERY_CHANGE_COUNT:,} changes"
                )
    except (ValueError, RecursionError) as error:
        problem = _describe_error(error)
        raise DeliveryFormatError(f"{file_name}, line {line_number}: {problem}.") from None
    finally:
        text.detach()
    if header is None:
        raise DeliveryFormatError(f"{file_name}, line 1: expected a header, but the file is empty.")
    if not has_ended and (needs_end_line or header.row_count is None):
        cause = (
            " that its header announces, so it is truncated. Copy or create it again."
            if needs_end_line
            else ", and has no `row_count`, so it may be truncated. Have the producer write that "
            "line last."
        )
        problem = f'the file ends without the line {{"end": true}}{cause}'
        raise DeliveryFormatError(f"{file_name}, line {line_number}: {problem}")
    return replace(
        header,
        additions=tuple(additions),
        removals=tuple(removals),
        removed_copies=tuple(copies),
        remove_globs=tuple(globs),
        optional_globs=tuple(optional_globs),
        lacks_end_line=not has_ended,
    )


def create_header(fields: Mapping[str, Any]) -> Delivery:
    """Return a delivery with `fields`, or raise `DeliveryFormatError` with the field."""
    try:
        delivery = msgspec.convert(fields, Delivery)
        check_header(delivery)
    except ValueError as error:
        raise DeliveryFormatError(_describe_error(error)) from None
    return delivery


def check_header(delivery: Delivery) -> None:
    """Raise `ValueError` unless the fields of `delivery` are valid, beyond their types."""
    check_delivery_name(delivery.name)
    for text in delivery.column_types.values():
        parse_definition(text)
    if delivery.name is None and delivery.parent is None:  # either prevents a second commit
        raise ValueError('the header needs a `name`, such as "2030-01-31"')
    if delivery.name and delivery.name == delivery.previous:
        raise ValueError(f"`previous` must differ from the name {delivery.name!r}")
    if delivery.part_index >= delivery.part_count:
        raise ValueError(
            f"`part_index` counts from 0, so it must be below `part_count` "
            f"({delivery.part_count}), not {delivery.part_index}"
        )


def parse_path(text: str) -> str:
    """Return the path of an addition without a leading "./", or raise `ValueError`."""
    path = text.removeprefix("./")
    if len(path) > MAXIMUM_PATH_LENGTH:
        raise ValueError(f"`path` is longer than {MAXIMUM_PATH_LENGTH:,} characters")
    if "\0" in path or not _INVALID_COMPONENTS.isdisjoint(path.split("/")):
        raise ValueError(
            "`path` must name a file relative to the dataset's directory, such as "
            f"'month=1/part-0.parquet', not {text!r}"
        )
    return path


def _parse_header(line: str) -> tuple[Delivery, bool]:
    """Return the delivery without its changes, and whether the file must have an end line."""
    fields = msgspec.json.decode(line)
    if not isinstance(fields, dict) or "format" not in fields:
        raise ValueError('expected a header such as {"format": 1, "dataset": "d", "name": "n"}')
    if (version := fields.pop("format")) != FORMAT_VERSION:
        raise ValueError(f"`format` must be the number {FORMAT_VERSION}, not {version!r:.40}")
    for key in fields:
        if key in (*_Change.__struct_fields__, *_CHANGE_FIELDS):
            raise ValueError(f"`{key}` is in the header. Put each change on a line of its own")
        if key not in _HEADER_KEYS:
            raise ValueError(f"unknown field {key!r:.80}.{suggest_match(key[:80], _HEADER_KEYS)}")
    if not isinstance(has_end_line := fields.pop("has_end_line", False), bool):
        raise ValueError("`has_end_line` must be true or false")
    return create_header(fields), has_end_line


def _parse_change(line: str) -> _Change:
    try:
        return _decode_change(line)
    except msgspec.ValidationError as error:
        if "unknown field `format`" in str(error):
            raise ValueError("it is a second header. Pass each delivery as its own file") from None
        raise ValueError(f"{error}; expected one of {_CHANGE_FORMS}") from None


def _parse_block_id(text: str) -> str:
    if not _BLOCK_ID.fullmatch(text):
        raise ValueError(
            f"expected a block id of 32 hexadecimal digits, as `fewround block list` prints it, "
            f"not {text!r:.80}"
        )
    return text.lower()


def _describe_error(error: Exception) -> str:
    message = str(error).rstrip(".")
    if isinstance(error, UnicodeError):
        return "it is not UTF-8 text. Save the file with that encoding"
    if isinstance(error, RecursionError):
        return "its JSON is nested too deeply"
    if match := re.search(r"matching regex .* at `\$\.(name|previous)`", message):
        return f"`{match[1]}` {_NAME_RULE}"
    if re.search(r"matching regex .* at `\$\.dataset`", message):
        return "`dataset` must be a dataset's name, of letters, digits, '_', '.' and '-'"
    if isinstance(error, msgspec.DecodeError) and not isinstance(error, msgspec.ValidationError):
        return f"expected one complete JSON object on each line ({message})"
    return message.replace(" - at `$.", " in `")
