"""A configuration file whose tokens a running node reads again when it changes."""

import asyncio
import errno
from collections.abc import Callable
from pathlib import Path
from typing import Generic, NamedTuple, TypeVar

import structlog

_POLL_SECONDS = 0.5
_RESOURCE_ERRORS = (errno.EMFILE, errno.ENFILE, errno.ENOMEM)

logger = structlog.get_logger()

_Configuration = TypeVar("_Configuration")


class TokenFile(NamedTuple, Generic[_Configuration]):
    path: Path
    # Returns the node's configuration with the file's present tokens, or raises `ValueError`.
    load_configuration: Callable[[], _Configuration]


async def watch_token_file(
    file: TokenFile[_Configuration] | None,
    apply_configuration: Callable[[_Configuration], None],
    record_validity: Callable[[bool], None] = lambda _: None,
    retain_tokens: Callable[[str], None] = lambda _: None,
) -> None:
    """Apply each content of `file` that lasts for one poll, so that a partial copy is skipped.

    `retain_tokens` gets the text of an invalid file, which is empty if the file is unreadable.
    """
    record_validity(True)
    handled: bytes | str | None = None
    previous = handled
    while file:
        await asyncio.sleep(_POLL_SECONDS)
        if (content := await asyncio.to_thread(_read_content, file.path)) is None:
            continue
        if content == previous and content != handled:
            configuration, problem = None, ""
            try:
                configuration = await asyncio.to_thread(file.load_configuration)
            except ValueError as error:
                problem = str(error)
            if content == await asyncio.to_thread(_read_content, file.path):
                handled = content
                record_validity(configuration is not None)
                if configuration is None:
                    logger.error("token_file_invalid", path=str(file.path), error=problem)
                    text = content.decode(errors="replace") if isinstance(content, bytes) else ""
                    retain_tokens(text)
                else:
                    apply_configuration(configuration)
        previous = content


def _read_content(path: Path) -> bytes | str | None:
    """Return the file's bytes, why it is unreadable, or None if this process lacks a resource."""
    try:
        return path.read_bytes()
    except OSError as error:
        return None if error.errno in _RESOURCE_ERRORS else str(error)
