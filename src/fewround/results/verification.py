"""Offline checks of a result: row coverage, round tokens, and agreement between its figures."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator

import numpy as np

from fewround.errors import RefusalError, abbreviate_names
from fewround.model.design.saved import convert_to_working, load_model, load_saved_specification
from fewround.model.design.strata import load_basis
from fewround.model.design.wide_terms import split_design
from fewround.protocol.limits import (
    LIMIT_TITLES,
    clip_ratio,
    compute_delivery_ratio,
    create_limit,
    list_limits,
)
from fewround.protocol.results import (
    NORMAL_QUANTILE,
    Coefficient,
    ExchangeEntry,
    FitManifest,
    FitResult,
    NewBlocks,
    RecomputationResult,
    RefitChanges,
    RoundEntry,
    exponentiate,
)
from fewround.protocol.tokens import compute_estimate_digest
from fewround.results.checksums import CHECKSUM_PROBLEM, has_wrong_checksum
from fewround.results.manifests import compute_row_digest

_ESTIMATE_TOLERANCE = 1e-7  # in working parameters; for the rounding of the coefficient transform


DRIFT_MEASUREMENT_ERROR = 0.02  # relative: the second-order term of the dense pass's last step
EXACT_FIT_TOLERANCE = 1e-9  # relative to the largest coefficient
STANDARD_ERROR_TOLERANCE = 0.01  # relative
_SKETCH_DEVIATION_COUNT = 5.0  # by which the standard errors of two sketches may differ
# The robust error of a level with one row is 0 at the pooled fit, so it has no relative error.
_FROZEN_TOLERANCE = 1e-10  # relative; two sums of the same rows' deviances differ by rounding
_NEGLIGIBLE_ERROR = 0.1  # in model-based standard errors
DEVIANCE_RELATIVE_TOLERANCE = 1e-5
DEVIANCE_ABSOLUTE_TOLERANCE = 0.02


def verify_result(result: FitResult, recomputation: RecomputationResult | None = None) -> list[str]:
    """Return a sentence for each problem of a complete fit, and of its `recomputation`."""
    problems = [*_check_totals(result), *verify_figures(result)]
    problems += (
        _check_limits(result.changes, bool(result.model.mean_bounds)) if result.changes else ()
    )
    for number, entry in enumerate(result.manifest.rounds, 1):
        problems += [f"Round {number}: {problem}" for problem in _check_round(result, entry)]
    if recomputation is not None:
        problems += _check_recomputation(result, recomputation)
    if not problems and any(map(has_wrong_checksum, filter(None, (result, recomputation)))):
        problems.append(CHECKSUM_PROBLEM)  # any other problem is more specific
    return problems


def verify_figures(result: FitResult) -> list[str]:
    """Return the problems of the coefficients and the model, from which rates are computed."""
    problems = list(_check_coefficients(result))
    try:
        if result.model.remove_attachments() != load_saved_specification(result):
            problems.append("The model is not that of the design.")
        problems += check_stored_sums(result)
    except RefusalError as error:
        problems.append(str(error))
    return problems


def measure_differences(fit: FitResult, recomputation: RecomputationResult) -> dict[str, float]:
    """Return the drift, the standard errors' largest relative error and the deviance's error."""
    pairs = list(zip(fit.coefficients, recomputation.coefficients, strict=True))
    scale = _get_error_scale(fit, recomputation)
    units = recomputation.model_standard_errors or [b.standard_error for _, b in pairs]
    rows = [(a, b, unit) for (a, b), unit in zip(pairs, units, strict=True)]
    return {
        "drift": max(abs(a.estimate - b.estimate) / unit for a, b, unit in rows) / scale,
        "standard_error": max(
            0.0
            if a.standard_error is None
            else abs(a.standard_error / scale - b.standard_error)
            / max(b.standard_error, _NEGLIGIBLE_ERROR * unit)
            for a, b, unit in rows
        ),
        "deviance": abs(fit.deviance - recomputation.deviance),
    }


def _get_error_scale(fit: FitResult, recomputation: RecomputationResult) -> float:
    """Return the factor that converts recomputed standard errors to the conventions of `fit`.

    Release 0.2.0 counted rows with zero weight, and estimated a negative binomial's dispersion.
    """
    pearson, degrees_of_freedom = recomputation.pearson_chi2, fit.residual_degrees_of_freedom
    is_former_estimate = fit.observation_count is None and fit.dispersion != 1
    if not (is_former_estimate and pearson and degrees_of_freedom > 0):
        return 1.0
    return math.sqrt(pearson / degrees_of_freedom / recomputation.dispersion)


def _check_totals(result: FitResult) -> Iterator[str]:
    manifest, diagnostics = result.manifest, result.manifest.diagnostics
    total = manifest.snapshot_row_count
    block_row_count = sum(block.row_count for block in manifest.blocks)
    if len(manifest.blocks) > manifest.block_count:
        yield f"More blocks are listed than the {manifest.block_count:,} of the snapshot."
    if block_row_count > total or (block_row_count < total and not manifest.is_compact):
        yield f"The blocks have {block_row_count:,} rows, but the snapshot has {total:,}."
    if result.row_count + manifest.excluded_row_count != total:
        yield (
            f"{result.row_count:,} fitted and {manifest.excluded_row_count:,} excluded rows are not"
            f" the {total:,} rows of the snapshot."
        )
    counts = Counter(block.id for block in manifest.blocks if block.row_count)
    if repeated := [block.path for block in manifest.blocks if counts[block.id] > 1]:
        yield f"A block is listed more than once: {abbreviate_names(repeated)}."
    if diagnostics.round_count != len(manifest.rounds):
        yield f"{len(manifest.rounds)} of the fit's {diagnostics.round_count} rounds are listed."
    if len({entry.token for entry in manifest.rounds}) < len(manifest.rounds):
        yield "Two rounds have the same token."
    if not 0 <= diagnostics.drift_bound <= diagnostics.tolerance:
        yield (
            f"The drift bound {diagnostics.drift_bound:g} is not within the tolerance"
            f" {diagnostics.tolerance:g}."
        )


def _check_limits(changes: RefitChanges, has_mean_bounds: bool) -> Iterator[str]:
    blocks, limits = changes.new_blocks, list_limits(changes)
    values = (changes.delivery_rate_changes or {}).values()
    is_listed = {
        "column_means": has_mean_bounds,
        "delivery_rate_change": limits[-1].name == "delivery_rate_change",
    }
    names = [name for name in LIMIT_TITLES if is_listed.get(name, True)]
    if changes.limits and [limit.name for limit in limits] != names:
        yield "`changes.limits` does not list each limit once."
    rate_bound = changes.max_rate_change
    for limit in limits:
        value, bound = {
            "mean_rate_change": (changes.rate_change, rate_bound),
            "rms_rate_change": (limit.value, rate_bound),
            "delivery_ratio": (compute_delivery_ratio(blocks), limit.bound),
            "column_means": (limit.value if limit.means or limit.value is None else 0, 0),
            "delivery_rate_change": (limit.value if limit.value in values else 0, rate_bound),
        }[limit.name]
        expected = create_limit(limit.name, value, bound)
        is_missing = bound is None and changes.max_rate_change is not None and blocks is not None
        if is_missing or (limit.value, limit.bound, limit.status) != (
            value,
            bound,
            expected.status,
        ):
            yield f"The value, bound and status of the limit `{limit.name}` contradict the figures."
    if changes.exceeds_max_rate_change != any(limit.status == "broken" for limit in limits):
        yield "`changes.exceeds_max_rate_change` contradicts the limits."
    if blocks and not _has_consistent_ratio(blocks):
        yield "The totals, the ratio and the range of `changes.new_blocks` disagree."


def _has_consistent_ratio(blocks: NewBlocks) -> bool:
    ratio = blocks.actual / blocks.expected if blocks.expected > 0 else None
    if ratio is None or blocks.lower is None or blocks.upper is None:
        return blocks.ratio == ratio
    return blocks.ratio == ratio and blocks.lower <= clip_ratio(ratio) <= blocks.upper


def _check_coefficients(result: FitResult) -> Iterator[str]:
    covariance = [[value or 0.0 for value in row] for row in result.covariance or ()]
    errors = [entry.standard_error or 0.0 for entry in result.coefficients]
    variances = [row[index] for index, row in enumerate(covariance)]
    variances += [error * error for error in errors[len(covariance) :]]  # those of wide terms
    if inconsistent := [
        entry.name
        for index, entry in enumerate(result.coefficients)
        if not _is_consistent(entry, variances[index])
        or (
            index < len(covariance)
            and any(
                abs(covariance[index][other] - covariance[other][index])
                > 1e-9 * errors[index] * error
                for other, error in enumerate(errors[:index])
            )
        )
    ]:
        yield (
            "The estimate, standard error, test, interval and covariance disagree for"
            f" {abbreviate_names(inconsistent)}."
        )


def _is_consistent(entry: Coefficient, variance: float) -> bool:
    estimate, error = entry.estimate, entry.standard_error or 0.0
    margin = NORMAL_QUANTILE * error
    ends = ((entry.lower, margin), (entry.upper, -margin))
    estimates = [end + shift for end, shift in ends if end is not None]
    pairs = [(error * error, variance)]
    if entry.statistic is not None:
        estimates.append(entry.statistic * error)
        pairs.append((entry.p_value or 0.0, math.erfc(abs(entry.statistic) / math.sqrt(2))))
    if entry.relativity is not None:
        pairs.append((entry.relativity, exponentiate(estimate)))
    return all(math.isclose(*pair, abs_tol=1e-300) for pair in pairs) and all(
        abs(value - estimate) <= 1e-9 * (abs(estimate) + error) for value in estimates
    )


def _check_round(result: FitResult, entry: RoundEntry) -> Iterator[str]:
    manifest = result.manifest
    if entry.row_count != manifest.snapshot_row_count:
        yield f"it counts {entry.row_count:,} of the {manifest.snapshot_row_count:,} rows."
    digest = compute_estimate_digest(manifest.dataset, manifest.snapshot, entry.estimate)
    fields = entry.token.split("/")  # epoch, job, exchange, request digest, estimate digest
    if fields[1:2] != [manifest.computed_by or result.job_id] or fields[-1] != digest:
        yield "its token is not that of this job, snapshot and estimate."
    if stale := [item.worker for item in entry.contributions if item.token != entry.token]:
        yield f"a contribution has another token than the round: {abbreviate_names(stale)}."
    yield from (_check_digests if manifest.is_compact else _check_tiling)(manifest, entry)


def _check_digests(manifest: FitManifest, entry: RoundEntry) -> Iterator[str]:
    """A missing row and a repeated one can cancel in the count, but not in the digest."""
    total = manifest.snapshot_row_count
    if (row_count := sum(item.row_count or 0 for item in entry.contributions)) != total:
        yield f"its contributions have {row_count:,} of the {total:,} rows."
    digest = sum(int(item.digest or "0", 16) for item in entry.contributions) % 2**64
    if f"{digest:016x}" != manifest.snapshot_digest:
        yield "the digests of its contributions do not add up to that of the snapshot."
    workers = {item.worker for item in entry.contributions}
    paths = [x.path for x in manifest.blocks if not x.workers or not workers.issuperset(x.workers)]
    if paths and entry is manifest.rounds[-1]:
        yield f"other workers are listed for {abbreviate_names(paths)}."


def _check_tiling(manifest: FitManifest, entry: RoundEntry) -> Iterator[str]:
    blocks = manifest.blocks
    ranges: dict[int, list[tuple[int, int, str]]] = defaultdict(list)
    for item in entry.contributions:
        for index in item.blocks:
            stop = blocks[index].row_count if index < len(blocks) else 0
            ranges[index].append((0, stop, item.worker))
        for index, start, stop in item.ranges:
            ranges[index].append((start, stop, item.worker))
    if unknown := [str(index) for index in ranges if index >= len(blocks)]:
        yield f"it covers blocks that are not listed, at the indices {abbreviate_names(unknown)}."
    paths_by_problem = defaultdict(list)
    for index, block in enumerate(blocks):
        workers = {worker for *_, worker in ranges[index]}
        if problem := _find_tiling_problem(sorted(ranges[index]), block.row_count):
            paths_by_problem[problem].append(block.path)
        elif entry is manifest.rounds[-1] and workers != set(block.workers):
            paths_by_problem["other workers are listed for"].append(block.path)
    for problem, paths in paths_by_problem.items():
        yield f"{problem} {abbreviate_names(paths)}."


def _find_tiling_problem(ranges: list[tuple[int, int, str]], row_count: int) -> str | None:
    position = 0
    for start, stop, _ in ranges:
        if not start <= stop <= row_count:
            return "a row range is outside"
        if start < position:
            return "rows are counted more than once in"
        if start > position:
            break
        position = stop
    return "rows are missing from" if position < row_count else None


def _check_recomputation(fit: FitResult, recomputation: RecomputationResult) -> Iterator[str]:
    snapshot = recomputation.manifest.snapshot
    names = [[entry.name for entry in side.coefficients] for side in (fit, recomputation)]
    if snapshot != fit.manifest.snapshot or names[0] != names[1]:
        yield f"Job {recomputation.job_id} recomputed another model or snapshot."
        return
    listed, recomputed = (
        {(block.path, block.id, block.row_count) for block in side.manifest.blocks}
        for side in (fit, recomputation)
    )
    differing = set() if recomputation.manifest.is_compact else listed - recomputed
    if not (fit.manifest.is_compact or recomputation.manifest.is_compact):
        differing |= recomputed - listed
    if paths := sorted({path for path, *_ in differing}):
        yield f"The blocks differ from those of the snapshot: {abbreviate_names(paths)}."
    elif compute_row_digest(fit.manifest) != compute_row_digest(recomputation.manifest):
        yield "The digest of the blocks is not that of the snapshot."
    if recomputation.row_count != fit.row_count:
        yield f"The workers have {recomputation.row_count:,} rows, not {fit.row_count:,}."
    differences = measure_differences(fit, recomputation)
    bound = fit.manifest.diagnostics.drift_bound
    if fit.manifest.diagnostics.is_exact_fit:  # its standard errors are rounding errors
        scale = max(abs(entry.estimate) for entry in fit.coefficients)
        errors = [e.drift * e.standard_error for e in recomputation.coefficients]
        if max(errors) <= EXACT_FIT_TOLERANCE * scale:
            differences |= {"drift": 0.0, "standard_error": 0.0}
    if not differences["drift"] <= bound * (1 + DRIFT_MEASUREMENT_ERROR):
        name = max(recomputation.coefficients, key=lambda entry: entry.drift).name
        yield (
            f"{name} is {differences['drift']:.3g} standard errors from the pooled fit, beyond the"
            f" certified bound {bound:.3g}."
        )
    sketch_error = math.hypot(fit.sketch_error or 0.0, recomputation.sketch_error or 0.0)
    error_limit = STANDARD_ERROR_TOLERANCE + _SKETCH_DEVIATION_COUNT * sketch_error
    if not differences["standard_error"] <= error_limit:
        yield f"A standard error is {differences['standard_error']:.1%} from the pooled one."
    deviance = recomputation.deviance
    limit = DEVIANCE_RELATIVE_TOLERANCE * abs(deviance) + DEVIANCE_ABSOLUTE_TOLERANCE
    if not differences["deviance"] <= limit:
        yield f"The pooled deviance is {deviance:,.2f}, not {fit.deviance:,.2f}."
    if terms := recomputation.moving_terms:
        yield f"The strength of {abbreviate_names(terms)} is no stationary point of REML."
    if not abs(error := recomputation.frozen_deviance_error or 0) <= _FROZEN_TOLERANCE * deviance:
        yield f"The frozen effects are not those of `predict`: the deviances differ by {error:.3g}."


def check_stored_sums(result: FitResult) -> Iterator[str]:
    manifest = result.manifest
    for number, entry in enumerate(manifest.rounds, 1):
        yield from (f"Round {number}: {problem}" for problem in _check_reads(manifest, entry))
    for other in manifest.exchanges:
        yield from (f"Exchange {other.name}: {text}" for text in _check_reads(manifest, other))
    last = manifest.rounds[-1]
    if last.read_row_count is None or manifest.refit is None:
        return
    design = load_model(result)[0]
    design = split_design(design).dense if result.wide else design  # its wide effects are frozen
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
    if manifest.is_compact and (indices, row_count) == (None, manifest.snapshot_row_count):
        return
    if indices is None or row_count is None:
        yield "it has only one of read_blocks and read_row_count."
    elif len(set(indices)) < len(indices) or max(indices, default=-1) >= len(manifest.blocks):
        yield "a block that it read is repeated or not listed."
    elif not len(indices) <= row_count <= sum(manifest.blocks[i].row_count for i in indices):
        yield f"the {len(indices):,} blocks that it read do not have its {row_count:,} read rows."
