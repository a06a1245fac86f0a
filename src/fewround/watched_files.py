"""A configuration file whose tokens a running node reads again when it changes."""

import asyncio
from collections.abc import Callable
from pathlib import Path
from typing import Generic, NamedTuple, TypeVar

import structlog

_POLL_SECONDS = 0.5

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
) -> None:
    """Apply each content of `file` that lasts for one poll, so that a partial copy is skipped.

    The earlier tokens stay while the file is invalid or unreadable.
    """
    record_validity(True)
    handled: bytes | str | None = None
    previous = handled
    while file:
        await asyncio.sleep(_POLL_SECONDS)
        content = await asyncio.to_thread(_read_content, file.path)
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
                else:
                    apply_configuration(configuration)
        previous = content


def _read_content(path: Path) -> bytes | str:
    """Return the file's bytes, or the reason why it is unreadable."""
    try:
        return path.read_bytes()
    except OSError as error:
        return str(error)
