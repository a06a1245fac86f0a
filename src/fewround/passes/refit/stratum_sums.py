"""The Poisson sums of each stratum of some rows, at the estimate of a basis."""

import math
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import replace
from typing import Any

import numpy as np
from msgspec import structs
from numpy.typing import NDArray

from fewround.columns.operations import get_float_values, get_values
from fewround.columns.row_loops import find_true_indices
from fewround.columns.text import match_unicode_forms
from fewround.errors import RefusalError
from fewround.expressions.nodes import find_columns_by_reading
from fewround.kernels.selection import select_rows
from fewround.kernels.sums import Sums, compute_sums
from fewround.model.design.design import Design, EncodedBatch
from fewround.model.design.strata import LabelColumn, SumsBasis
from fewround.model.families.families import get_family
from fewround.model.matrices import pack_triangle
from fewround.passes.merged_rows import iterate_encoded_rows
from fewround.protocol.aggregate import FloatArray, Label
from fewround.protocol.rows import Batch, Column

Stratum = tuple[LabelColumn, ...]

NULL_SUM_COUNT = 3  # the null model's gradient, Hessian and deviance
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
    def __init__(self, basis: SumsBasis, subtracts_zeros: bool = False) -> None:
        """`subtracts_zeros` is as in `SumsAccumulator`."""
        self._subtracts_zeros = subtracts_zeros
        self.sums: dict[Stratum, FloatArray] = {}
        self.null_sums = np.zeros(NULL_SUM_COUNT)
        self.basis = basis
        self._family = get_family(basis.design.specification)

    def extend_design(
        self, labels: Mapping[int, set[Label]]
    ) -> tuple[Design, dict[int, list[Label]]] | None:
        """Return the core design with the other `labels` as its last levels, and those labels.

        `labels` has those of the rows, by the index of a stratified factor. Return None if the
        basis does not apply to them.
        """
        design, factors = self.basis.design, list(self.basis.design.factors)
        others: dict[int, list[Label]] = {}
        for index, found in labels.items():
            factor = factors[index]
            present = {factor.missing_label if label is None else label for label in found}
            matched = set(match_unicode_forms(present, factor.levels))
            is_legacy = find_columns_by_reading([factor.expression])[1]
            if is_legacy and matched != present:  # the other form may be a level of its own
                return None
            if extra := sorted(matched.difference(factor.levels), key=repr):
                others[index] = extra
                factors[index] = structs.replace(factor, levels=(*factor.levels, *extra))
        if math.prod(len(extra) + 1 for extra in others.values()) > _MAXIMUM_CODE:
            return None
        return structs.replace(design, factors=tuple(factors)), others

    def add_batch(
        self, batch: Batch, labels: Mapping[int, set[Label]], counts: FloatArray | None = None
    ) -> bool:
        """Add validated rows, each `counts` times. `labels` is the argument of `extend_design`.

        Return False if the basis does not apply to them, or if there are too many strata.
        """
        if (extended := self.extend_design(labels)) is None:
            return False
        design, others = extended
        try:
            for _, rows, row_counts in iterate_encoded_rows(design, [(batch, counts)]):
                for stratum, part in self._split_rows(_multiply_weights(rows, row_counts), others):
                    self._add_rows(stratum, part)
                    if exceeds_memory_limit(self.sums):
                        self.sums.clear()
                        return False
        except RefusalError:
            return False
        return True

    def add_sums(self, stratum: Stratum, sums: Sums) -> None:
        self.null_sums += sums.null or 0.0
        scalars = sums.deviance, sums.pearson
        values = np.concatenate([scalars, sums.gradient, pack_triangle(sums.hessian)])
        self.sums[stratum] = self.sums.get(stratum, 0.0) + values

    def subtract_sums(self, other: "StratumAccumulator") -> bool:
        """Return False if the difference has lost more digits than `MERGING_FACTOR` allows."""
        self._add_strata(other, -1.0)
        return bool((other._sum_losses() <= self._sum_losses()).all())

    def add_differences(self, other: "StratumAccumulator") -> bool:
        """Like `subtract_sums`, for the addends of one that `subtracts_zeros`."""
        former_losses = self._sum_losses()
        self._add_strata(other, 1.0)
        return bool((former_losses <= 2 * self._sum_losses()).all())

    def _add_strata(self, other: "StratumAccumulator", sign: float) -> None:
        self.null_sums += sign * other.null_sums
        for stratum, sums in other.sums.items():
            self.sums[stratum] = self.sums.get(stratum, 0.0) + sign * sums

    def _sum_losses(self) -> FloatArray:
        """Return the deviance and the Pearson sum of all strata."""
        return sum((sums[:GRADIENT] for sums in self.sums.values()), np.zeros(GRADIENT))

    def _add_rows(self, stratum: Stratum, rows: EncodedBatch) -> None:
        basis = self.basis
        sums = compute_sums(
            basis.design,
            self._family,
            basis.estimate,
            [rows],
            null_intercept=basis.null_intercept,
            subtracts_zeros=self._subtracts_zeros,
        )
        self.add_sums(stratum, sums)

    def _split_rows(
        self, rows: EncodedBatch, others: Mapping[int, Sequence[Label]]
    ) -> Iterator[tuple[Stratum, EncodedBatch]]:
        """Yield the rows of each stratum, with the level indices of the core design."""
        columns = list(rows.factors)
        codes: dict[int, NDArray[Any]] = {}  # 0 for a common level, else 1 + the index in `others`
        constant: list[LabelColumn] = []
        for index, extra in others.items():
            common_count = len(self.basis.design.factors[index].levels)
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


def _multiply_weights(rows: EncodedBatch, counts: FloatArray | None) -> EncodedBatch:
    if counts is None:
        return rows
    weights = counts if rows.weights is None else counts * get_float_values(rows.weights)
    return replace(rows, weights=Column("float", weights))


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
