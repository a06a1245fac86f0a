"""Policies with six months each, whose claims are dependent, and splits of their rows."""

from itertools import pairwise

import numpy as np
import pandas as pd

from fewround.programs.fit import fit_model
from fewround.programs.inference.recomputation import recompute_fit
from fewround.protocol.specification import FitOptions, ModelSpecification
from tests.support.fits import complete_document
from tests.support.rows import create_source, run_program

TERMS = "C(area) + age"


def create_panel(policy_count=5000):
    generator, row_count = np.random.default_rng(0), 6 * policy_count
    policies = pd.DataFrame(
        {
            "policy": np.arange(policy_count),
            "area": generator.choice(list("ABC"), policy_count),
            "age": generator.integers(18, 90, policy_count),
            "risk": generator.gamma(0.8, 1 / 0.8, policy_count),
        }
    )
    frame = policies.loc[policies.index.repeat(6)].reset_index(drop=True)
    frame["month"] = np.arange(row_count) % 6
    frame["exposure"] = generator.uniform(0.2, 1, row_count)
    frame["weight"] = generator.integers(1, 4, row_count)
    rate = frame.risk * np.exp(0.4 * (frame.area == "B") - 0.01 * (frame.age - 50))
    frame["claims"] = generator.poisson(frame.exposure * rate)
    frame["has_claim"] = (frame.claims > 0).astype(int)
    frame["cost"] = generator.gamma(2.0, rate + 0.1)
    return frame


def split_panel(frame, by="month", fractions=(0.3, 0.6)):
    """Sort the rows by a column, and cut them at `fractions` of their count."""
    frame = frame.sort_values(by, kind="stable")
    cuts = [0, *(round(fraction * len(frame)) for fraction in fractions), len(frame)]
    return [
        create_source(frame[start:stop], batch_row_count=len(frame) // 4 + 1)
        for start, stop in pairwise(cuts)
    ]


def fit_panel(sources, response="claims", terms=TERMS, tolerance=0.01, exchanges=None, **settings):
    specification = ModelSpecification(formula=f"{response} ~ {terms}", **settings)
    program = fit_model(specification, FitOptions(tolerance=tolerance))
    return complete_document(run_program(program, sources, exchanges))


def recompute_panel(sources, fit):
    return run_program(recompute_fit(fit), sources)


def get_column(document, key="standard_error"):
    return np.array([entry[key] for entry in document["coefficients"]])
