"""A model with wide factors is right or refused by name, and each remedy works."""

import numpy as np
import pytest

import fewround
from fewround import RefusalError
from fewround.programs.binding import wide_terms
from tests.support.wide_models import (
    POSTCODE,
    VEHICLE,
    create_territory,
    list_grid_pairs,
)

ROWS = create_territory(60_000, 46, 300, skew=0.2)
GRAPHS = {"graphs": {"grid": list_grid_pairs(46)}}
FIELD = "mrf(postcode, graph='grid')"


@pytest.mark.parametrize(
    ("terms", "options", "code", "message"),
    [
        (POSTCODE, {"alpha": 0.01}, "invalid_model", "cannot be combined with `alpha`"),
        (POSTCODE, {"folds": 2, "fold_by": "policy"}, "invalid_model", "with `folds`"),
        ("C(postcode)", {"cluster": "policy"}, "invalid_model", "with `cluster`"),
        ("C(postcode)", {"covariance": "robust"}, "invalid_model", "with a robust"),
        (f"increasing(age) + {POSTCODE}", {}, "invalid_model", "with a monotonic term"),
        (POSTCODE, {"family": "negative_binomial", "shape": "auto"}, "invalid_model", "`shape`"),
        (f"0 + fuel + {POSTCODE}", {}, "invalid_model", "needs the intercept"),
        (f"{POSTCODE}:age", {}, "limit_exceeded", "With the term C.postcode"),
        (
            f"{POSTCODE} + C(policy % 2500) + C(policy // 20)",
            {},
            "limit_exceeded",
            "at most 2 wide",
        ),
        ("C(postcode)", {"where": "age < 22 or vehicle < 30"}, "separation", "credibility=auto"),
        ("C(postcode, within=district)", {}, "invalid_model", "within needs credibility"),
        ("C(postcode, credibility=9, within=['region'])", {}, "invalid_model", "without quotes"),
        ("C(postcode, credibility=9, within=[postcode])", {}, "invalid_model", "other columns"),
        ("C(postcode, credibility=9, within=[fuel])", {}, "invalid_value", "both 'diesel' and"),
        ("C(vehicle, credibility=9, within=brand):age", {}, "invalid_model", "interaction"),
        (FIELD, {}, "invalid_model", "has no graph 'grid'"),
        ("mrf(postcode)", {}, "invalid_model", "needs the name of a graph"),
        (POSTCODE, GRAPHS, "invalid_model", "No term uses the graph"),
        ("mrf(vehicle, graph=grid)", GRAPHS, "invalid_value", "lacks 300 of the labels"),
        (f"{FIELD} + mrf(postcode, graph=grid, strength=3)", GRAPHS, "invalid_model", "one graph"),
    ],
)
def test_model_is_refused(terms, options, code, message):
    with pytest.raises(RefusalError, match=message) as refusal:
        fewround.fit(ROWS, f"claims ~ {terms}", **options)
    assert refusal.value.reason.code == code


def test_other_binomial_links_are_refused():
    with pytest.raises(RefusalError, match="with the probit link"):
        fewround.fit(ROWS, f"has_claim ~ {POSTCODE}", family="binomial", link="probit")


def test_variance_of_levels_with_one_row_is_not_estimated_beside_a_dispersion():
    rows = ROWS.head(3000)
    with pytest.raises(RefusalError, match="has one row"):
        fewround.fit(rows, "margin ~ C(policy, credibility=auto)", family="gaussian")
    assert fewround.fit(rows, "margin ~ C(policy, credibility=2)", family="gaussian").result.wide


@pytest.mark.parametrize("term", ["C(postcode)", POSTCODE])
def test_exact_fit_is_named(term):
    with pytest.raises(RefusalError, match="determine the response exactly"):
        fewround.fit(ROWS, f"longitude ~ age + {term}", family="gaussian")


def test_text_in_the_graph_of_a_numeric_column_is_refused():
    formula, pairs = "claims ~ mrf(vehicle, graph=chain)", np.arange(300.0)[:, None] + [0, 1]
    expected = fewround.fit(ROWS, formula, graphs={"chain": pairs}).params
    texts = pairs.astype(str).tolist()
    assert fewround.fit(ROWS, formula, graphs={"chain": texts}).params.equals(expected)
    with pytest.raises(RefusalError, match=r"whole numbers, but .* '#REF!'"):
        fewround.fit(ROWS, formula, graphs={"chain": [*texts, ["7", "#REF!"]]})


def test_column_that_an_unshrunk_factor_determines_is_named():
    for column in ("region", "longitude"):
        with pytest.raises(RefusalError, match=f"determine a combination of .*{column}") as refusal:
            fewround.fit(ROWS, f"cost ~ age + {column} + C(postcode)", family="gamma")
        assert "age" not in refusal.value.reason.terms
        assert fewround.fit(ROWS, f"cost ~ age + {column} + {POSTCODE}", family="gamma").result.wide


def test_disconnected_unshrunk_factors_are_refused(monkeypatch):
    monkeypatch.setattr(wide_terms, "_DENSE_BORDER_SIZE", 0)
    rows = ROWS.assign(vehicle=ROWS.vehicle + 300 * (ROWS.region == "A"))
    with pytest.raises(RefusalError, match="do not prove that the effects"):
        fewround.fit(rows, "cost ~ C(postcode) + C(vehicle)", family="gamma")
    assert fewround.fit(rows, f"cost ~ C(postcode) + {VEHICLE}", family="gamma").result.wide


def test_separation_by_a_level_and_a_column_is_refused():
    rows = ROWS.assign(excess=(ROWS.postcode == "P00007") * ROWS.age, count=ROWS.claims + 1)
    rows.loc[rows.postcode == "P00007", "excess"] = np.where(rows.age[rows.excess > 0] > 50, 2, 1)
    rows.loc[rows.excess == 2, "count"] = 0
    with pytest.raises(RefusalError, match=r"P00007.* keep moving"):
        fewround.fit(rows, "count ~ excess + C(postcode)")


def test_large_border_is_refused(monkeypatch):
    monkeypatch.setattr(wide_terms, "MAXIMUM_BORDER_SIZE", 100_000)
    with pytest.raises(RefusalError, match="Reduce those to 47, or list"):
        fewround.fit(ROWS, f"claims ~ {POSTCODE} + C(district, credibility=auto)")
    assert fewround.fit(
        ROWS, "claims ~ C(postcode, credibility=auto, within=[district])"
    ).result.wide


def test_terms_of_a_wide_fit_are_refused():
    with pytest.raises(RefusalError, match="cannot be combined with `terms`"):
        fewround.terms(fewround.fit(ROWS, "cost ~ age + C(postcode)", family="gamma"), ROWS)
