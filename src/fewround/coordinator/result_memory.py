"""The reservations that precede the load of saved results, and large requests and responses."""

import asyncio
from collections.abc import AsyncIterator, Callable, Iterable
from contextlib import asynccontextmanager

from fewround.coordinator.memory_account import MemoryKind, Reservation, get_memory_account
from fewround.store.repository import Repository

# The memory for each byte of JSON: the text, its objects, and what is derived from them.
DECODING_FACTOR = 5
# A client that has stalled for this long no longer holds up the transfers of others.
TRANSFER_TIMEOUT_SECONDS = 30.0


async def measure_results(repository: Repository, job_ids: Iterable[str]) -> int:
    """Return the bytes of the jobs' saved results. A job without one counts as 0."""
    return sum([await repository.measure_result(job_id) for job_id in job_ids])


@asynccontextmanager
async def reserve_decoding(byte_count: int, priority: int = 0) -> AsyncIterator[Reservation]:
    """Wait until `byte_count` bytes of JSON can be decoded. Uses must not be nested."""
    with Reservation(get_memory_account(), MemoryKind.DOCUMENT, priority) as reservation:
        await reservation.reserve_bytes(DECODING_FACTOR * byte_count)
        yield reservation


async def reserve_transfer(byte_count: int) -> Callable[[], None]:
    """Wait for `byte_count` bytes of memory, and return the function that releases them."""
    reservation = Reservation(get_memory_account(), MemoryKind.TRANSFER)
    try:
        await reservation.reserve_bytes(byte_count)
    except asyncio.CancelledError:
        reservation.reduce_bytes(0)
        raise
    loop = asyncio.get_running_loop()
    timer = loop.call_later(TRANSFER_TIMEOUT_SECONDS, reservation.reduce_bytes, 0)

    def release_bytes() -> None:
        timer.cancel()
        reservation.reduce_bytes(0)

    return release_bytes
