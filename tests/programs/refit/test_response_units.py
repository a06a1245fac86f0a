"""Two forms of one model have no change between them."""

import itertools

import numpy as np
import pytest

from tests.support.fits import create_policies, fit_locally
from tests.support.refit_limits import list_broken_names, run_night

ROWS = create_policies(6000).eval("rate = claims / exposure\nmonths = 12 * exposure")
ROWS = ROWS.assign(log_exposure=np.log(ROWS.exposure), recency=1 + ROWS.policy % 3)
FORMS = {
    "count": ("claims", {"exposure": "exposure"}),
    "months": ("claims", {"exposure": "months"}),
    "offset": ("claims", {"offset": "log(exposure)"}),
    "stored_offset": ("claims", {"offset": "log_exposure"}),
    "quotient": ("I(claims / exposure)", {"weights": "exposure"}),
    "monthly_quotient": ("I(claims / exposure / 12)", {"weights": "months"}),
    "stored_rate": ("rate", {"weights": "exposure"}),
    "stored_rate_by_months": ("rate", {"weights": "months / 12"}),
    "capped_rate": ("minimum(claims / exposure, 1e6)", {"weights": "exposure"}),
}
WEIGHTED_FORMS = {
    "weighted_count": ("claims", {"exposure": "exposure", "weights": "recency"}),
    "weighted_rate": ("rate", {"weights": "exposure * recency"}),
}


def compare_forms(earlier, current):
    models = [{"formula": f"{x} ~ area + age", **settings} for x, settings in (earlier, current)]
    previous = fit_locally(ROWS, **models[0])
    return run_night(previous, {"new": ROWS[4000:]}, model=models[1], old=ROWS[:4000])


@pytest.mark.parametrize(
    "names",
    [pair for forms in (FORMS, WEIGHTED_FORMS) for pair in itertools.permutations(forms, 2)],
    ids="-".join,
)
def test_other_form_of_a_model_has_no_change(names):
    document = compare_forms(*((FORMS | WEIGHTED_FORMS)[name] for name in names))
    values = [limit["value"] for limit in document["changes"]["limits"]]
    assert values == pytest.approx([0, 0, 1], abs=1e-3)
    assert document["changes"]["new_blocks"]["ratio"] == pytest.approx(1, abs=0.2)


def test_other_total_with_other_weights_is_a_change():
    current = "I(claims + claims)", {"exposure": "exposure", "weights": "recency"}
    document = compare_forms(FORMS["count"], current)
    assert document["changes"]["rate_change"] == pytest.approx(1, abs=0.1)
    assert "mean_rate_change" in list_broken_names(document)


@pytest.mark.parametrize(
    "forms",
    [
        (FORMS["capped_rate"], ("I(claims / exposure)", {"weights": "exposure * recency"})),
        (FORMS["quotient"], ("rate", {"weights": "months"})),
        (FORMS["count"], ("I(12 * claims / months)", {"weights": "months"})),
    ],
)
def test_weights_are_a_unit_only_if_they_relate_the_responses(forms):
    for pair in (forms, forms[::-1]):
        assert compare_forms(*pair)["changes"]["rate_change"] == pytest.approx(0, abs=0.03)


def test_earlier_response_may_be_absent():
    previous, rows = fit_locally(ROWS, "rate ~ area", weights="exposure"), ROWS.drop(columns="rate")
    model = {"formula": "I(claims / exposure) ~ area", "weights": "exposure"}
    document = run_night(previous, {}, model=model, old=rows)
    assert document["changes"]["rate_change"] == pytest.approx(0, abs=1e-4)
