"""The Poisson sums of each stratum of some rows, at the estimate of a basis."""

import math
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import replace
from typing import Any

import numpy as np
from msgspec import structs
from numpy.typing import NDArray

from fewround.columns.operations import find_nonzero_rows, get_float_values, get_values
from fewround.columns.operations import select_rows as select_column_rows
from fewround.columns.row_loops import find_true_indices
from fewround.columns.text import match_unicode_forms
from fewround.expressions.nodes import find_columns_by_reading
from fewround.kernels.likelihood import compute_saturated_log_likelihood
from fewround.kernels.selection import select_rows
from fewround.kernels.sums import compute_sums
from fewround.model.design.design import EncodedBatch
from fewround.model.design.encoding import Encoder, slice_batch
from fewround.model.design.strata import LabelColumn, SumsBasis
from fewround.model.families.families import get_family
from fewround.model.matrices import pack_triangle
from fewround.passes.encoded_rows import count_informative_rows
from fewround.protocol.aggregate import FloatArray, Label
from fewround.protocol.rows import Batch, Column

Stratum = tuple[LabelColumn, ...]

# The totals of all strata. The null model's are its gradient, Hessian and deviance.
INFORMATIVE_ROWS, SATURATED_LOG_LIKELIHOOD, ACTUAL, NULL_MODEL, TOTAL_COUNT = 0, 1, 2, 3, 6
# The sums of a stratum. The packed Hessian follows the gradient.
DEVIANCE, PEARSON, GRADIENT = range(3)

_SAMPLED_ROW_COUNT = 64  # evenly spaced rows from which `_group_rows` guesses the largest group
_MAXIMUM_CODE = 2**62
_MAXIMUM_STRATA_BYTES = 2**25
_STRATUM_OVERHEAD_BYTES = 512  # of its key and its array object


def exceeds_memory_limit(strata: Mapping[Any, FloatArray]) -> bool:
    """`strata` has the sums of each stratum."""
    stratum_bytes = next((sums.nbytes for sums in strata.values()), 0) + _STRATUM_OVERHEAD_BYTES
    return len(strata) * stratum_bytes > _MAXIMUM_STRATA_BYTES


class StratumAccumulator:
    def __init__(self, basis: SumsBasis) -> None:
        self.sums: dict[Stratum, FloatArray] = {}
        self.totals = np.zeros(TOTAL_COUNT)
        self._basis = basis
        self._family = get_family(basis.design.specification)

    def add_batch(self, batch: Batch, labels: Mapping[int, set[Label]]) -> bool:
        """Add validated rows. `labels` has their labels, by the index of a stratified factor.

        Return False if the basis does not apply to them, or if there are too many strata.
        """
        design, factors = self._basis.design, list(self._basis.design.factors)
        others: dict[int, list[Label]] = {}
        for index, found in labels.items():
            factor = factors[index]
            present = {factor.missing_label if label is None else label for label in found}
            matched = set(match_unicode_forms(present, factor.levels))
            is_legacy = find_columns_by_reading([factor.expression])[1]
            if is_legacy and matched != present:  # the other form may be a level of its own
                return False
            if extra := sorted(matched.difference(factor.levels), key=repr):
                others[index] = extra
                factors[index] = structs.replace(factor, levels=(*factor.levels, *extra))
        encoder = Encoder(structs.replace(design, factors=tuple(factors)), checks_values=False)
        return all(
            self._add_slice(encoder, x, others) for x in slice_batch(batch, encoder.row_limit)
        )

    def _add_slice(
        self, encoder: Encoder, batch: Batch, others: Mapping[int, Sequence[Label]]
    ) -> bool:
        rows, errors = encoder.encode_batch(batch)
        if errors or math.prod(len(extra) + 1 for extra in others.values()) > _MAXIMUM_CODE:
            return False
        if rows.row_count:
            self._add_totals(rows)
            for stratum, part in self._split_rows(rows, others):
                self._add_stratum(stratum, part)
                if exceeds_memory_limit(self.sums):
                    self.sums.clear()
                    return False
        return True

    def _add_totals(self, rows: EncodedBatch) -> None:
        indices = find_nonzero_rows(rows.response)
        responses = get_float_values(select_column_rows(rows.response, indices))
        if rows.weights is not None:
            responses = responses * get_float_values(select_column_rows(rows.weights, indices))
        self.totals[:NULL_MODEL] += (
            count_informative_rows(rows),
            compute_saturated_log_likelihood(self._family, 1.0, [rows]),
            responses.sum(),
        )

    def _add_stratum(self, stratum: Stratum, rows: EncodedBatch) -> None:
        basis = self._basis
        sums = compute_sums(
            basis.design, self._family, basis.estimate, [rows], null_intercept=basis.null_intercept
        )
        self.totals[NULL_MODEL:] += sums.null or 0.0
        scalars = sums.deviance, sums.pearson
        values = np.concatenate([scalars, sums.gradient, pack_triangle(sums.hessian)])
        self.sums[stratum] = self.sums.get(stratum, 0.0) + values

    def _split_rows(
        self, rows: EncodedBatch, others: Mapping[int, Sequence[Label]]
    ) -> Iterator[tuple[Stratum, EncodedBatch]]:
        """Yield the rows of each stratum, with the level indices of the core design."""
        columns = list(rows.factors)
        codes: dict[int, NDArray[Any]] = {}  # 0 for a common level, else 1 + the index in `others`
        constant: list[LabelColumn] = []
        for index, extra in others.items():
            common_count = len(self._basis.design.factors[index].levels)
            if not common_count and len(extra) == 1:
                constant.append((index, extra[0]))
                continue
            levels = np.arange(common_count + len(extra))
            row_codes = np.maximum(levels - common_count + 1, 0)
            codes[index] = get_values(_map_levels(columns[index], row_codes))
            columns[index] = _map_levels(columns[index], np.where(row_codes, 0, levels))
        rows = replace(rows, factors=tuple(columns))
        for row, part in _group_rows(rows, list(codes.values())):
            labels = [(i, others[i][values[row] - 1]) for i, values in codes.items() if values[row]]
            yield tuple(sorted(constant + labels)), part


def _map_levels(column: Column, targets: NDArray[Any]) -> Column:
    targets = targets.astype(np.min_scalar_type(len(targets)))
    dictionary = targets if column.dictionary is None else targets[column.dictionary]
    return Column("integer", column.values, dictionary)


def _group_rows(
    rows: EncodedBatch, codes: Sequence[NDArray[Any]]
) -> Iterator[tuple[int, EncodedBatch]]:
    """Yield each group of rows with equal `codes`, and the index of one of its rows.

    A group with most of the rows is not copied: the other rows get a weight of zero.
    """
    if not codes:
        yield 0, rows
        return
    sampled = np.arange(0, rows.row_count, rows.row_count // _SAMPLED_ROW_COUNT | 1)
    _, first, counts = np.unique(_join_codes(codes, sampled), return_index=True, return_counts=True)
    if 2 * counts.max() > len(sampled):
        row = int(sampled[first[counts.argmax()]])
        is_other = np.logical_or.reduce([values != values[row] for values in codes])
        indices = find_true_indices(is_other)
        weights = (~is_other).view(np.uint8)
        if rows.weights is not None:
            weights = weights * get_float_values(rows.weights)
        yield row, replace(rows, weights=Column("float", weights)) if len(indices) else rows
    else:
        indices = np.arange(rows.row_count, dtype=np.uint32)
    if len(indices):
        joined = _join_codes(codes, indices)
        order = np.argsort(joined, kind="stable")
        for group in np.split(indices[order], np.flatnonzero(np.diff(joined[order])) + 1):
            yield int(group[0]), select_rows(rows, group)


def _join_codes(codes: Sequence[NDArray[Any]], indices: NDArray[Any]) -> NDArray[Any]:
    """Return one code for each of the rows at `indices`, in a type that sorts quickly."""
    selected = [values[indices] for values in codes]
    sizes = [int(values.max()) + 1 for values in selected]
    joined = np.zeros(len(indices), np.min_scalar_type(math.prod(sizes)))
    for values, size in zip(selected, sizes, strict=True):
        joined = joined * size + values
    return joined
