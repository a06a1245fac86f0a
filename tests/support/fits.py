"""A small portfolio, and fits of it that are made without a cluster."""

import msgspec
import numpy as np
import pandas as pd

from fewround.programs.fit import fit_model
from fewround.protocol.results import FitResult
from fewround.protocol.specification import FitOptions, ModelSpecification
from tests.support.rows import create_source, run_program

# Each family's response and settings.
MODELS = {
    "poisson": ("claims", {"exposure": "exposure"}),
    "binomial": ("has_claim", {"weights": "weight"}),
    "gamma": ("cost", {"weights": "weight"}),
    "tweedie": ("loss", {"power": 1.5, "exposure": "exposure"}),
    "gaussian": ("margin", {"offset": "discount", "weights": "weight"}),
    "negative_binomial": ("claims", {"shape": 2.0, "exposure": "exposure", "offset": "discount"}),
}


def create_policies(row_count=12_000, seed=0):
    generator = np.random.default_rng(seed)
    frame = pd.DataFrame(
        {
            "policy": np.arange(row_count),
            "area": generator.choice(list("ABCD"), row_count, p=[0.1, 0.5, 0.3, 0.1]),
            "fuel": generator.choice(["diesel", "petrol"], row_count),
            "code": generator.choice(["01", "10", "11"], row_count),
            "power": generator.integers(4, 8, row_count),
            "age": generator.integers(18, 90, row_count),
            "density": generator.lognormal(6, 1.5, row_count),
            "channel": generator.choice(["agent", "web", None], row_count),
            "income": np.where(
                generator.random(row_count) < 0.1, np.nan, generator.normal(0, 9, row_count)
            ),
            "exposure": generator.uniform(0.1, 1, row_count),
            "weight": generator.integers(1, 4, row_count).astype(float),
            "discount": generator.normal(0, 0.1, row_count),
        }
    )
    effect = frame.area.map({"A": 0, "B": 0.2, "C": -0.3, "D": 0.5}) + 0.1 * (
        frame.fuel == "diesel"
    )
    effect += 0.1 * np.log(frame.density / 400) - 0.01 * (frame.age - 50)
    frame["claims"] = generator.poisson(0.6 * frame.exposure * np.exp(effect))
    frame["has_claim"] = (frame.claims > 0).astype(int)
    frame["cost"] = generator.gamma(2.0, 500 * np.exp(effect))
    frame["loss"] = frame.claims * frame.cost
    frame["margin"] = effect + generator.normal(0, 1, row_count)
    return frame


def split_frame(frame):
    """Return three sources of uneven sizes, one of them in several batches."""
    first, second = len(frame) // 20, len(frame) // 4
    parts = (frame[:first], frame[first:second], frame[second:])
    return [create_source(part, batch_row_count=len(frame) // 3) for part in parts]


def fit_locally(frame, formula, tolerance=1e-4, **settings):
    """Return a result document whose manifest has no blocks, and one placeholder round."""
    program = fit_model(
        ModelSpecification(formula=formula, **settings), FitOptions(tolerance=tolerance)
    )
    return complete_document(run_program(program, split_frame(frame)), len(frame))


def complete_document(document, row_count=0):
    """Return a fit's document with the fields that a coordinator sets."""
    estimate = [entry["estimate"] for entry in document["coefficients"]]
    estimate = estimate[: document.get("wide", {}).get("dense_coefficient_count")]
    entry = {"name": "round", "seconds": 0, "bytes": 0, "row_count": row_count, "token": ""}
    manifest = {
        "dataset": "policies",
        "snapshot": "1",
        "snapshot_row_count": row_count,
        "finished_at": 1.0,
        "blocks": [],
        "rounds": [entry | {"estimate": estimate, "contributions": []}],
    }
    return document | {"job_id": "local", "manifest": document["manifest"] | manifest}


def parse_fit(document):
    """Return the `FitResult` of a document of `run_program`, or None for None."""
    return document and msgspec.convert(complete_document(document), FitResult)


def fit_family(frame, family, terms):
    response, settings = MODELS[family]
    return fit_locally(frame, f"{response} ~ {terms}", family=family, **settings)


def create_statsmodels_family(name):
    import statsmodels.api as sm

    families = {
        "poisson": sm.families.Poisson(),
        "binomial": sm.families.Binomial(),
        "gamma": sm.families.Gamma(sm.families.links.Log()),
        "tweedie": sm.families.Tweedie(var_power=1.5),
        "gaussian": sm.families.Gaussian(),
        "negative_binomial": sm.families.NegativeBinomial(alpha=0.5),
    }
    return families[name]


def fit_statsmodels(frame, family, terms):
    """Return the same model as `fit_family`, fitted by statsmodels to the pooled rows."""
    import statsmodels.api as sm
    from formulaic import model_matrix

    response, settings = MODELS[family]
    names = {"exposure": "exposure", "offset": "offset", "weights": "var_weights"}
    columns = {names[key]: frame[name] for key, name in settings.items() if key in names}
    matrix = pd.DataFrame(model_matrix(terms, frame), dtype=float)
    model = sm.GLM(frame[response], matrix, create_statsmodels_family(family), **columns)
    return model.fit(tol=1e-12)
