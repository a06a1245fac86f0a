"""How a pass charges the tables that it derives from a part. See journal/worker-memory.md."""

import itertools
import threading
from collections.abc import Hashable, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager, nullcontext
from contextvars import ContextVar
from typing import Any, NamedTuple
from weakref import WeakKeyDictionary

from fewround.errors import RefusalError
from fewround.segments.format import Part

UNCHARGED_CACHE_BYTES = 2**26  # of a `PartCache`; they are within the allowance of its core
_UNCHARGED_RESERVATION_BYTES = 2**25  # likewise
_DEFAULT_AVAILABLE_BYTES = 2**30
_MAXIMUM_VALUE_COUNT = 4  # of a part


class MemoryLimitError(RefusalError):
    """The pass must read the rows in a way that needs less memory."""


class CachedValue(NamedTuple):
    value: Any
    byte_count: int
    model_key: Hashable  # equal for the values that one pass uses


class PartCache:
    """Thread-safe. A value may refer to the arrays of its part, so it is freed with the part."""

    def __init__(self) -> None:
        self._values = WeakKeyDictionary[Part, dict[Hashable, tuple[int, CachedValue]]]()
        self._clock = itertools.count()
        self._lock = threading.Lock()

    def pop_value(self, part: Part, key: Hashable) -> CachedValue | None:
        with self._lock:
            return self._values.get(part, {}).pop(key, (0, None))[1]

    def put_value(self, part: Part, key: Hashable, value: CachedValue) -> None:
        with self._lock:
            values = self._values.setdefault(part, {})
            values[key] = next(self._clock), value
            if len(values) > _MAXIMUM_VALUE_COUNT:
                del values[next(iter(values))]

    def count_bytes(self) -> int:
        with self._lock:
            return sum(x.byte_count for items in self._values.values() for _, x in items.values())

    def evict_values(self, limit_bytes: int) -> int:
        """Return the bytes that remain.

        The least recently used model goes first. Of one model, the latest value goes first, so
        that repeated passes over more than fits find the same share each time.
        """
        if (used_bytes := self.count_bytes()) <= limit_bytes:
            return used_bytes
        with self._lock:
            entries = [
                (*x, items, key) for items in self._values.values() for key, x in items.items()
            ]
            entries.sort(key=lambda entry: entry[0])
            use_times = {value.model_key: time for time, value, _, _ in entries}
            entries.sort(key=lambda entry: (use_times[entry[1].model_key], -entry[0]))
            used_bytes = sum(entry[1].byte_count for entry in entries)
            for _, value, items, key in entries:
                if used_bytes > limit_bytes:
                    del items[key]
                    used_bytes -= value.byte_count
        return used_bytes


class MemoryAccount:
    """The fixed limits of a process that has no cache. A worker's core has a subclass."""

    def __init__(self) -> None:
        self.part_cache = PartCache()

    @contextmanager
    def activate(self) -> Iterator[None]:
        """Charge the calling thread's `Reservation`s to this account."""
        token = _CURRENT.set(self)
        try:
            yield
        finally:
            _CURRENT.reset(token)

    def count_available_bytes(self) -> int:
        """Return the most that a pass may add to the reservations."""
        return _DEFAULT_AVAILABLE_BYTES

    def reserve_tables(self, byte_count: int) -> AbstractContextManager[None]:
        return nullcontext()

    def charge_part_cache(self) -> None:
        """Evict whatever must give way after `part_cache` has grown."""
        self.part_cache.evict_values(UNCHARGED_CACHE_BYTES)


class Reservation(ExitStack):
    """Bytes of the active account, until the context ends."""

    def __init__(self) -> None:
        super().__init__()
        self._account, self._byte_count = get_memory_account(), 0

    def add_bytes(self, byte_count: int) -> None:
        """Call it before the allocation. It may raise `MemoryLimitError`."""
        excess_bytes = min(byte_count, self._byte_count + byte_count - _UNCHARGED_RESERVATION_BYTES)
        if excess_bytes > 0:
            if excess_bytes > (available_bytes := self._account.count_available_bytes()):
                message = f"A table needs {excess_bytes} bytes, and {available_bytes} are free."
                raise MemoryLimitError("limit_exceeded", message)
            self.enter_context(self._account.reserve_tables(excess_bytes))
        self._byte_count += byte_count


_CURRENT = ContextVar("memory_account", default=MemoryAccount())  # noqa: B039
get_memory_account = _CURRENT.get
