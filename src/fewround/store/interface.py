"""The key-value store with leadership that SQLite and etcd implement."""

from collections.abc import AsyncIterator, Awaitable, Callable, Mapping, Sequence
from typing import Protocol

from msgspec import Struct

# The limits of one write. etcd accepts 1.5 MiB and 128 operations, and adds some of its own.
MAXIMUM_WRITE_BYTES = 2**20
MAXIMUM_WRITE_KEY_COUNT = 100


class Offer(Struct, frozen=True):
    """How well a leader serves. A standby that would serve far better takes its leadership."""

    worker_count: int  # those that it hears
    cpu_share: float | None = None  # of one core; None unless the leader is slow
    store_seconds: float = 0.0  # of its fastest recent read


AcceptOffer = Callable[[Offer], Awaitable[bool]]  # whether this standby should lead


class StoreError(Exception):
    """The store cannot do what was requested."""


class LeadershipLostError(StoreError):
    """The leadership has ended, or a write's outcome is unknown. All state must be loaded again."""


class StoreFullError(StoreError):
    """The store has no space. Nothing was written."""


class StoreUnavailableError(StoreError):
    """A read failed. It can be retried."""


class StoreFormatError(StoreError):
    """The content cannot be used: another format version, corruption or a partial restore."""


class StoreCorruptionError(StoreFormatError):
    """The entry `key` is damaged or missing."""

    def __init__(self, key: str, cause: object) -> None:
        self.key = key
        self.description = f"entry {key} is corrupt: {cause}"
        super().__init__(f"The store's {self.description}. Restore a backup.")


class ConflictError(StoreError):
    """A write contradicts what is saved, or the store's limits. Nothing was written."""


class Store(Protocol):
    """Ordered ASCII keys with binary values, and at most one writer at a time."""

    has_write_limit: bool  # whether a write above `MAXIMUM_WRITE_BYTES` can be rejected
    election_count: int  # of the store's own members, at the last read; each extends all leases

    @property
    def leadership_number(self) -> int:
        """The number of times that this object has acquired leadership."""

    async def acquire_leadership(self, name: str, accept_offer: AcceptOffer | None = None) -> None:
        """End the current leadership, if any, and block until this process leads a new one."""

    async def offer_leadership(self, offer: Offer | None) -> None:
        """Let a standby take over if its `accept_offer` agrees. None withdraws the offer."""

    async def probe_store(self) -> None:
        """Make one small read, which waits behind no other request of this process."""

    async def wait_for_leadership_loss(self) -> None:
        """Block until the current leadership is known to have ended."""

    async def confirm_leadership(self) -> None:
        """Return only if no other leader has begun before this call."""

    async def close(self) -> None:
        """Give up leadership and release all resources. The object can lead again."""

    def iterate_range(
        self, start: str, stop: str, page_size: int
    ) -> AsyncIterator[list[tuple[str, bytes]]]:
        """Yield pages of the entries with `start <= key < stop`, all from one point in time.

        Leadership is not required.
        """

    async def check_capacity(self, byte_count: int) -> None:
        """Raise `StoreFullError` unless `byte_count` bytes fit once all entries are deleted."""

    async def write(
        self,
        leadership_number: int,
        values: Mapping[str, bytes],
        deleted_prefixes: Sequence[str] = (),
        *,
        use_reserve: bool = False,
    ) -> None:
        """Apply the changes atomically and durably, if `leadership_number` is still current.

        No key in `values` may have one of the `deleted_prefixes`. `use_reserve` admits a small
        write to a full store, so that a leadership can begin and jobs can be deleted.
        """


def get_prefix_stop(prefix: str) -> str:
    """Return the exclusive upper bound of the keys that begin with `prefix`."""
    return prefix + "\x7f"
