"""The items that one task has read from segments that exceed the cache."""

import threading
from collections.abc import Callable, Hashable, Iterator
from contextlib import AbstractContextManager, contextmanager
from contextvars import ContextVar
from typing import Any

_KEPT_BYTES = 2**25  # apart from the latest item
_POLL_SECONDS = 0.02

# Returns a context that waits for the core, and applies the timeout of a disk access to its body.
DiskGuard = Callable[[], AbstractContextManager[None]]


class TaskMemory:
    """One job's task at a time may hold large items, so that paused tasks do not add up theirs."""

    def __init__(
        self, lock: "threading.Lock | None", check_cancellation: Callable[[], None]
    ) -> None:
        """`lock` is that of the core. A build has none, since its memory includes one item."""
        self.guard: DiskGuard
        self.has_lock = False  # the task must not pause while this is True
        self._lock, self._check_cancellation = lock, check_cancellation
        self._items: dict[Hashable, tuple[Any, int]] = {}  # with their bytes, oldest first

    @contextmanager
    def activate(self, guard: DiskGuard) -> Iterator[None]:
        """Serve the calling thread's reads."""
        self.guard, token = guard, _CURRENT.set(self)
        try:
            yield
        finally:
            _CURRENT.reset(token)
            self._items.clear()
            if self._lock and self.has_lock:
                self._lock.release()

    def load_item(self, key: Hashable, byte_count: int, read_item: Callable[[], Any]) -> Any:
        if key not in self._items:
            while sum(size for _, size in self._items.values()) > _KEPT_BYTES:
                del self._items[next(iter(self._items))]
            if self._lock and not self.has_lock and byte_count > _KEPT_BYTES:
                with self.guard():
                    while not self._lock.acquire(timeout=_POLL_SECONDS):
                        self._check_cancellation()
                    self.has_lock = True
            self._items[key] = read_item(), byte_count
        return self._items[key][0]


_CURRENT = ContextVar[TaskMemory]("task_memory")
get_task_memory = _CURRENT.get
