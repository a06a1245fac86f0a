"""Rows whose sums equal those of a worker's rows, for every formula over the same columns."""

from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass, replace
from typing import TypeGuard

import numpy as np
from msgspec import structs

from fewround.columns.construction import count_column_bytes, slice_column
from fewround.expressions.nodes import list_columns
from fewround.model.design.column_types import copy_column_types
from fewround.model.design.design import Design, EncodedBatch, Roles
from fewround.model.design.encoding import Encoder
from fewround.model.design.selection import restrict_column_types
from fewround.passes.newton.sums import SumsRequest
from fewround.passes.pilot.stored_sample import check_data_errors
from fewround.passes.shared_cache import compute_key
from fewround.protocol.aggregate import Aggregate, pack_result, unpack_result
from fewround.protocol.rows import Batch, Column

_BATCH_ROW_COUNT = 2**20

Columns = Mapping[str | int, Column]  # by the name of a stored column, or by one of `_ROLES`
RESPONSE, EXPOSURE, OFFSET, WEIGHTS = _ROLES = range(4)


@dataclass(frozen=True, slots=True)
class LayoutPart:
    """Selected rows. `where` has been applied, and the roles have been evaluated."""

    row_count: int
    columns: Columns  # always with `WEIGHTS`; without `RESPONSE` if that is zero

    def count_bytes(self) -> int:
        return sum(map(count_column_bytes, self.columns.values()))


@dataclass(frozen=True, slots=True)
class RowLayout:
    source_row_count: int  # of the selected rows that it replaces
    parts: tuple[LayoutPart, ...]

    def count_rows(self) -> int:
        return sum(part.row_count for part in self.parts)

    def count_bytes(self) -> int:
        return sum(part.count_bytes() for part in self.parts)

    def iterate_batches(self, design: Design) -> Iterator[EncodedBatch]:
        roles = copy_column_types(Roles(), design.roles)
        encoder = Encoder(structs.replace(design, roles=roles), checks_values=False)
        for part in self.parts:
            for start in range(0, part.row_count, _BATCH_ROW_COUNT):
                stop = min(start + _BATCH_ROW_COUNT, part.row_count)
                yield _encode_rows(encoder, part.columns, start, stop)


def _encode_rows(encoder: Encoder, columns: Columns, start: int, stop: int) -> EncodedBatch:
    stored = {name: slice_column(columns[name], start, stop) for name in encoder.column_names}
    batch, errors = encoder.encode_batch(Batch("", start, stop - start, stored, tuple(stored)))
    check_data_errors(errors)
    response, exposure, offset, weights = (
        slice_column(columns[role], start, stop) if role in columns else None for role in _ROLES
    )
    response = response or batch.response
    return replace(batch, response=response, exposure=exposure, offset=offset, weights=weights)


def accepts_layouts(request: object) -> TypeGuard[SumsRequest]:
    """A sample and a fold are sets of the original rows, which a layout has merged."""
    return (
        isinstance(request, SumsRequest)
        and request.fold_count == 1
        and any(query.rows != "sample" for query in request.queries)
    )


def sum_layouts(
    request: SumsRequest,
    layouts: Sequence[RowLayout],
    check_interrupt: Callable[[], None],
    read_sample: Callable[[SumsRequest], Aggregate],
) -> Aggregate:
    """A query of thinned rows gets the sums of all. `read_sample` answers those of the sample."""
    sampled = tuple(query for query in request.queries if query.rows == "sample")
    others = tuple(structs.replace(x, rows=(0,)) for x in request.queries if x.rows != "sample")
    exact, row_count = (
        SumsRequest(request.design, None, others),
        sum(x.count_rows() for x in layouts),
    )
    result = exact.create_result()
    with np.errstate(all="ignore"), exact.accumulate(result, row_count) as add_batch:
        for layout in layouts:
            for batch in layout.iterate_batches(request.design):
                check_interrupt()
                add_batch(batch)
    if request.thinned_share:
        result.thinned_row_count = sum(layout.source_row_count for layout in layouts)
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
    return compute_key(restrict_column_types(design.roles), is_linear_in_exposure(design))


def list_predictor_columns(design: Design) -> frozenset[str]:
    expressions = [item.expression for item in design.factors]
    return frozenset(list_columns(*expressions, *(item.expression for item in design.variables)))
