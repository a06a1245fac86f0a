"""Offline checks of what a manifest says about stored sums."""

from collections.abc import Iterator

import numpy as np

from fewround.model.design.saved import convert_to_working, load_model
from fewround.model.design.strata import load_basis
from fewround.protocol.results import ExchangeEntry, FitManifest, FitResult

_ESTIMATE_TOLERANCE = 1e-7  # in working parameters; for the rounding of the coefficient transform


def check_stored_sums(result: FitResult) -> Iterator[str]:
    manifest = result.manifest
    for number, entry in enumerate(manifest.rounds, 1):
        yield from (f"Round {number}: {problem}" for problem in _check_reads(manifest, entry))
    for other in manifest.exchanges:
        yield from (f"Exchange {other.name}: {text}" for text in _check_reads(manifest, other))
    last = manifest.rounds[-1]
    if last.read_blocks is None or manifest.refit is None:
        return
    design = load_model(result)[0]
    loaded = manifest.refit.basis and load_basis(design, manifest.refit.basis)
    if not loaded:
        yield "The last round used stored sums, but the manifest has no basis for its design."
        return
    estimate = convert_to_working(design, np.array(last.estimate))
    if not np.abs(loaded[1].compute_displacement(loaded[0], estimate)).max() <= _ESTIMATE_TOLERANCE:
        yield "The last round's estimate is not that of its stored sums."


def _check_reads(manifest: FitManifest, entry: ExchangeEntry) -> Iterator[str]:
    indices, row_count = entry.read_blocks, entry.read_row_count
    if indices is None and row_count is None:
        return
    if manifest.refit is None:
        yield "it used stored sums, which only a refit may."
    if indices is None or row_count is None:
        yield "it has only one of read_blocks and read_row_count."
    elif len(set(indices)) < len(indices) or max(indices, default=-1) >= len(manifest.blocks):
        yield "a block that it read is repeated or not listed."
    elif not len(indices) <= row_count <= sum(manifest.blocks[i].row_count for i in indices):
        yield f"the {len(indices):,} blocks that it read do not have its {row_count:,} read rows."
