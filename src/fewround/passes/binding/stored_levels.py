"""The binding of rows without a segment, from what a worker has stored for each batch."""

from collections.abc import Callable, Hashable, Iterable, Sequence

from msgspec import structs

from fewround.limits import MAXIMUM_LEVEL_COUNT
from fewround.model.design.design import Design
from fewround.passes.binding.batch_statistics import BatchStatistics, compute_batch_statistics
from fewround.passes.binding.level_entries import join_entries, list_entry_keys, split_result
from fewround.passes.binding.levels import (
    InputQuery,
    LevelsRequest,
    LevelsResult,
    resolve_roles,
)
from fewround.passes.binding.segment_levels import SegmentLevelsRequest
from fewround.passes.pilot.stored_rows import (
    HEADS,
    TAILS,
    get_entry_keys,
    has_events,
    thin_committed_batch,
)
from fewround.passes.pilot.stored_sample import (
    StoredPart,
    ThinnedPart,
    iterate_part_rows,
    iterate_parts,
)
from fewround.passes.shared_cache import SharedCache, compute_key
from fewround.protocol.aggregate import Aggregate, merge_aggregates, pack_result, unpack_result
from fewround.protocol.codec import create_decoder, encode_value
from fewround.protocol.rows import Batch, RowSource
from fewround.storage.disk_cache import DiskCache
from fewround.storage.records import MAXIMUM_KEPT_ROW_BYTES, MINIMUM_SEGMENT_ROWS

_MAXIMUM_ENTRY_COUNT = 256  # of one part
_STATISTICS = "statistics"
_decode_entries = create_decoder(dict[bytes, LevelsResult]).decode


class StoredLevelsRequest(SegmentLevelsRequest, frozen=True):
    """A task keeps the statistics of each batch: beyond the column cache, with thinned rows."""

    snapshot_row_count: int = 0  # set by `resume_program`

    def read_stored_result(self, source: RowSource, disk_cache: DiskCache) -> Aggregate | None:
        """Read only the inputs without a stored entry. Return None if the rows have an error."""
        keys, parts = list_entry_keys(self), iterate_parts(source, disk_cache)
        return self._merge_results(_summarize_part(self, keys, part) for part in parts)

    def read_cached_result(self, source: RowSource, cache: SharedCache) -> Aggregate | None:
        """Read only the batches that lack an entry. A new leader validates every model again."""
        keys = list_entry_keys(self)

        def summarize_rows(rows: RowSource, key: Hashable) -> LevelsResult | None:
            entries = _decode_entries(content) if (content := cache.get_value(key)) else {}
            if not entries.keys() >= set(keys):
                result = self.summarize_batches(rows.iterate_batches(self.list_columns(), True))
                if result.errors:
                    return None
                entries = dict(list(entries.items())[-_MAXIMUM_ENTRY_COUNT:])
                entries.update(zip(keys, split_result(self, result), strict=True))
                cache.put_value(key, encode_value(entries))
            return join_entries([entries[x] for x in keys])

        return self._merge_results(
            summarize_rows(rows, compute_key(keys[0], ranges))
            for rows, ranges, _ in iterate_part_rows(source)
        )

    def _merge_results(self, results: Iterable[LevelsResult | None]) -> Aggregate | None:
        total = pack_result(self.create_result())
        for result in results:
            if result is None:
                return None
            total = merge_aggregates([total, pack_result(result)])
        summaries = unpack_result(total, self.create_result()).summaries
        return None if any(len(x.levels) > MAXIMUM_LEVEL_COUNT for x in summaries) else total


def save_committed_batch(batch: Batch, disk_cache: DiskCache, snapshot_row_count: int) -> None:
    """Store the statistics and thinned rows of `batch`, so that the first fit decodes it once."""
    row_bytes = sum(column.values.itemsize for column in batch.columns.values())
    # Small files are merged differently for a fit. The rows of a wide table are slow to load.
    is_large = batch.row_count >= MINIMUM_SEGMENT_ROWS and not batch.merged_ranges
    if is_large and 0 < row_bytes <= MAXIMUM_KEPT_ROW_BYTES:
        head, tail = thin_committed_batch(batch, snapshot_row_count)
        values = {_STATISTICS: compute_batch_statistics(batch, head), HEADS: [head], TAILS: [tail]}
        for name, value in values.items():
            disk_cache.save_value(*get_entry_keys(batch.list_ranges(), name), value)


def _summarize_part(
    request: StoredLevelsRequest, keys: Sequence[bytes], part: StoredPart
) -> LevelsResult | None:
    """Columns that are read anyway are also thinned, so that the sample needs no other pass."""
    name = f"levels {keys[0].hex()}"
    stored = part.load_value(name, dict[bytes, LevelsResult]) or {}
    missing = {k: x for k, x in zip(keys[1:], request.queries, strict=True) if k not in stored}
    if stored and not missing:
        return join_entries([stored[key] for key in keys])

    def add_entries(
        queries: dict[bytes, InputQuery], summarize: Callable[[LevelsRequest], LevelsResult | None]
    ) -> bool:
        reduced = structs.replace(request, queries=tuple(queries.values()))
        if (result := summarize(reduced)) is None or result.errors:
            return False
        roles_entry, *entries = split_result(reduced, result)
        stored.setdefault(keys[0], roles_entry)
        stored.update(zip(queries, entries, strict=True))
        return True

    def read_rows(reduced: LevelsRequest) -> LevelsResult:
        return reduced.summarize_batches(part.rows.iterate_batches(reduced.list_columns(), True))

    statistics, thinned = _find_stored_rows(request, part)
    if statistics:
        if not (
            stored or add_entries({}, statistics.summarize_roles) or add_entries({}, read_rows)
        ):
            return None
        if stored[keys[0]].observation_count == statistics.row_count:
            known = {key: query for key, query in missing.items() if statistics.has_query(query)}
            add_entries(known, statistics.summarize_queries)
    missing = {key: query for key, query in missing.items() if key not in stored}
    if thinned and thinned.heads is None:
        batches = list(part.rows.iterate_batches(thinned.names, True))
        if not add_entries(missing, lambda reduced: reduced.summarize_batches(batches)):
            return None
        thinned.save_rows(batches, request.snapshot_row_count)
    elif (missing or not stored) and not add_entries(missing, read_rows):
        return None
    kept = dict(list(stored.items())[-_MAXIMUM_ENTRY_COUNT:]) | {keys[0]: stored[keys[0]]}
    part.save_value(name, kept)
    return join_entries([stored[key] for key in keys])


def _find_stored_rows(
    request: LevelsRequest, part: StoredPart
) -> tuple[BatchStatistics | None, ThinnedPart | None]:
    """Return the commit's statistics if its rows suit the model, or else the model's own rows."""
    assert request.specification is not None
    if request.roles.response is None:
        return None, None
    statistics = part.load_value(_STATISTICS, BatchStatistics)
    batches = [statistics] if statistics else part.rows.iterate_batches([], True)
    available = {name for batch in batches for name in batch.column_names}
    design = Design(
        specification=request.specification,
        factors=(),
        variables=(),
        terms=(),
        parameter_names=(),
        roles=resolve_roles(request.roles, available),
    )
    names = available.intersection(request.list_columns())
    if (
        statistics
        and names <= statistics.thinned_names
        and has_events(statistics.sparse_names, design)
    ):
        return statistics, None
    return None, ThinnedPart(part, design, names)
