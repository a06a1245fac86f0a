"""Models without a finite, identified estimate are refused with the terms at fault."""

import numpy as np
import pytest
from scipy.optimize import brentq

from fewround.errors import RefusalError
from fewround.passes.pilot.settings import Settings
from fewround.programs.fit import fit_model
from fewround.protocol.specification import FitOptions, ModelSpecification
from tests.support.heavy_tails import compute_derivatives
from tests.support.oracle import fit_dense
from tests.support.portfolios import (
    BOUNDARY_FAMILIES,
    FAMILY_FIELDS,
    FORMULA,
    check_against_oracle,
    create_frame,
    fit_blocks,
    split_rows,
)
from tests.support.rows import create_source, run_program

SAMPLED = Settings(sampling_interval=30, minimum_sample_row_count=1)


def get_reason(frame, formula=FORMULA, family="poisson", **fields):
    with pytest.raises(RefusalError) as caught:
        fit_blocks(split_rows(frame), formula, family, **fields)
    assert not caught.value.reason.retryable
    return caught.value.reason


@pytest.mark.parametrize("family", BOUNDARY_FAMILIES)
@pytest.mark.parametrize("settings", [None, SAMPLED])
def test_levels_without_claims_are_all_named(family, settings):
    frame = create_frame(family)
    frame.loc[frame.a.isin([0, 3]), "y"] = 0.0
    reason = get_reason(frame, family=family, settings=settings)
    assert (reason.code, reason.terms) == ("separation", ("C(a)[0]", "C(a)[T.3]"))


@pytest.mark.parametrize(
    ("term", "has_fallback_hint"),
    [("C(a)", False), ("cut(a, [-1, 1.5, 3.5, 5])", False), ("C(label)", True)],
)
def test_fallback_is_recommended_only_for_unordered_levels(term, has_fallback_hint):
    frame = create_frame("poisson")
    frame["label"] = "class " + frame.a.astype(str)
    frame.loc[frame.a == 4, "y"] = 0.0
    reason = get_reason(frame, f"y ~ C(b) + {term}")
    assert reason.code == "separation"
    assert ("fallback" in reason.message) == has_fallback_hint


@pytest.mark.parametrize("family", BOUNDARY_FAMILIES)
def test_one_opposed_row_prevents_separation(family):
    frame, formula = create_frame(family), f"{FORMULA} + u"
    frame["u"] = frame.w * (frame.y == 0) * (frame.e < 0.3)
    assert (
        f"in {np.count_nonzero(frame.u)} of the rows" in get_reason(frame, formula, family).message
    )

    frame.loc[frame.y.idxmax(), "u"] = 1e-6
    result = fit_blocks(split_rows(frame), formula, family)

    check_against_oracle(result, fit_dense(frame, formula, family, **FAMILY_FIELDS[family]))


@pytest.mark.parametrize("family", BOUNDARY_FAMILIES)
def test_separation_is_found_from_a_start_that_saturates_the_rows(family):
    frame, formula = create_frame(family), f"{FORMULA} + u"
    earlier = fit_blocks([frame.assign(u=frame.o)], formula, family)
    earlier["coefficients"][-1]["estimate"] = -500.0
    frame["u"] = frame.w * (frame.y == 0) * (frame.e < 0.3)
    assert get_reason(frame, formula, family, start=earlier).code == "separation"


def test_binomial_level_without_failures():
    frame = create_frame("binomial")
    frame.loc[frame.a == 4, "y"] = 1.0
    reason = get_reason(frame, family="binomial")
    assert (reason.code, reason.terms) == ("separation", ("C(a)[T.4]",))


@pytest.mark.parametrize(
    ("cell", "name"), [((2, 1), "C(a)[T.2]:C(b)[T.1]"), ((0, 1), "C(a)[0]:C(b)[1]")]
)
def test_interaction_cell_without_claims_or_rows(cell, name):
    frame = create_frame("poisson")
    is_in_cell = (frame.a == cell[0]) & (frame.b == cell[1])

    separated = get_reason(frame.assign(y=frame.y * ~is_in_cell), "y ~ C(a) * C(b)")
    empty = get_reason(frame[~is_in_cell], "y ~ C(a) * C(b)")

    assert (separated.code, separated.terms) == ("separation", (name,))
    assert (empty.code, empty.terms) == ("aliasing", (name,))


@pytest.mark.parametrize("family", BOUNDARY_FAMILIES)
@pytest.mark.parametrize("formula", [FORMULA, "y ~ 0 + abs(x)", "y ~ 0 + z + abs(x)"])
def test_response_that_is_always_zero(family, formula):
    assert get_reason(create_frame(family).assign(y=0.0), formula, family).code == "separation"


@pytest.mark.parametrize(
    ("family", "response"), [*((family, 0.0) for family in BOUNDARY_FAMILIES), ("binomial", 1.0)]
)
def test_constant_response_has_an_estimate_if_the_only_column_has_both_signs(family, response):
    frame = create_frame(family).assign(y=response)
    frame["x"] += 0.5
    result = fit_blocks([frame], "y ~ 0 + x", family)

    def compute_score(slope):
        return compute_derivatives(family, frame.y, slope * frame.x)[0] @ frame.x

    (coefficient,) = result["coefficients"]
    error = coefficient["estimate"] - brentq(compute_score, -5, 5)
    assert abs(error) < 0.01 * coefficient["standard_error"]
    assert result["null_deviance"] == 0


def test_shape_has_no_estimate_without_events():
    frame = create_frame("poisson").assign(y=0.0)
    specification = ModelSpecification(
        formula="y ~ 0 + x", family="negative_binomial", shape="auto"
    )
    with pytest.raises(RefusalError, match="the shape has no estimate"):
        run_program(fit_model(specification, FitOptions()), [create_source(frame)])


@pytest.mark.parametrize("family", BOUNDARY_FAMILIES)
def test_separated_combination_of_levels_that_each_have_claims(family):
    frame = create_frame(family)
    frame["u"] = frame.b == 1
    frame["v"] = frame.u | (frame.z < 0.1)
    frame.loc[frame.u != frame.v, "y"] = 0.0
    reason = get_reason(frame, "y ~ C(a) + C(u) + C(v) + x", family)
    assert (reason.code, reason.terms) == ("separation", ("C(u)[T.True]", "C(v)[T.True]"))


@pytest.mark.parametrize("unit", [1e-9, 1, 1e9])
@pytest.mark.parametrize("family", BOUNDARY_FAMILIES)
def test_separated_numeric_column(family, unit):
    frame = create_frame(family)
    frame["u"] = unit * frame.w * (frame.y == 0) * (frame.e < 0.3)
    reason = get_reason(frame, f"{FORMULA} + u", family)
    assert reason.code == "separation"
    assert set(reason.terms) - {"Intercept"} == {"u"}


def test_complete_binomial_separation():
    frame = create_frame("binomial")
    reason = get_reason(frame.assign(y=1.0 * (frame.x > 0.2)), "y ~ x", "binomial")
    assert reason.code == "separation"
    assert "x" in reason.terms


def test_column_that_is_zero_on_claims_but_has_both_signs_is_not_separated():
    frame = create_frame("poisson")
    frame["u"] = frame.o * (frame.y == 0)
    formula = f"{FORMULA} + u"
    check_against_oracle(fit_blocks(split_rows(frame), formula), fit_dense(frame, formula))


@pytest.mark.parametrize("unit", [1e-9, 1e9])
@pytest.mark.parametrize("settings", [None, SAMPLED])
@pytest.mark.parametrize("family", FAMILY_FIELDS)
def test_aliased_columns_in_any_unit(family, settings, unit):
    frame = create_frame(family)
    frame["u"] = unit * (frame.x - 2 * frame.z)
    reason = get_reason(frame, f"{FORMULA} + u", family, settings=settings)
    assert (reason.code, reason.terms) == ("aliasing", ("x", "z", "u"))


def test_nested_factors_are_aliased():
    frame = create_frame("poisson")
    reason = get_reason(frame.assign(u=frame.a >= 3), f"{FORMULA} + C(u)")
    assert reason.code == "aliasing"
    assert set(reason.terms) == {"C(a)[T.3]", "C(a)[T.4]", "C(u)[T.True]"}


@pytest.mark.parametrize("value", [0.0, 0.1, 1e9])
def test_constant_column_is_aliased(value):
    reason = get_reason(create_frame("poisson").assign(u=value), f"{FORMULA} + u")
    assert reason.code == "aliasing"
    assert set(reason.terms) - {"Intercept"} == {"u"}


def test_listed_level_without_exposure_is_aliased():
    frame = create_frame("poisson")
    frame.loc[frame.a == 4, ["e", "y"]] = 0.0
    reason = get_reason(frame, f"y ~ C(a, levels={sorted(set(frame.a.tolist()))})", exposure="e")
    assert reason.code == "aliasing"
    assert [term[-3:] for term in reason.terms] == ["[4]"]


@pytest.mark.parametrize("unit", [1e-9, 1, 1e9])
def test_conditioning_does_not_depend_on_units(unit):
    frame, formula = create_frame("poisson"), f"{FORMULA} + u"

    reason = get_reason(frame.assign(u=unit * (frame.x + 1e-5 * frame.o)), formula)
    result = fit_blocks(split_rows(frame.assign(u=unit * (frame.x + 1e-3 * frame.o))), formula)

    assert (reason.code, reason.terms) == ("ill_conditioned", ("x", "u"))
    assert 1e7 < result["manifest"]["diagnostics"]["condition_number"] < 1e8


def test_tolerance_below_the_precision_of_the_response_is_not_converged():
    frame, exchanges = create_frame("gaussian"), []
    frame["y"] += 1e11
    options = FitOptions(tolerance=1e-5)
    reason = get_reason(frame, family="gaussian", options=options, exchanges=exchanges)
    assert reason.code == "not_converged"
    assert [exchange.name for exchange in exchanges].count("round") == 8


def test_column_whose_coefficient_variance_would_overflow_is_named():
    frame = create_frame("poisson")
    reason = get_reason(frame.assign(x=frame.x * 1e-200))
    assert (reason.code, reason.terms) == ("invalid_value", ("x",))


def test_dispersion_needs_more_rows_than_parameters():
    assert get_reason(create_frame("gaussian")[:3], "y ~ x + z", "gaussian").code == "invalid_model"


def test_no_informative_row():
    frame = create_frame("poisson").assign(e=0.0, y=0.0)
    assert get_reason(frame, exposure="e").code == "invalid_value"


def test_level_that_the_sample_lacks_is_not_refused():
    frame = create_frame("gamma")
    frame["u"] = np.arange(len(frame)) == 4321
    formula = f"{FORMULA} + C(u)"
    result = fit_blocks(split_rows(frame), formula, "gamma", settings=SAMPLED)
    check_against_oracle(result, fit_dense(frame, formula, "gamma"))
