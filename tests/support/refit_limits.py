"""A night's refit and its limits, without a cluster."""

import msgspec
import numpy as np
import pytest

from fewround import Fit
from fewround.programs.fit import fit_model
from fewround.programs.refit.changes import Bounds
from fewround.programs.refit.refit import compare_fit, refit_model
from fewround.protocol.datasets import Block
from fewround.protocol.results import FitResult
from fewround.protocol.saved_fits import extract_saved_fit
from fewround.protocol.specification import FitOptions, ModelSpecification
from fewround.results.verification import verify_result
from tests.support.fits import complete_document, create_policies, fit_locally
from tests.support.rows import create_source, run_program

TERMS = "C(area) + fuel + log(density)"
OLD = create_policies(80_000)
NEW = {f"{seed}.parquet": create_policies(1500, seed) for seed in (1, 2)}
DEFAULT_BOUNDS = Bounds(0.05)
# The options that select a refit from stored sums, and the general path.
PATHS = pytest.mark.parametrize("settings", [{}, {"covariance": "robust"}], ids=["stored", "rows"])


def fit_claims(terms=TERMS, frame=OLD, **settings):
    return fit_locally(frame, f"claims ~ {terms}", exposure="exposure", **settings)


def run_night(
    previous, new, bounds=DEFAULT_BOUNDS, model=None, old=OLD, exchanges=None, replaced=None
):
    """Refit to `old` and the files `new`, or fit the `model` of these settings to them."""
    sources = [create_source(frame, path) for path, frame in {"old": old, **new}.items()]
    blocks = [Block(path, path, len(frame)) for path, frame in new.items()]
    saved = extract_saved_fit(msgspec.convert(previous, FitResult))
    program = refit_model(saved, blocks, bounds)
    if model:
        program = fit_model(ModelSpecification(**model), FitOptions())
        program = compare_fit(program, saved, blocks, bounds)
    others = [create_source(frame, path) for path, frame in (replaced or {}).items()]
    document = complete_document(run_program(program, sources, exchanges, others))
    assert list_limit_problems(document) == []
    return document


def list_limit_problems(document):
    """A result without a coordinator has other problems, in its manifest."""
    problems = verify_result(msgspec.convert(document, FitResult))
    return [text for text in problems if "limit" in text or "changes" in text]


def get_limits(document):
    return {limit["name"]: limit for limit in document["changes"]["limits"]}


def list_broken_names(document):
    return [name for name, limit in get_limits(document).items() if limit["status"] == "broken"]


def compute_rms_change(previous, document, rows, weights=1.0):
    before, after = (np.asarray(Fit(item).predict(rows)) for item in (previous, document))
    weights = np.broadcast_to(weights, len(rows))
    if document["model"]["link"] == "identity":
        scale = np.average(before, weights=weights)
        return np.sqrt(np.average((after - before) ** 2, weights=weights)) / scale
    return np.sqrt(np.average(np.log(after / before) ** 2, weights=weights * after))
