"""The text form of registered models and of their results."""

from __future__ import annotations

from collections.abc import Sequence

from fewround import TYPE_CHECKING
from fewround.client.text import escape_text, format_count, format_table, format_time
from fewround.limits import DEFAULT_MAX_DELIVERY_RATIO

if TYPE_CHECKING:
    from fewround.client.connection import Document


def format_result_status(result: Document) -> str:
    """Return a line for a published result, and otherwise also its cause and its remedy."""
    job = f" (job {result['job_id']})" if result["job_id"] else ""
    title = escape_text(f"{result['model']}: {_format_status(result)} {result['delivery']}{job}")
    if result["status"] == "published":
        return title
    lines = list(map(escape_text, (result["message"] or "").splitlines()))
    if result["is_transient"]:
        lines.append("Repeat the call.")
    elif result["status"] == "held" and result["hold"]:
        lines.append(
            f"If the rows are right, run `fewround model accept {result['job_id']}`. Otherwise undo"
            " their delivery with `fewround dataset revert`, before you deliver the right ones."
        )
    elif result["status"] == "held" and result["held_deliveries"]:
        lines.append(
            f"If the rows are right, or are corrected now, run `fewround model accept "
            f"{result['job_id']}`."
        )
    elif result["status"] == "held":
        lines.append(f"`fewround model accept {result['job_id']}` publishes it.")
    return "\n    ".join([title, *lines])


def format_model(model: Document) -> str:
    specification = model["model"]
    terms = specification["terms"] or {}
    options = [
        f"{key}: {value}"
        for key, value in specification.items()
        if key not in ("formula", "terms", "mean_bounds", "graphs", "tables", "models")
        and value is not None
    ]
    options += [f"{key}: {text}" for key, text in model.get("attachments", {}).items()]
    if model["design_from"]:
        options.append(f"design from job {model['design_from']}")
    lines = [
        f"Model {model['name']} of dataset {model['dataset']}, version {model['version']}",
        " ".join(specification["formula"].split()),
        *(f"{name} = {' '.join(text.split())}" for name, text in terms.items()),
        ", ".join(options),
        f"Limits: {_format_limits(model)}. The store keeps {_format_retention(model)}.",
    ]
    published, latest = model["published"], model["latest"]
    results = [published, latest] if latest != published else [published]
    statuses = [format_result_status(result) for result in results if result]
    return "\n".join([*map(escape_text, lines), *statuses])


def format_models(models: Sequence[Document]) -> str:
    if not models:
        return "No model is registered. `fewround model create` registers one."
    rows = [
        (
            *(model["name"], model["dataset"], str(model["version"])),
            model["published"]["delivery"] if model["published"] else "",
            f"{latest['delivery']} ({latest['status']})" if (latest := model["latest"]) else "",
        )
        for model in models
    ]
    return format_table(("Model", "Dataset", "Version", "Published", "Latest"), rows, 5)


def format_history(results: Sequence[Document]) -> str:
    if not results:
        return "The model has no result yet. `fewround run` fits it."
    rows = [
        (
            *(result["delivery"], _format_status(result), result["job_id"] or ""),
            *(result["snapshot"], str(result["version"] or ""), format_time(result["recorded_at"])),
        )
        for result in results
    ]
    return format_table(("Delivery", "Status", "Job", "Snapshot", "Version", "Recorded"), rows, 6)


def _format_status(result: Document) -> str:
    return "accepted and published" if result["is_accepted"] else str(result["status"])


def _format_retention(model: Document) -> str:
    if model["keep_count"] is None:
        return "all results"
    return format_count(model["keep_count"], "result")


def _format_limits(model: Document) -> str:
    rate_change, ratio = model["max_rate_change"], model["max_delivery_ratio"]
    limits = []
    if rate_change is not None:
        limits.append(f"rate change {100 * rate_change:g}%")
        ratio = DEFAULT_MAX_DELIVERY_RATIO if ratio is None else ratio
    if ratio is not None:
        limits.append(f"delivery ratio {ratio:g}")
    bounds = model["model"].get("mean_bounds") or {}
    limits += [f"mean {name} {lower:g} to {upper:g}" for name, (lower, upper) in bounds.items()]
    return ", ".join(limits) or "none"
