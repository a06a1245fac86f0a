"""Seeded models whose features are drawn from the table of combinations."""

import itertools
import random
from dataclasses import dataclass

import pytest

from fewround.model.formula.combinations import Feature, find_conflict

COMMAND_FEATURES = Feature.TERMS_COMMAND | Feature.DEVIANCE_TEST
_FOLDS = {"folds": 2, "fold_by": "household"}
# The options that give a model each feature. "term" is added to the formula.
FEATURE_OPTIONS = {
    Feature.EXPOSURE: {"exposure": "exposure"},
    Feature.OFFSET: {"offset": "discount"},
    Feature.WEIGHTS: {"weights": "weight"},
    Feature.WHERE: {"where": "age > 20"},
    Feature.HOLDOUT: {"holdout": "policy % 5 == 0"},
    Feature.FOLDS: _FOLDS,
    Feature.NAMED_TERMS: {"terms": {"size": "log(density)"}, "term": "size:fuel"},
    Feature.DISPERSION: {"dispersion": "pearson"},
    Feature.IDENTITY_LINK: {"family": "gaussian", "response": "margin"},
    Feature.ESTIMATED_SHAPE: {"family": "negative_binomial", "shape": "auto", "response": "counts"},
    Feature.ESTIMATED_POWER: {"family": "tweedie", "power": "auto", "response": "loss"},
    Feature.ALPHA: {"alpha": 2e-3, "l1_ratio": 0.5},
    Feature.ALPHA_PATH: {"alpha": [3e-2, 1e-3], **_FOLDS},
    Feature.CREDIBILITY: {"term": "C(code, credibility=40)"},
    Feature.ESTIMATED_CREDIBILITY: {"term": "C(household % 30, credibility=auto)"},
    Feature.MONOTONIC: {"term": "increasing(C(power))"},
    Feature.BOUNDED: {"term": "bounded(C(policy % 6), lower=-0.05, upper=0.1)"},
    Feature.FUSED: {"term": "fused(C(policy % 13), strength=3)"},
    Feature.FUSED_GROUPS: {"term": "fused(C(household % 7), groups=3, pairs='all')"},
    Feature.SMOOTH: {"term": "s(discount, k=5, strength=0.05)"},
    Feature.ESTIMATED_SMOOTH: {"term": "te(policy % 7, policy % 11, k=[3, 4])"},
    Feature.MODEL_COVARIANCE: {"covariance": "model"},
    Feature.ROBUST_COVARIANCE: {"covariance": "robust"},
    Feature.CLUSTER: {"cluster": "household"},
}
_FAMILIES = (
    {"response": "claims"},
    {"response": "has_claim", "family": "binomial"},
    {"response": "has_claim", "family": "binomial", "link": "probit"},
    {"response": "has_claim", "family": "binomial", "link": "cloglog"},
    {"response": "cost", "family": "gamma"},
    {"response": "loss", "family": "tweedie", "power": 1.5},
    {"response": "counts", "family": "negative_binomial", "shape": 2.0},
)
_AGE_TERMS = (
    "age",
    "bs(age, df=4)",
    "cr(age, df=3, constraints='center')",
    "poly(age, 2)",
    "cut(age, [0, 30, 60, inf])",
)
_AREA_TERMS = ("area", "C(area, Treatment(reference=most_exposure))", "C(area, fallback='B')")


@dataclass(frozen=True)
class DrawnModel:
    features: Feature
    response: str
    formula: str
    options: dict


def are_compatible(features):
    """Return False if two features would set one option to different values."""
    pairs = itertools.combinations([FEATURE_OPTIONS[feature] for feature in features], 2)
    return all(x[key] == y[key] for x, y in pairs for key in (x.keys() & y.keys()) - {"term"})


def create_model(features, seed=0):
    generator = random.Random(f"{features.value} {seed}")
    terms, options = [generator.choice(_AREA_TERMS), generator.choice(_AGE_TERMS)], {}
    for feature in features:
        options |= FEATURE_OPTIONS[feature]
        terms += [options.pop("term")] if "term" in options else []
    if "family" not in options:
        options |= generator.choice(_FAMILIES)
    response = options.pop("response")
    return DrawnModel(features, response, f"{response} ~ {' + '.join(terms)}", options)


def draw_supported_models(required=Feature(0), seed=0):  # noqa: B008
    """Return models with `required` that together have every supported pair of features."""

    def is_supported(features):
        return are_compatible(features) and not find_conflict(features)

    generator = random.Random(f"{required.value} {seed}")
    pairs = [x | y | required for x, y in itertools.combinations(FEATURE_OPTIONS, 2)]
    uncovered, models = list(filter(is_supported, pairs)), []
    while uncovered:
        generator.shuffle(uncovered)
        features = uncovered[0]
        for pair in uncovered[1:]:
            if len(features | pair) <= 8 and is_supported(features | pair):
                features |= pair
        uncovered = [pair for pair in uncovered if pair not in features]
        models.append(create_model(features, seed))
    return models


def parametrize_models(required=Feature(0), seed=0):  # noqa: B008
    models = draw_supported_models(required, seed)
    return pytest.mark.parametrize("model", models, ids=lambda model: model.features.name)


def assert_same_fit(actual, expected):
    """Both are within 0.01 standard errors of one pooled fit, so their figures nearly agree."""
    first, second = actual.result, expected.result
    assert list(actual.params.index) == list(expected.params.index)
    assert first.model.alpha == second.model.alpha
    assert (first.model.shape or 0) == pytest.approx(second.model.shape or 0, rel=0.02)
    limits = 0.03 * expected.bse.fillna(0.1) + 1e-6
    assert ((actual.params - expected.params).abs() <= limits).all(), (
        actual.params,
        expected.params,
    )
    error = 0.02 + 3 * ((first.sketch_error or 0) + (second.sketch_error or 0))
    assert list(actual.bse) == pytest.approx(list(expected.bse), rel=error, abs=1e-3, nan_ok=True)
    for name in ("deviance", "null_deviance", "aic", "bic", "scale", "df_resid"):
        value = getattr(expected, name) or 0  # a penalized Tweedie fit may have no likelihood
        assert (getattr(actual, name) or 0) == pytest.approx(value, rel=3e-3), name
    deviances = [x.cross_validation.deviance if x.cross_validation else 0 for x in (first, second)]
    assert deviances[0] == pytest.approx(deviances[1], rel=3e-3)
