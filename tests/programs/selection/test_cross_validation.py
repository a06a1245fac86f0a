"""Cross-validation and penalty paths against statsmodels and glum, on sorted rows."""

import numpy as np
import pytest
from formulaic import model_matrix

from fewround import Fit, RefusalError
from fewround.columns.row_loops import compute_hashes
from fewround.programs.fit import fit_model
from fewround.programs.selection.folds import FOLD_SEED
from fewround.protocol.specification import FitOptions, ModelSpecification
from tests.support.fits import (
    MODELS,
    create_policies,
    create_statsmodels_family,
    fit_locally,
    fit_statsmodels,
    split_frame,
)
from tests.support.rows import run_program

POLICIES = create_policies().sort_values(["area", "age"], ignore_index=True)
POLICIES["fold"] = POLICIES.policy % 5
TERMS = "C(area) + fuel + code + age + log(density)"
GLUM_LARGEST_ALPHA = 3.32144948
GLUM_DEVIANCES = [
    *(10735.840, 10559.719, 10517.034, 10507.068, 10504.770, 10444.601, 10289.424),
    *(10194.491, 10137.999, 10115.600, 10110.606, 10109.564, 10109.524, 10109.658),
    *(10109.746, 10109.794, 10109.818, 10109.830, 10109.836, 10109.839),
]
GLUM_COEFFICIENTS = [
    *(-0.398249, 0.183988, -0.315332, 0.457477, -0.129506),
    *(0.078654, -0.002464, -0.010734, 0.091179),
]


def fit_with_folds(family="poisson", terms=TERMS, frame=POLICIES, **options):
    response, settings = MODELS[family]
    options = {"folds": 5, "fold_by": "fold", "tolerance": 0.01, **settings, **options}
    return fit_locally(frame, f"{response} ~ {terms}", family=family, **options)


def compute_deviance(family, rows, coefficients):
    response, settings = MODELS[family]
    predictor = np.asarray(model_matrix(TERMS, POLICIES).loc[rows.index]) @ np.asarray(coefficients)
    predictor += np.log(rows.exposure) * ("exposure" in settings)
    predictor += rows.discount * ("offset" in settings)
    distribution = create_statsmodels_family(family)
    weights = rows.weight if "weights" in settings else 1.0
    return distribution.deviance(rows[response], distribution.fitted(predictor), weights)


@pytest.mark.parametrize("fold_by", ["policy", "age"])
@pytest.mark.parametrize("family", MODELS)
def test_folds_match_statsmodels_within_their_bounds(family, fold_by):
    validation = fit_with_folds(family, fold_by=fold_by)["cross_validation"]
    hashes = compute_hashes(POLICIES.policy.to_numpy(np.uint64), FOLD_SEED)
    folds = hashes % 5 if fold_by == "policy" else (POLICIES.age - 18) % 5
    for fold, entry in enumerate(validation["folds"]):
        training, held_out = POLICIES[folds != fold], POLICIES[folds == fold]
        expected = compute_deviance(
            family, held_out, fit_statsmodels(training, family, TERMS).params
        )
        assert entry["row_count"] == len(held_out)
        assert abs(entry["deviance"] - expected) <= entry["deviance_error_bound"] + 1e-10 * expected
        assert entry["deviance_error_bound"] <= 1e-5 * expected + 0.021
        assert entry["drift_bound"] <= 0.1
        assert entry["round_count"] <= 3
    assert validation["deviance"] == pytest.approx(sum(x["deviance"] for x in validation["folds"]))


@pytest.mark.parametrize(
    ("terms", "options"),
    [
        (TERMS, {"alpha": 0.002, "l1_ratio": 0.5}),
        ("C(area, credibility=30) + decreasing(cut(age, [0, 30, 40, 50, 60, 99]))", {}),
    ],
)
def test_penalized_folds_match_separate_fits(terms, options):
    fit = fit_with_folds(terms=terms, **options)
    for fold, entry in enumerate(fit["cross_validation"]["folds"]):
        settings = {"exposure": "exposure", "holdout": f"fold == {fold}", **options}
        separate = Fit(fit_locally(POLICIES, f"claims ~ {terms}", **settings)).result.holdout
        assert entry["deviance"] == pytest.approx(separate.deviance, abs=0.05)


def test_a_round_of_scores_certifies_short_steps():
    frame, exchanges = create_policies(100_000).eval("fold = policy % 5"), []
    model = ModelSpecification(
        formula=f"claims ~ {TERMS}", exposure="exposure", folds=5, fold_by="fold"
    )
    fit = run_program(fit_model(model, FitOptions(tolerance=1e-3)), split_frame(frame), exchanges)
    requests = [item.request for item in exchanges if item.name == "folds"]
    first, second = (sum(not query.has_hessian for query in x.queries) for x in requests)
    assert first == 0 < second
    for fold, entry in enumerate(fit["cross_validation"]["folds"]):
        separate = fit_locally(
            frame, model.formula, 1e-5, exposure="exposure", holdout=f"fold == {fold}"
        )
        error = abs(entry["deviance"] - separate["holdout"]["deviance"])
        assert error <= entry["deviance_error_bound"] + 1e-4


def test_splines_in_batches_that_are_summed_as_factors():
    frame = create_policies(300_000).eval("fold = policy % 2")
    terms = "C(area) + bs(age, knots=[30, 50, 70], lower_bound=18, upper_bound=89)"
    folds = fit_with_folds(terms=terms, frame=frame, folds=2)["cross_validation"]["folds"]
    separate = fit_locally(frame, f"claims ~ {terms}", exposure="exposure", holdout="fold == 1")
    assert folds[1]["deviance"] == pytest.approx(separate["holdout"]["deviance"], rel=1e-5)


def test_automatic_path_matches_glum():
    """glum 3.4.1: `GeneralizedLinearRegressorCV(family="poisson", l1_ratio=1, n_alphas=20)`.

    The figures are `alphas_`, and `deviance_path_` times each fold's exposure, summed over folds.
    """
    options = {"alpha": "auto", "l1_ratio": 1.0, "weights": "exposure"}
    formula = f"I(claims / exposure) ~ {TERMS}"
    fit = fit_locally(POLICIES, formula, folds=5, fold_by="fold", **options)
    path = fit["cross_validation"]["path"]
    alphas = np.geomspace(GLUM_LARGEST_ALPHA, GLUM_LARGEST_ALPHA * 1e-6, 20)
    assert [point["alpha"] for point in path] == pytest.approx(alphas, rel=1e-4)
    assert [point["held_out_deviance"] for point in path] == pytest.approx(GLUM_DEVIANCES, abs=0.02)
    assert fit["model"]["alpha"] == pytest.approx(alphas[np.argmin(GLUM_DEVIANCES)], rel=1e-4)
    assert [x["estimate"] for x in fit["coefficients"]] == pytest.approx(
        GLUM_COEFFICIENTS, abs=2e-5
    )
    assert (
        np.abs(path[0]["coefficients"][1:]).max() < 1e-7 < np.abs(path[1]["coefficients"][1:]).max()
    )


@pytest.mark.parametrize("l1_ratio", [0.0, 0.5])
@pytest.mark.parametrize("family", MODELS)
def test_each_point_of_a_path_is_the_fit_at_its_alpha(family, l1_ratio):
    alphas = (1e-4, 0.1, 0.003)
    fit = fit_with_folds(family, alpha=alphas, l1_ratio=l1_ratio)
    path = fit["cross_validation"]["path"]
    assert [point["alpha"] for point in path] == sorted(alphas, reverse=True)
    for point in path:
        single = fit_with_folds(family, alpha=point["alpha"], l1_ratio=l1_ratio)
        assert point["deviance"] == pytest.approx(single["deviance"], rel=3e-5)
        expected = single["cross_validation"]["deviance"]
        assert point["held_out_deviance"] == pytest.approx(expected, rel=3e-5)
    best = min(path, key=lambda point: point["held_out_deviance"])
    assert fit["model"]["alpha"] == fit["design"]["specification"]["alpha"] == best["alpha"]
    assert fit["cross_validation"]["deviance"] == best["held_out_deviance"]


def test_a_level_with_all_claims_in_one_fold_needs_a_penalty():
    is_rare = (POLICIES.policy % 97 == 0) & ((POLICIES.claims == 0) | (POLICIES.fold == 2))
    frame = POLICIES.assign(kind=np.where(is_rare, "rare", "common"))
    with pytest.raises(RefusalError, match=r"outside fold 2 .* kind\[T.rare\]"):
        fit_with_folds(terms="kind + age", frame=frame)
    fit = fit_with_folds(terms="kind + age", frame=frame, alpha="auto", l1_ratio=1.0)
    assert max(point["drift_bound"] for point in fit["cross_validation"]["path"]) <= 0.1


def test_folds_divide_the_rows_outside_the_holdout():
    fit = fit_with_folds(fold_by="policy", where="age > 25", holdout="hash(policy) % 5 == 0")
    row_counts = [fold["row_count"] for fold in fit["cross_validation"]["folds"]]
    assert sum(row_counts) == fit["row_count"] < 1.1 * 5 * min(row_counts)
    assert fit["row_count"] + fit["holdout"]["row_count"] == (POLICIES.age > 25).sum()


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"fold_by": None}, "go together"),
        ({"fold_by": "polcy"}, "Did you mean 'policy'"),
        ({"fold_by": "income"}, "has nulls"),
        ({"fold_by": "fuel"}, "only 2 distinct values"),
        ({"fold_by": "area", "folds": 4}, r"outside fold \d has no certified estimate"),
        ({"folds": None, "fold_by": None, "alpha": "auto"}, "Set `folds`"),
        ({"alpha": (0.1, 0.0)}, "must be positive"),
        ({"alpha": "auto", "terms": "1"}, "penalizes no term"),
        ({"alpha": "auto", "terms": "age + C(area, credibility=auto)"}, "fixed credibility"),
    ],
)
def test_invalid_options_are_refused(options, message):
    with pytest.raises(RefusalError, match=message):
        fit_with_folds(**options)
