"""Rows whose sums equal those of a worker's rows, for every formula over the same columns."""

from collections.abc import Callable, Collection, Sequence, Set
from dataclasses import dataclass
from typing import TypeGuard

import numpy as np
from msgspec import structs

from fewround.expressions.nodes import list_columns
from fewround.model.design.design import Design
from fewround.model.design.encoding import compute_row_limit
from fewround.model.design.selection import restrict_column_types
from fewround.passes.layouts.parts import LayoutPart, PartEncoder
from fewround.passes.newton.sums import SumsRequest, Thinned
from fewround.passes.shared_cache import compute_key
from fewround.passes.zone_rules import list_zone_rules
from fewround.protocol.aggregate import Aggregate, merge_aggregates, pack_result, unpack_result
from fewround.protocol.messages import RowRange, count_rows


@dataclass(frozen=True, slots=True)
class RowLayout:
    source_row_count: int  # of the selected rows that it replaces
    parts: Collection[LayoutPart]
    sources: tuple[RowRange, ...] = ()  # the batch of each value of `SOURCE`, or of the first ones

    def count_rows(self) -> int:
        return sum(part.row_count for part in self.parts)

    def count_bytes(self) -> int:
        return sum(part.count_bytes() for part in self.parts)

    def estimate_cost(self) -> float:
        return sum(part.estimate_cost() for part in self.parts)

    def exclude_ranges(self, ranges: Set[RowRange]) -> "RowLayout | None":
        """Return it with zero weights in the rows of `ranges`, or None if it cannot find them."""
        is_selected = np.ones(2**8, np.uint8)
        for index, (block_id, start, stop) in enumerate(self.sources):
            is_selected[index] = not any(
                x == block_id and y <= start and stop <= z for x, y, z in ranges
            )
        row_count = count_rows(
            [x for x, y in zip(self.sources, is_selected, strict=False) if not y]
        )
        if row_count != count_rows(ranges):
            return None
        parts = tuple(part.select_sources(is_selected) for part in self.parts)
        return RowLayout(max(self.source_row_count - row_count, 0), parts)


def accepts_layouts(request: object) -> TypeGuard[SumsRequest]:
    """A sample and a fold are sets of the original rows, which a layout has merged."""
    return (
        isinstance(request, SumsRequest)
        and request.fold_count == 1
        and not compute_row_limit(request.design)  # a part is encoded whole
        and any(query.rows != "sample" for query in request.queries)
    )


def sum_layouts(
    request: SumsRequest,
    layouts: Sequence[RowLayout],
    check_interrupt: Callable[[], None],
    read_sample: Callable[[SumsRequest], Aggregate],
    read_others: Callable[[SumsRequest], Aggregate] | None = None,
) -> Aggregate | None:
    """Return the result of `request` for the rows of `layouts`, or None after an overflow.

    `read_others` adds the task's other rows. A sample belongs to all rows, and `read_sample`
    answers its queries.
    """
    sampled = tuple(query for query in request.queries if query.rows == "sample")
    others = tuple(query for query in request.queries if query.rows != "sample")
    exact = SumsRequest(request.design, None, tuple(structs.replace(x, rows=(0,)) for x in others))
    row_count = sum(layout.count_rows() for layout in layouts)
    result, omitted_count = exact.create_result(), 0
    share = max(x.rows.share if isinstance(x.rows, Thinned) else 1.0 for x in others)
    with np.errstate(all="ignore"), exact.accumulate(result, row_count) as add_batch:
        encoder = PartEncoder(request.design, not any(query.is_precise for query in others))
        for part in (part for layout in layouts for part in layout.parts):
            check_interrupt()
            thinned = part.thin_rows(share)
            omitted_count += part.row_count - thinned.row_count
            add_batch(encoder.encode_part(thinned))
    if any(query.overflow_count for query in result.queries):  # excluded rows may be the cause
        return None
    if request.thinned_share:
        source_row_count = sum(layout.source_row_count for layout in layouts)
        result.thinned_row_count = max(source_row_count - omitted_count, 0)
    if read_others:
        sampling = request.sampling if request.thinned_share else None
        aggregate = read_others(structs.replace(request, sampling=sampling, queries=others))
        if aggregate.errors:
            return aggregate
        aggregate = merge_aggregates([pack_result(result), aggregate])
        result = unpack_result(aggregate, exact.create_result())
    if sampled:
        sample_request = structs.replace(request, queries=sampled)
        if (aggregate := read_sample(sample_request)).errors:
            return aggregate
        sample = unpack_result(aggregate, sample_request.create_result())
        sums = iter(result.queries), iter(sample.queries)
        result.queries = tuple(next(sums[query.rows == "sample"]) for query in request.queries)
        result.sample_row_count = sample.sample_row_count
    return pack_result(result)


def is_linear_in_exposure(design: Design) -> bool:
    """Return whether every term of a zero response is proportional to its mean."""
    return design.specification.family == "poisson"


def compute_layout_key(design: Design) -> bytes:
    """Designs with one key share any layout that has their `list_predictor_columns`."""
    roles = restrict_column_types(design.roles)
    return compute_key(roles, list_zone_rules(roles), is_linear_in_exposure(design))


def list_predictor_columns(design: Design) -> frozenset[str]:
    expressions = [item.expression for item in design.factors]
    return frozenset(list_columns(*expressions, *(item.expression for item in design.variables)))
