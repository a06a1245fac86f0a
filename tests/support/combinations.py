"""Model features that users may combine, rows that suit them all, and programs run on a frame."""

import numpy as np
import pandas as pd

from fewround import Fit
from fewround.client.submissions import create_recomputation
from fewround.notebook.execution import run_on_frame
from fewround.notebook.frame_rows import Frame
from fewround.programs.refit.refit import refit_model
from fewround.programs.wide.recomputation import recompute_any_fit
from fewround.protocol.results import convert_to_document
from fewround.protocol.saved_fits import extract_saved_fit
from tests.support.fits import complete_document, create_policies
from tests.support.rows import run_program

# Each has a formula and options. Together they give a result every optional field.
RICH_MODELS = [
    (
        "claims ~ fuel * curve + cr(log(density), df=3) + C(power, credibility=auto)",
        {"terms": {"curve": "bs(age, df=4)"}, "exposure": "exposure", "holdout": "policy % 5 < 1"},
    ),
    (
        "has_claim ~ area + decreasing(bs(age, df=4))",
        {"family": "binomial", "link": "probit", "alpha": [1e-2, 1e-3], "l1_ratio": 0.5}
        | {"folds": 2, "fold_by": "household"},
    ),
    (
        "counts ~ C(day) + cr(age, df=3, constraints='center')",
        {"family": "negative_binomial", "shape": "auto", "cluster": "household"},
    ),
]


def create_rows(row_count=3000, seed=0):
    frame, generator = create_policies(row_count, seed), np.random.default_rng(seed + 100)
    means = frame.exposure * np.exp(1 - 0.01 * frame.age)
    return frame.assign(
        counts=generator.negative_binomial(2, 2 / (2 + means)),
        frequency=generator.integers(0, 3, row_count).astype(float),
        household=frame.policy // 3,
        day=pd.Timestamp("2024-01-01") + pd.to_timedelta(generator.integers(0, 4, row_count), "D"),
    )


def verify_on_frame(fit, frame):
    program = recompute_any_fit(create_recomputation(fit.result)["fit"])
    return fit.verify(convert_to_document(run_on_frame(program, Frame(frame))))


def verify_refit(refit, frame):
    """Omit the problems of the manifest, since that of `refit_on_sources` lists no blocks."""
    problems = set(verify_on_frame(refit, frame)).difference(refit.verify())
    return [problem for problem in problems if "blocks" not in problem]


def refit_on_sources(fit, sources):
    """A source keeps its stored sums for the next refit."""
    program = refit_model(extract_saved_fit(fit.result), None)
    return Fit(complete_document(run_program(program, sources)))
