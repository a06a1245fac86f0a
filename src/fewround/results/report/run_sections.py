"""The sections of the report that describe how the fit was computed."""

from datetime import UTC, datetime
from decimal import ROUND_CEILING, Context

from fewround.errors import abbreviate_names
from fewround.protocol.results import FitResult
from fewround.results.inference_text import describe_inference, get_drift_unit
from fewround.results.manifests import count_contributing_workers
from fewround.results.report.charts import (
    Series,
    create_level_chart,
    create_value_scale,
    format_number,
)
from fewround.results.report.elements import Card, Section, Table, Verdict

LISTED_BLOCK_COUNT = 20
SMALLEST_DRAWN_DISTANCE = 1e-9  # zero has no position on a logarithmic axis


def describe_verdict(fit: FitResult, problems: list[str]) -> Verdict:
    """State whether the fit is verified, which rows it covers, and its drift bound."""
    if problems:
        return Verdict("This result failed verification. Do not use it.", problems, True)
    manifest = fit.manifest
    diagnostics, worker_count = manifest.diagnostics, count_contributing_workers(manifest)
    coverage = (
        f"Covers all {manifest.snapshot_row_count:,} rows of dataset {manifest.dataset},"
        f" snapshot {manifest.snapshot}, each exactly once per round"
        f" (blocks: {manifest.block_count:,}, workers: {worker_count:,})."
    )
    if excluded_row_count := manifest.excluded_row_count:
        coverage += f" The filter keeps {fit.row_count:,} and excludes {excluded_row_count:,}."
    drift = (
        f"Every coefficient is within {format_bound(diagnostics.drift_bound)} {get_drift_unit(fit)}"
        f" of the fit to the pooled rows. The tolerance is {diagnostics.tolerance:g}."
    )
    return Verdict("Complete and verified", [coverage, drift, *describe_inference(fit)])


def format_bound(bound: float) -> str:
    """Round up to two digits, so that the text is still an upper bound."""
    return f"{float(Context(2, ROUND_CEILING).create_decimal(repr(bound))):g}"


def describe_convergence(fit: FitResult) -> Section:
    manifest = fit.manifest
    rounds, diagnostics = manifest.rounds, manifest.diagnostics
    labels = [f"Round {number}" for number in range(1, len(rounds) + 1)] + ["Result"]
    distances = [_measure_distance(fit, entry.estimate) for entry in rounds]
    distances.append(diagnostics.drift_bound)
    series = [
        Series(
            "Distance", [None if x is None else max(x, SMALLEST_DRAWN_DISTANCE) for x in distances]
        )
    ]
    scale = create_value_scale("Standard errors", series, diagnostics.tolerance, True)
    chart = create_level_chart(scale, series, diagnostics.tolerance)
    rows = [[label, format_number(x, 3)] for label, x in zip(labels, distances, strict=True)]
    exchanges = [(entry.name, entry) for entry in manifest.exchanges]
    exchanges += zip(labels, rounds, strict=False)
    exchange_rows = [
        [
            name.replace("_", " ").capitalize(),
            f"{entry.seconds:.3f}",
            *(format_number(getattr(entry, key)) for key in ("bytes", "row_count")),
            format_number(sum(entry.discarded.values())),
        ]
        for name, entry in exchanges
    ]
    header = ["Exchange", "Seconds", "Bytes", "Rows", "Discarded replies"]
    note = (
        "The largest distance, in standard errors, from each round's starting estimate to the"
        " result. The last point is the proven bound on the result's distance from the pooled fit."
    )
    cards = [
        Card(
            "Distance",
            Table(["Estimate", "Distance"], rows),
            level_chart=chart,
            note="dashed: the tolerance",
        ),
        Card("Exchanges with the workers", Table(header, exchange_rows)),
    ]
    return Section("convergence", "Convergence", note, cards)


def describe_manifest(fit: FitResult, is_verified: bool) -> Section:
    manifest = fit.manifest
    blocks, diagnostics = manifest.blocks, manifest.diagnostics
    data = {
        "Dataset": manifest.dataset,
        "Snapshot": manifest.snapshot,
        "Blocks": format_number(manifest.block_count),
        "Rows in the snapshot": format_number(manifest.snapshot_row_count),
        "Rows excluded by the filter": format_number(manifest.excluded_row_count),
        "Contributing workers": format_number(count_contributing_workers(manifest)),
        "Silent workers": abbreviate_names(manifest.silent_workers) or "none",
    }
    run = {
        "Submitted": format_time(manifest.submitted_at),
        **({"Submitter": manifest.submitter} if manifest.submitter else {}),
        "Duration": f"{manifest.finished_at - manifest.submitted_at:.2f} s",
        "Drift bound": f"{format_bound(diagnostics.drift_bound)} {get_drift_unit(fit)}",
        "Tolerance": f"{diagnostics.tolerance:g} {get_drift_unit(fit)}",
        "Condition number": format_number(diagnostics.condition_number),
        "Network bytes": format_number(diagnostics.network_bytes),
        "Version": f"fewround {manifest.version}",
    }
    largest = sorted(blocks, key=lambda block: -block.row_count)[:LISTED_BLOCK_COUNT]
    rows = [
        [block.path, block.id, abbreviate_names(block.workers), f"{block.row_count:,}"]
        for block in largest
    ]
    block_note = f"the {len(rows)} largest of {len(blocks):,}" if len(rows) < len(blocks) else ""
    block_table = Table(["Path", "Identity", "Workers", "Rows"], rows, 3)
    cards = [
        Card("Data", fields=data),
        Card("Run", fields=run),
    ]
    if rows:
        title = "Blocks that were read" if manifest.is_compact else "Blocks"
        cards.append(Card(title, block_table, note=block_note, is_wide=True))
    note = "Verified: every row contributed exactly once to each round, at that round's estimate."
    return Section("manifest", "Manifest", note if is_verified else "Not verified.", cards)


def format_time(unix_seconds: float) -> str:
    return datetime.fromtimestamp(unix_seconds, UTC).strftime("%Y-%m-%d %H:%M:%S UTC")


def _measure_distance(fit: FitResult, estimate: list[float]) -> float | None:
    if fit.covariance is None:
        return None
    pairs = zip(fit.coefficients, estimate, strict=False)  # verification reports a mismatch
    distances = (abs(x - c.estimate) / c.standard_error for c, x in pairs if c.standard_error)
    return float(max(distances, default=0.0))
