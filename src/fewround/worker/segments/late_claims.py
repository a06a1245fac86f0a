"""Reuses a segment's predictors for a file that restates only its sparse columns.

The proof is a 128-bit digest of every other packed column, as decoded from the new file.
"""

from collections.abc import Iterable, Iterator, Sequence, Set
from contextlib import ExitStack
from dataclasses import dataclass, field

import msgspec
import numpy as np
import xxhash

from fewround.passes.pack_request import PackRequest
from fewround.protocol.messages import RowRange
from fewround.protocol.rows import Batch, Column
from fewround.segments.format import SegmentMismatchError
from fewround.segments.sparse import SparseTableWriter
from fewround.worker.segments.cache import NewSegment, SegmentCache
from fewround.worker.segments.records import SegmentRecord, SourceDigest
from fewround.worker.segments.residency import OpenSegment
from fewround.worker.segments.task_memory import DiskGuard

ColumnDigests = dict[str, bytes]  # of one batch, by name

_MINIMUM_SHARED_BYTES = 2**21  # a smaller sparse buffer is copied about as fast as it is shared


def digest_columns(batch: Batch, omitted_names: Set[str]) -> ColumnDigests:
    names = batch.columns.keys() - omitted_names
    return {name: _digest_column(batch.columns[name]) for name in names}


def combine_digests(batches: Sequence[ColumnDigests], names: Sequence[str]) -> SourceDigest | None:
    """Return None if a batch lacks the digest of one of `names`."""
    if not all(name in batch for batch in batches for name in names):
        return None
    digests = [[(name, batch[name]) for name in names] for batch in batches]
    first, whole = (msgspec.msgpack.encode(item) for item in (digests[:1], digests))
    return SourceDigest(xxhash.xxh3_128_digest(first), xxhash.xxh3_128_digest(whole))


def _digest_column(column: Column) -> bytes:
    digest = xxhash.xxh3_128()
    for name in Column.__slots__:
        value = getattr(column, name)
        if isinstance(value, np.ndarray) and value.dtype != object:
            digest.update(msgspec.msgpack.encode((value.dtype.str, len(value))))
            digest.update(np.ascontiguousarray(value).view(np.uint8).data)
        else:
            digest.update(
                ascii(value.tolist() if isinstance(value, np.ndarray) else value).encode()
            )
    return digest.digest()


def _overlaps(left: RowRange, right: RowRange) -> bool:
    return left[0] == right[0] and left[1] < right[2] and right[1] < left[2]


@dataclass(slots=True)
class _Rewrite:
    writer: SparseTableWriter
    new: NewSegment
    former: OpenSegment
    new_sources: dict[int, RowRange] = field(default_factory=dict)  # by the replaced index

    def get_digests(self, _: SegmentRecord) -> Sequence[SourceDigest | None]:
        return self.former.record.digests


class SparseRewriter:
    """Writes a new sparse table for each segment of which some sources are restated."""

    def __init__(
        self,
        cache: SegmentCache,
        records: Iterable[SegmentRecord],
        dataset: str,
        request: PackRequest,
        guard: DiskGuard,
        stack: ExitStack,
    ) -> None:
        self._cache, self._dataset, self._request = cache, dataset, request
        self._guard, self._stack = guard, stack
        # By digested columns, and then by the first batch's digest: the latest such source.
        self._sources: dict[tuple[str, ...], dict[bytes, tuple[SegmentRecord, int]]] = {}
        for record in sorted(records, key=lambda record: record.id):
            sources = self._sources.setdefault(record.digested_names, {})
            for index, digest in enumerate(record.digests):
                if digest:
                    sources[digest.first_batch] = record, index
        self._rewrites: dict[str, _Rewrite] = {}  # by the id of the former segment

    def find_source(
        self, rows: RowRange, first: Batch, digests: ColumnDigests
    ) -> tuple[SegmentRecord, int] | None:
        """Return a source that begins like `rows`, whose first batch has `digests`.

        Its segment has no row of `rows` yet, which it would otherwise count twice.
        """
        for names, sources in self._sources.items():
            digest = combine_digests([digests], names)
            if digest and (match := sources.get(digest.first_batch)):
                record, index = match
                _, start, stop = record.sources[index]
                rewrite = self._rewrites.get(record.id)
                replaced = rewrite.new_sources if rewrite else {}
                if (
                    not any(_overlaps(rows, x) for x in (*record.sources, *replaced.values()))
                    and stop - start == rows[2] - rows[1]
                    and tuple(first.column_names) == record.column_names
                    and index not in replaced
                ):
                    return match
        return None

    def replace_source(
        self,
        record: SegmentRecord,
        index: int,
        rows: RowRange,
        batches: Iterable[tuple[Batch, ColumnDigests]],
    ) -> bool:
        """Return False if the predictors differ after all. It may have read any of `batches`."""

        def iterate_verified_batches() -> Iterator[Batch]:
            all_digests = []
            for batch, digests in batches:
                all_digests.append(digests)
                yield batch
            if combine_digests(all_digests, record.digested_names) != record.digests[index]:
                raise SegmentMismatchError(f"The predictors of {rows} have changed.")

        if (rewrite := self._rewrites.get(record.id) or self._start_rewrite(record)) is None:
            return False
        try:
            rewrite.writer.replace_source(index, rows, iterate_verified_batches())
        except SegmentMismatchError:
            return False
        rewrite.new_sources[index] = rows
        return True

    def finish_segments(self) -> None:
        """A job waits for all but replicas, so those tables share their other rows for now."""
        for rewrite in self._rewrites.values():
            if rewrite.new_sources:
                is_large = rewrite.former.record.buffers[1].byte_count >= _MINIMUM_SHARED_BYTES
                may_share = is_large and not self._request.is_replica
                is_shared = may_share and rewrite.writer.share_kept_rows()
                self._finish_rewrite(rewrite, rewrite.former if is_shared else None)

    def purge_segment(self, record: SegmentRecord) -> None:
        """Replace `record` by a segment without the claims of its `replaced_sources`."""
        if rewrite := self._start_rewrite(record):
            self._finish_rewrite(rewrite, None)
            self._cache.remove_segments([record.id])

    def _finish_rewrite(self, rewrite: _Rewrite, shared: OpenSegment | None) -> None:
        rewrite.writer.finish()
        arguments = rewrite.new, self._dataset, self._request, rewrite.get_digests, shared
        self._cache.add_segment(*arguments)

    def _start_rewrite(self, record: SegmentRecord) -> _Rewrite | None:
        cache, is_replica = self._cache, self._request.is_replica
        if (base := cache.borrow_segment(record, self._guard)) is None:
            return None
        expected_bytes = record.byte_count - record.buffers[0].byte_count
        new = cache.create_segment(expected_bytes, is_replica, self._guard, self._stack, base)
        self._rewrites[record.id] = _Rewrite(
            SparseTableWriter(base.segment, new.sparse_file), new, base
        )
        return self._rewrites[record.id]
