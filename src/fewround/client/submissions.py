"""Requests for the jobs that examine an earlier fit."""

from __future__ import annotations

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Iterable
    from typing import Any

    Document = dict[str, Any]


def create_evaluation(
    fit: Document,
    where: str | None = None,
    by: str | Iterable[str] = (),
    dataset: str | None = None,
    snapshot: str | None = None,
) -> Document:
    """On the fit's own dataset, the default `snapshot` is the fit's."""
    manifest = fit["manifest"]
    if snapshot is None and dataset in (None, manifest["dataset"]):
        snapshot = manifest["snapshot"]
    return {
        "kind": "evaluate",
        "job_id": fit["job_id"],
        "dataset": dataset or manifest["dataset"],
        "snapshot": snapshot,
        "where": where,
        "by": [by] if isinstance(by, str) else list(by),
    }


def create_recomputation(fit: Document) -> Document:
    return {
        "kind": "recompute",
        "dataset": fit["manifest"]["dataset"],
        "snapshot": fit["manifest"]["snapshot"],
        "fit": {key: fit[key] for key in ("job_id", "model", "design", "coefficients")},
    }
