"""Layouts that do not fit in the column cache, as temporary entries of the disk cache.

See journal/columns-on-disk.md.
"""

import secrets
import weakref
from collections.abc import Callable, Iterator, Set
from dataclasses import dataclass, replace
from typing import Any, cast

from fewround.passes.layouts.parts import LayoutPart
from fewround.passes.layouts.row_layout import RowLayout
from fewround.protocol.messages import RowRange, count_rows
from fewround.storage.disk_cache import TEMPORARY_PREFIX
from fewround.storage.timed_loads import DiskKeys, TimedLoads, TimedValue, exceeds_page_cache

# The seconds of decoding that one byte of a layout saves, if no rows are merged.
_BYTE_SECONDS = 2e-9


class MissingPartError(Exception):
    """An entry of a layout has been evicted or damaged."""


class _StoredPart(TimedValue, frozen=True):
    part: LayoutPart


class _PartFiles:
    """The entries are deleted with this object, so never while a task reads them."""

    def __init__(self, loads: TimedLoads, block_id: str, part_count: int) -> None:
        name = f"{TEMPORARY_PREFIX}{secrets.token_hex(16)}"
        self.loads = loads
        self.keys: list[DiskKeys] = [(block_id, f"{name} {index}") for index in range(part_count)]
        weakref.finalize(self, loads.disk_cache.remove_values, self.keys)


@dataclass(frozen=True, slots=True)
class _LoadedParts:
    """Each iteration loads one part at a time."""

    files: _PartFiles
    sources: tuple[RowRange, ...]
    excluded_ranges: Set[RowRange] = frozenset()

    def __iter__(self) -> Iterator[LayoutPart]:
        loads, all_keys = self.files.loads, self.files.keys
        for index, keys in enumerate(all_keys):
            if (stored := loads.load_value(keys, _StoredPart)) is None:
                raise MissingPartError
            loads.prefetch_values(all_keys[index + 1 : index + 2])
            layout = RowLayout(0, (stored.part,), self.sources)
            selected = (
                layout.exclude_ranges(self.excluded_ranges) if self.excluded_ranges else layout
            )
            assert selected is not None
            yield from selected.parts


@dataclass(frozen=True, slots=True, kw_only=True)
class StoredLayout(RowLayout):
    files: _PartFiles
    row_count: int
    cost: float

    def count_rows(self) -> int:
        return self.row_count

    def estimate_cost(self) -> float:
        """An iteration over `parts` would load them all."""
        return self.cost

    def has_all_parts(self) -> bool:
        """A load deletes a damaged part."""
        return all(self.files.loads.disk_cache.has_value(*keys) for keys in self.files.keys)

    def exclude_ranges(self, ranges: Set[RowRange]) -> "StoredLayout | None":
        selected = RowLayout(self.source_row_count, (), self.sources).exclude_ranges(ranges)
        if selected is None:
            return None
        parts = cast(Any, _LoadedParts(self.files, self.sources, ranges))
        return replace(self, source_row_count=selected.source_row_count, parts=parts)


def save_layout(
    layout: RowLayout,
    ranges: Set[RowRange],
    streamed_row_count: int,
    loads: TimedLoads,
    check_interrupt: Callable[[], None],
) -> StoredLayout | None:
    """Return None if the disk is full, or too slow for the layouts of `streamed_row_count` rows."""
    files, row_count = _PartFiles(loads, min(ranges)[0], len(layout.parts)), count_rows(ranges)
    needs_device_timing = exceeds_page_cache(layout.count_bytes() * streamed_row_count / row_count)
    block_ids = {rows[0] for rows in ranges}
    for keys, part in zip(files.keys, layout.parts, strict=True):
        check_interrupt()
        seconds = _BYTE_SECONDS * part.count_bytes() * row_count / layout.count_rows()
        if not loads.save_value(keys, _StoredPart(part, decoding_seconds=seconds), block_ids):
            return None
        if (
            needs_device_timing
            and keys == files.keys[0]
            and not loads.is_device_faster([keys], _StoredPart)
        ):
            return None
    parts = cast(Any, _LoadedParts(files, layout.sources))
    return StoredLayout(
        layout.source_row_count,
        parts,
        layout.sources,
        files=files,
        row_count=layout.count_rows(),
        cost=layout.estimate_cost(),
    )
