"""The items that one task has read from segments that exceed the cache."""

import threading
from collections.abc import Callable, Hashable, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager, nullcontext
from contextvars import ContextVar
from dataclasses import dataclass, field
from typing import Any

from fewround.worker.priority import QueueEntry

_KEPT_BYTES = 2**25  # apart from the latest item
_POLL_SECONDS = 0.02

# Returns a context that waits for the core, and applies the timeout of a disk access to its body.
DiskGuard = Callable[[], AbstractContextManager[None]]


@dataclass(slots=True)
class MemoryLock:
    """One job's task at a time may hold large items, so that paused tasks do not add up theirs."""

    lock: threading.Lock = field(default_factory=threading.Lock)
    holder: QueueEntry | None = None


class TaskMemory:
    def __init__(
        self,
        lock: MemoryLock | None,
        entry: QueueEntry,
        reserve_memory: Callable[[int], AbstractContextManager[object]],
    ) -> None:
        """`lock` is that of the core. A build has none, since it must pause for jobs."""
        self._reserve_memory, self._reservation = reserve_memory, ExitStack()  # of a large item
        self.guard: DiskGuard = nullcontext
        self.has_lock = False  # the task must not pause while this is True
        self._lock, self._entry = lock, entry
        self._items: dict[Hashable, tuple[Any, int]] = {}  # with their bytes, oldest first

    @contextmanager
    def activate(self, guard: DiskGuard) -> Iterator[None]:
        """Serve the calling thread's reads."""
        self.guard, token = guard, _CURRENT.set(self)
        try:
            yield
        finally:
            _CURRENT.reset(token)
            self.guard = nullcontext  # `guard` refers to this object, which would be a cycle
            self._items.clear()
            self._reservation.close()
            if self._lock and self.has_lock:
                self._lock.lock.release()

    def load_item(self, key: Hashable, byte_count: int, read_item: Callable[[], Any]) -> Any:
        if key not in self._items:
            while sum(size for _, size in self._items.values()) > _KEPT_BYTES:
                del self._items[next(iter(self._items))]
            self._reservation.close()
            if byte_count > _KEPT_BYTES:
                if self._lock and not self.has_lock:
                    self._acquire_lock(self._lock)
                self._reservation.enter_context(self._reserve_memory(byte_count))
            self._items[key] = read_item(), byte_count
        return self._items[key][0]

    def _acquire_lock(self, lock: MemoryLock) -> None:
        """The timeout of a read applies only while a cancelled holder is stuck in its own."""
        while not self.has_lock:
            with self.guard():
                while not (is_acquired := lock.lock.acquire(timeout=_POLL_SECONDS)):
                    self._entry.check_cancellation()
                    if not (lock.holder and lock.holder.is_cancelled):
                        break
                self.has_lock = is_acquired
        lock.holder = self._entry


_CURRENT = ContextVar[TaskMemory]("task_memory")
get_task_memory = _CURRENT.get
