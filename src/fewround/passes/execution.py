"""The row loop of every pass."""

from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace
from functools import partial
from typing import Any

import numpy as np

import fewround.model.frozen_effects  # it defines the operator `later_period`
import fewround.model.scoring  # noqa: F401  # it defines the operator `predict`
from fewround.errors import RefusalError
from fewround.model.sketch import SketchKey
from fewround.passes.contract import (
    ColumnRequest,
    DesignRequest,
    JointRequest,
    SegmentRequest,
    split_rows,
)
from fewround.passes.inference.cluster_sketch import read_sketch_key
from fewround.passes.pilot.sampling import SampleRequest
from fewround.passes.pilot.tails import list_heavy_variables
from fewround.passes.row_cache import RowCache
from fewround.passes.sparse_rows import find_required_rows
from fewround.passes.stored_results import BlockRequest, run_block_request
from fewround.protocol.aggregate import Aggregate, DataError, merge_aggregates, pack_result
from fewround.protocol.exchange import Request
from fewround.protocol.rows import MERGED_ID_PREFIX, RowSource

_OVERFLOW = DataError(
    "invalid_value",
    "",
    "The sums exceed the range of float64. Check the response, the offset and the numeric "
    "columns for extreme values; an offset is on the scale of the link, such as log(exposure).",
)


def run_request(
    request: Request[Any],
    source: RowSource,
    cache: RowCache,
    get_key: Callable[[], SketchKey] = read_sketch_key,
) -> Aggregate:
    """Return the result of the rows of `source`. `cache` must belong to the same rows."""
    try:
        # An overflow is an outcome that each pass or its caller handles, not a fault.
        with np.errstate(all="ignore"):
            if isinstance(request, BlockRequest):
                aggregate = run_block_request(request, source)
            elif isinstance(request, JointRequest):
                run_pass = partial(run_request, source=source, cache=cache, get_key=get_key)
                aggregate = request.run_passes(source, run_pass)
            else:
                if isinstance(request, ColumnRequest):
                    request = request.bind_key(get_key)
                assert isinstance(request, ColumnRequest | DesignRequest)
                aggregate = _read_rows(request, source, cache)
    except RefusalError as error:
        reason = error.reason
        terms = reason.terms or [""]
        return Aggregate(errors=[DataError(reason.code, term, reason.message) for term in terms])
    if aggregate.errors or not aggregate.is_finite():
        return Aggregate(errors=aggregate.errors or [_OVERFLOW])
    return aggregate


def _read_rows(
    request: ColumnRequest[Any] | DesignRequest[Any], source: RowSource, cache: RowCache
) -> Aggregate:
    """Read the sparse table, the sample of the segments or the segments, and else the files."""
    if isinstance(request, ColumnRequest):
        read_files = partial(_read_columns, request, merges_blocks=request.merges_blocks)
    else:
        read_files = partial(_read_encoded_rows, request)
    design = request.get_selecting_design()
    if design and (rows := find_required_rows(source, design.roles, request.list_columns() or ())):
        with suppress(RefusalError):
            if not (aggregate := read_files(rows, cache.get_required_cache(rows))).errors:
                return aggregate
        return read_files(source, cache)
    if isinstance(request, SampleRequest) and request.sampling:
        if sample := cache.load_segment_sample(source, request.design, request.sampling):
            if request.sampling.has_exact_score:
                find = partial(cache.find_exact_scores, source, request.design, request.sampling)
                sample = replace(sample, find_exact_scores=find)
            request.add_sample(result := request.create_result(), sample, source.check_interrupt)
            aggregates = [pack_result(result)]
            if request.reads_all_rows or request.thinned_share:
                read_files = partial(_read_encoded_rows, request, adds_sample=False)
                aggregates.append(_read_segments(request, source, cache, read_files))
            return aggregates[-1] if aggregates[-1].errors else merge_aggregates(aggregates)
        return read_files(source, cache)
    # Only a heavy-tailed fit reads its sample again after a pass without one.
    if isinstance(request, DesignRequest) and not list_heavy_variables(request.design):
        cache.discard_sample()
    return _read_segments(request, source, cache, read_files)


def _read_segments(
    request: SegmentRequest[Any],
    source: RowSource,
    cache: RowCache,
    read_files: Callable[[RowSource, RowCache], Aggregate],
) -> Aggregate:
    """Return the result of the usable segments, merged with that of the other rows' files."""
    if request.get_segment_hints() is None:
        return read_files(source, cache)
    selections, others = split_rows(source, request.can_use_segment)
    if selections:
        with suppress(RefusalError):
            aggregate = request.read_segments(selections, source.check_interrupt)
            if not aggregate.errors and aggregate.is_finite():
                if not others.row_count:
                    return aggregate
                rest = read_files(others, cache.get_part_cache(others))
                return rest if rest.errors else merge_aggregates([aggregate, rest])
    return read_files(source, cache)


def _read_columns(
    request: ColumnRequest[Any], source: RowSource, cache: RowCache, merges_blocks: bool
) -> Aggregate:
    shared = cache.shared if merges_blocks else None
    if shared and (cached := request.read_cached_result(source, shared)):
        return cached
    result, names = request.create_result(), request.list_columns()
    if names is None:
        batches = source.iterate_batches([], merges_blocks)
        names = sorted({name for batch in batches for name in batch.column_names})
    with request.accumulate(result, source.row_count) as add_batch:
        for batch in cache.iterate_batches(source, names, merges_blocks):
            add_batch(batch)
    aggregate = pack_result(result)
    if any(error.block_id.startswith(MERGED_ID_PREFIX) for error in aggregate.errors):
        return _read_columns(request, source, cache, False)  # so that each error names its file
    return aggregate


def _read_encoded_rows(
    request: DesignRequest[Any], source: RowSource, cache: RowCache, adds_sample: bool = True
) -> Aggregate:
    result, design = request.create_result(), request.design
    if not isinstance(request, SampleRequest) or request.sampling is None:
        with request.accumulate(result, source.row_count) as add_batch:
            for _, batch in cache.iterate_encoded_batches(source, design, request.keeps_zero_rows):
                add_batch(batch)
        return pack_result(result)
    if request.reads_all_rows:
        with request.accumulate(result, source.row_count) as add_batch:
            if adds_sample:
                cache.load_sample(source, design, request.sampling, add_batch)
            else:
                for _, batch in cache.iterate_encoded_batches(source, design):
                    add_batch(batch)
    if adds_sample:
        sample = cache.load_sample(source, design, request.sampling)
        request.add_sample(result, sample, source.check_interrupt)
    if share := request.thinned_share:
        batches = cache.iterate_thinned_rows(source, design, request.sampling, share)
        request.add_thinned_rows(result, batches)
    return pack_result(result)
