"""A night of an output directory as a result in a model's history. No I/O."""

import msgspec
from msgspec.structs import replace

from fewround.coordinator.errors import ApiError
from fewround.coordinator.models.decisions import (
    LOST_SEQUENCE,
    create_imported_target,
    create_result,
)
from fewround.coordinator.models.holds import compute_model_digest
from fewround.errors import RefusalError
from fewround.expressions.nodes import list_columns
from fewround.model.attachments import resolve_attachments
from fewround.model.design.saved import load_model
from fewround.model.families.families import get_family
from fewround.model.formula.parser import parse_model
from fewround.programs.inference.sandwich import resolve_covariance
from fewround.protocol.models import ModelRecord, ModelResult, ResultImport
from fewround.protocol.results import FitResult
from fewround.protocol.saved_fits import SavedFit, extract_saved_fit
from fewround.results.manifests import compute_row_digest
from fewround.results.verification import verify_result
from fewround.store.records import DatasetRecord

_UNKNOWN_VERSION = 0  # no model has it, so the next run fits anew


def create_imported_result(
    model: ModelRecord, dataset: DatasetRecord, night: ResultImport, existing: ModelResult | None
) -> tuple[ModelResult, FitResult | None]:
    """Return the night's result as if it were published, and its fit. It replaces `existing`."""
    name = night.night or night.delivery
    if night.content is None:
        delivery = dataset.deliveries.get(night.commit or "")
        snapshot = delivery.snapshot if delivery else night.commit or ""
        if snapshot not in dataset.snapshots:
            raise ApiError("not_found", f"The store has no commit of night {name!r}.")
        target = replace(
            create_imported_target(dataset, snapshot, night.delivery), night=night.night
        )
        message = "The night was committed, but has no result. Run it again."
        fields = {"status": "failed", "message": message, "is_transient": True}
        return create_result(model, target, is_imported=True, **fields), None
    fit = _decode_fit(name, night.content)
    if not night.allow_other_model:
        _check_subject(name, fit, model)
    # Another dataset's delivery of the same name is unrelated, so its result settles no hold.
    is_same_dataset = fit.manifest.dataset == dataset.name
    if existing and existing.status == "held" and not is_same_dataset:
        raise ApiError(
            "conflict",
            f"The result of night {name!r} is of dataset {fit.manifest.dataset!r}, and would"
            f" replace the held result of that name in {dataset.name!r}. Move its file out of the"
            " directory.",
        )
    target = create_imported_target(dataset, fit.manifest.snapshot, night.delivery)
    submitted_at = fit.manifest.submitted_at
    earlier = [x for x in dataset.snapshots.values() if x.summary.committed_at < submitted_at]
    if is_same_dataset and earlier and target.snapshot not in dataset.snapshots:
        position = earlier[-1].sequence, LOST_SEQUENCE + int(1000 * submitted_at)
        target = replace(target, position=position)
    is_same_model = _is_fit_of_model(fit, model)
    result = create_result(
        model,
        replace(target, night=night.night),
        version=model.version if is_same_model else _UNKNOWN_VERSION,
        model_digest=compute_model_digest(model) if is_same_model else "",
        status="published",
        job_id=fit.job_id,
        row_digest=compute_row_digest(fit.manifest) if is_same_dataset else None,
        is_imported=True,
    )
    return result, fit


def is_located(result: ModelResult) -> bool:
    """Return False for an imported result whose commit may yet be repeated."""
    return not result.row_digest or (result.position[0] >= 0 and result.position[1] < LOST_SEQUENCE)


def _decode_fit(night: str, content: str) -> FitResult:
    try:
        fit = msgspec.json.decode(content, type=FitResult)
        problems = verify_result(fit)
    except (ValueError, RefusalError) as error:
        problems = [str(error)]
    if problems:
        raise ApiError(
            "conflict",
            f"The result of night {night!r} fails verification: {problems[0]} Restore its file, or "
            "move it out of the directory.",
        )
    return fit


def _check_subject(night: str, fit: FitResult, model: ModelRecord) -> None:
    """Refuse the result of another dataset or response. Any other option may have been updated."""
    found, expected = (
        (
            dataset,
            ", ".join(sorted(list_columns(roles.response.expression))) if roles.response else "",
        )
        for dataset, roles in (
            (fit.manifest.dataset, load_model(fit)[0].roles),
            (model.dataset, parse_model(resolve_attachments(model.model)).roles),
        )
    )
    if found != expected:
        raise ApiError(
            "conflict",
            f"The result of night {night!r} predicts {found[1]} in dataset {found[0]!r}, but the"
            f" model {model.name!r} predicts {expected[1]} in {expected[0]!r}. Import that model's"
            " own directory or, if it continues this one, pass --allow-other-model.",
        )


def _is_fit_of_model(fit: FitResult, model: ModelRecord) -> bool:
    """Return whether a refit of `fit` continues `model`, whose defaults a result has resolved."""
    saved = extract_saved_fit(fit)
    link = get_family(model.model).link
    expected = replace(resolve_covariance(model.model), link=link, folds=None, fold_by=None)
    if expected.has_path and saved.model.alpha is not None:  # a refit keeps the chosen one
        expected = replace(expected, alpha=saved.model.alpha)
    return (
        (saved.dataset, resolve_attachments(saved.model))
        == (model.dataset, resolve_attachments(expected))
        and saved.options.tolerance == model.options.tolerance
        and (model.design_from is None or _has_design(saved, model.design_from))
    )


def _has_design(fit: SavedFit, approved: SavedFit) -> bool:
    """Return whether the factors and splines that both fits have agree in references and knots."""
    design, expected = load_model(fit)[0], load_model(approved)[0]
    references = {item.name: item.levels[item.reference_index] for item in expected.factors}
    return all(
        references[item.name] == item.levels[item.reference_index]
        for item in design.factors
        if item.name in references
    ) and all(
        expected.splines.get(name, spline).knots == spline.knots
        for name, spline in design.splines.items()
    )
