"""Models that could be fitted, but are not the models that their users meant."""

import numpy as np
import pytest

from fewround.errors import RefusalError
from fewround.model.formula.parser import check_specification
from fewround.protocol.specification import ModelSpecification
from tests.support.fits import create_policies, fit_locally


def check_model(formula, **settings):
    check_specification(ModelSpecification(formula=formula, **settings))


@pytest.mark.parametrize(
    ("formula", "settings"),
    [
        ("y ~ x + offset(log(e))", {"exposure": "e"}),
        ("y ~ x + offset(np.log(e / 12) + o)", {"exposure": "e"}),
        ("y ~ x + offset(o)", {"exposure": "e", "offset": "log(e)"}),
        ("y ~ x", {"exposure": "e", "offset": "e"}),
        ("y ~ x", {"exposure": "days / 365", "offset": "log(days)"}),
        ("y ~ x + offset(log(`policy years`))", {"exposure": "policy years"}),
    ],
)
def test_exposure_in_an_offset_is_refused(formula, settings):
    with pytest.raises(RefusalError, match="adds it a second time"):
        check_model(formula, **settings)


@pytest.mark.parametrize(
    "formula", ["y ~ x + y", "y ~ x:log1p(y)", "I(y > 0) ~ C(y)", "I(y / n) ~ poly(y / n, 2)"]
)
def test_response_as_a_predictor_is_refused(formula):
    with pytest.raises(RefusalError, match="computed from the response"):
        check_model(formula)


@pytest.mark.parametrize(
    "formula",
    [
        "I(y / n) ~ n",
        "y ~ x + y - y",
        "y ~ log(e)",
        "y ~ x + offset(log(o))",
        "y ~ x + offset(where(e < 0.1, 0.2, 0))",
    ],
)
def test_similar_models_are_valid(formula):
    check_model(formula, exposure="e")


@pytest.mark.parametrize(
    ("term", "hint"),
    [("as.factor(k)", "C(x)"), ("as.numeric(k)", "lookup()"), ("is.na(k)", "isnull(x)")],
)
def test_r_function_with_a_keyword_gets_its_own_hint(term, hint):
    with pytest.raises(RefusalError) as raised:
        check_model(f"y ~ {term}")
    assert hint in str(raised.value)
    assert "keyword" not in str(raised.value)


def test_offset_column_that_holds_the_log_exposure_is_refused():
    frame = create_policies(600)
    frame["o"] = np.log(frame.exposure).round(4)
    frame.loc[frame.index[frame.claims == 0][:3], "exposure"] = 0.0
    with pytest.raises(RefusalError, match="adds it a second time"):
        fit_locally(frame, "claims ~ age", exposure="exposure", offset="o")
    assert fit_locally(frame.assign(e=1.0, o=0.0), "claims ~ age", exposure="e", offset="o")


def test_removed_term_must_name_a_column():
    frame = create_policies(600)
    with pytest.raises(RefusalError, match=r"no column 'band'.*'age-band'.*backquotes"):
        fit_locally(frame.assign(**{"age-band": "young"}), "claims ~ age-band")
    assert len(fit_locally(frame, "claims ~ age - channel")["coefficients"]) == 2
