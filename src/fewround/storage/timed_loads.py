"""Loads from the disk cache that replace decoding, while they are faster than it.

See journal/columns-on-disk.md.
"""

import resource
import time
from collections.abc import Iterable, Sequence
from typing import TypeVar

import psutil
from msgspec import Struct

from fewround.resources import read_memory_limit
from fewround.storage.disk_cache import DiskCache

DiskKeys = tuple[str, str]  # a block id and a key

_QUOTA_SHARE = 0.75  # the rest is for samples, which save more time for each byte
_MAXIMUM_CREDIT_SECONDS = 0.1  # so a disk that becomes slow costs this much, and one more load
_RETRY_SHARE = 0.02  # of the decoding time, which is spent on trying a slow disk again
_PAGE_CACHE_SHARE = 0.25  # of the memory; no more is assumed to stay in the page cache


class TimedValue(Struct, frozen=True, kw_only=True):
    decoding_seconds: float  # that a load saves


_Value = TypeVar("_Value", bound=TimedValue)


class _WaitTimer:
    """Measures the time for which this thread does not run, so it omits page faults."""

    def __init__(self) -> None:
        self._input_count = resource.getrusage(resource.RUSAGE_THREAD).ru_inblock
        self._start_offset = time.perf_counter() - time.thread_time()

    def get_seconds(self) -> float:
        return time.perf_counter() - time.thread_time() - self._start_offset

    def has_read_device(self) -> bool:
        return resource.getrusage(resource.RUSAGE_THREAD).ru_inblock > self._input_count


class TimedLoads:
    """Thread-safe, as an update only affects an estimate."""

    def __init__(self, disk_cache: DiskCache) -> None:
        self.disk_cache = disk_cache
        self._uses_device = False  # False while the entries are in the page cache
        # The decoding time that loads have saved, minus their waits for the device.
        self._credit_seconds = _MAXIMUM_CREDIT_SECONDS

    @property
    def has_credit(self) -> bool:
        return self._credit_seconds > 0

    def save_value(self, keys: DiskKeys, value: TimedValue, block_ids: Iterable[str] = ()) -> bool:
        return self.disk_cache.save_value(*keys, value, _QUOTA_SHARE, block_ids)

    def load_value(self, keys: DiskKeys, value_type: type[_Value]) -> _Value | None:
        value, gain_seconds = self._time_load(keys, value_type)
        self._add_credit(gain_seconds if value else 0.0)
        return value

    def prefetch_values(self, all_keys: Iterable[DiskKeys]) -> None:
        if self._uses_device:
            timer = _WaitTimer()
            for keys in all_keys:
                self.disk_cache.prefetch_value(*keys)
            self._uses_device = timer.has_read_device()
            self._add_credit(-timer.get_seconds())

    def record_decoding(self, seconds: float) -> None:
        self._add_credit(_RETRY_SHARE * seconds)

    def is_device_faster(self, all_keys: Sequence[DiskKeys], value_type: type[_Value]) -> bool:
        """Evict the entries from the page cache, and time their loads."""
        for keys in all_keys:
            self.disk_cache.evict_pages(*keys)
        return sum(self._time_load(keys, value_type)[1] for keys in all_keys) > 0

    def _time_load(self, keys: DiskKeys, value_type: type[_Value]) -> tuple[_Value | None, float]:
        """Also return the seconds that the load has gained."""
        timer = _WaitTimer()
        value = self.disk_cache.load_value(*keys, value_type)
        self._uses_device |= timer.has_read_device()
        wait_seconds = timer.get_seconds() if self._uses_device else 0.0
        return value, (value.decoding_seconds if value else 0.0) - wait_seconds

    def _add_credit(self, seconds: float) -> None:
        credit_seconds = max(self._credit_seconds + seconds, -_MAXIMUM_CREDIT_SECONDS / 2)
        self._credit_seconds = min(credit_seconds, _MAXIMUM_CREDIT_SECONDS)


def exceeds_page_cache(byte_count: float) -> bool:
    available_bytes = psutil.virtual_memory().available
    return bool(byte_count > min(available_bytes, _PAGE_CACHE_SHARE * read_memory_limit()))
