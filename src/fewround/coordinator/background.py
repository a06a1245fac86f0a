"""Work of a leader that no client awaits. Only the store's errors end the leadership."""

from collections.abc import Awaitable, Callable

from fewround import node
from fewround.coordinator.errors import LEADERSHIP_CODES, ApiError
from fewround.store.interface import (
    LeadershipLostError,
    StoreFormatError,
    StoreFullError,
    StoreUnavailableError,
)

LEADERSHIP_ERRORS = LeadershipLostError, StoreUnavailableError, StoreFullError


async def log_errors(name: str, run_work: Callable[[], Awaitable[object]]) -> None:
    await node.log_errors(name, run_work, _ends_leadership)


async def repeat_after_errors(name: str, run_work: Callable[[], Awaitable[object]]) -> None:
    await node.repeat_after_errors(name, run_work, _ends_leadership)


def _ends_leadership(error: Exception) -> bool:
    is_refused = isinstance(error, ApiError) and error.code in LEADERSHIP_CODES
    return is_refused or isinstance(error, (*LEADERSHIP_ERRORS, StoreFormatError))
