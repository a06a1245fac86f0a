"""The sums of each stratum of a segment's rows. The fused kernel sums the common levels."""

import dataclasses
from collections.abc import Callable, Mapping

import numpy as np
from msgspec.structs import replace

from fewround.columns.operations import get_values
from fewround.errors import RefusalError
from fewround.expressions.nodes import list_columns
from fewround.kernels.fused.accumulator import SegmentAccumulator
from fewround.kernels.sums import Sums, SumsOptions
from fewround.lru import LruCache
from fewround.model.design.column_types import copy_column_types
from fewround.model.design.design import Design, Roles
from fewround.model.design.encoding import Encoder
from fewround.model.design.strata import SumsBasis
from fewround.model.families.families import get_family
from fewround.passes.contract import SegmentSelection
from fewround.passes.entry_conditions import create_entry_batch
from fewround.passes.merged_rows import has_sparse_input
from fewround.passes.refit.stratum_sums import StratumAccumulator
from fewround.passes.shared_cache import compute_key
from fewround.passes.sparse_rows import (
    clear_sparse_columns,
    has_sparse_response,
    iterate_sparse_rows,
    list_role_names,
)
from fewround.passes.zone_rules import list_zone_rules
from fewround.protocol.aggregate import Label
from fewround.protocol.datasets import RowRange
from fewround.segments.format import SPARSE_ROLES
from fewround.segments.reader import iterate_merged_batches
from fewround.segments.statistics import Mask

# They outlive a segment, which a worker replaces for late claims. Each has some tens of kilobytes.
_SLOT_SUMS = LruCache[bytes, Sums](2**25, lambda sums: sums.hessian.nbytes + 2**10)


def add_segment_strata(
    accumulator: StratumAccumulator,
    selection: SegmentSelection,
    labels: Mapping[int, set[Label]],
    check_interrupt: Callable[[], None],
    reused_ranges: list[RowRange],
) -> bool:
    """Like `StratumAccumulator.add_batch`. A `RefusalError` means that the files must be read.

    It appends to `reused_ranges` the sources whose merged rows had cached sums.
    """
    basis, segment = accumulator.basis, selection.segment
    if (extended := accumulator.extend_design(labels)) is None:
        return False
    has_other_labels = _find_other_sources(basis, *extended, selection)
    names = [name for name in Encoder(basis.design).column_names if name in segment.roles]
    keeps_slots = has_sparse_response(segment, basis.design.roles) and not has_sparse_input(
        segment, basis.design
    )
    if (is_common := selection.is_selected & ~has_other_labels).any():
        common = dataclasses.replace(selection, is_selected=is_common)
        if keeps_slots:
            sums = _load_slot_sums(basis, common, check_interrupt, reused_ranges)
        else:
            sums = _sum_rows(basis, common, check_interrupt)
        accumulator.add_sums((), sums)
    if has_other_labels.any():
        for batch, counts in iterate_merged_batches(segment, has_other_labels, names):
            check_interrupt()
            if not accumulator.add_batch(batch, labels, counts):
                return False
    # The rows whose claims the sums still lack.
    others = selection if keeps_slots else SegmentSelection(segment, has_other_labels)
    sparse_names = list_role_names(segment, names, *SPARSE_ROLES)
    # If only the response has a default, a claim changes no Hessian, and one pass suffices.
    corrections = StratumAccumulator(basis, subtracts_zeros=keeps_slots)
    for batch in iterate_sparse_rows(others, sparse_names, names, check_interrupt):
        if not (keeps_slots or accumulator.add_batch(batch, labels)):
            return False
        rows = batch if keeps_slots else clear_sparse_columns(segment, batch)
        if not corrections.add_batch(rows, labels):
            return False
    correct_sums = accumulator.add_differences if keeps_slots else accumulator.subtract_sums
    if not correct_sums(corrections):
        raise RefusalError("invalid_value", "The sparse rows dominate the sums.")
    return True


def _load_slot_sums(
    basis: SumsBasis,
    selection: SegmentSelection,
    check_interrupt: Callable[[], None],
    reused_ranges: list[RowRange],
) -> Sums:
    """Return the sums of the merged rows without their claims, which late claims do not change."""
    roles = basis.design.roles
    key = compute_key(
        selection.slots_id, selection.is_selected.tobytes(), basis, list_zone_rules(roles)
    )
    if not selection.slots_id or (sums := _SLOT_SUMS.get_value(key)) is None:
        sums = _sum_rows(
            replace(basis, design=_omit_response(basis.design)), selection, check_interrupt
        )
        if selection.slots_id:
            _SLOT_SUMS.put_value(key, sums)
    else:
        reused_ranges += selection.ranges
    return sums


def _omit_response(design: Design) -> Design:
    """Return a design that the models of all perils have in common, so that they share plans."""
    design = replace(design, roles=replace(design.roles, response=None))
    roles = copy_column_types(design.roles, design.roles, Encoder(design).column_names)
    return replace(design, specification=replace(design.specification, formula=""), roles=roles)


def _sum_rows(
    basis: SumsBasis, selection: SegmentSelection, check_interrupt: Callable[[], None]
) -> Sums:
    options = SumsOptions(True, False, basis.null_intercept, False)
    family = get_family(basis.design.specification)
    fused = SegmentAccumulator(basis.design, family, basis.estimate, options)
    fused.add_segment(selection.segment, selection.is_selected, check_interrupt)
    return fused.compute_sums()


def _find_other_sources(
    basis: SumsBasis, design: Design, others: Mapping[int, list[Label]], selection: SegmentSelection
) -> Mask:
    """Return the selected sources that may have one of `others`, the labels that are not common.

    `design` has them as its last levels. Only a period tells one source from another.
    """
    segment, is_selected = selection.segment, selection.is_selected
    has_label = np.zeros(len(is_selected), np.bool_)
    if not others:
        return has_label
    factors = tuple(design.factors[index] for index in others)
    names = list_columns(*(factor.expression for factor in factors))
    if list_role_names(segment, names, "entry") != names:
        return is_selected
    is_entry_selected = segment.select_entries(is_selected)
    roles = Roles(column_types=design.roles.column_types)
    # An entry that `where` excludes may have any label, and counts as common.
    factors = tuple(replace(factor, fallback_index=0) for factor in factors)
    encoder = Encoder(replace(design, factors=factors, variables=(), roles=roles), False)
    rows, errors = encoder.encode_batch(create_entry_batch(segment, is_entry_selected, names))
    if errors:
        return is_selected
    for index, column in zip(others, rows.factors, strict=True):
        is_other = get_values(column) >= len(basis.design.factors[index].levels)
        has_label[segment.entries.source_indices[is_entry_selected][is_other]] = True
    return has_label
