"""The holdouts, the settings and the order of the coefficients on the page of two fits."""

import pytest

import fewround
from tests.support.comparisons import format_comparison
from tests.support.fits import create_policies
from tests.support.relativities import read_cards

POLICIES = create_policies(4000)
OPTIONS = {"exposure": "exposure", "holdout": "policy % 4 == 0"}


def fit_model(terms, frame=POLICIES, **options):
    return fewround.fit(frame, f"claims ~ {terms}", **OPTIONS | options)


def test_shared_coefficients_precede_added_and_removed_ones():
    first, second = fit_model("area + fuel + age"), fit_model("area + age + code")
    shared, added, removed = read_cards(first.render_comparison(second), "coefficients")
    shifts = first.compare(second).coefficients["shift"].dropna()
    assert [row[0] for row in shared[3]] == shifts.abs().sort_values(ascending=False).index.tolist()
    assert [row[0] for row in added[3]] == ["code[T.10]", "code[T.11]"]
    assert (removed[0], removed[3][0][0]) == ("Removed coefficients", "fuel[T.petrol]")


@pytest.mark.parametrize(
    ("options", "name", "key"),
    [
        ({}, "deviance", "deviance"),
        ({"family": "negative_binomial", "shape": "auto"}, "log-likelihood", "log_likelihood"),
    ],
)
def test_page_compares_the_scores_of_one_holdout(options, name, key):
    frame = POLICIES.assign(claims=POLICIES.claims * POLICIES.weight)  # overdispersed
    first, second = (fit_model(terms, frame, **options) for terms in ("fuel", "area + age"))
    old, new = (fewround.evaluate(fit, frame)[key] for fit in (first, second))
    page = first.render_comparison(second)
    assert f"The holdout {name} changes by {new - old:+,.2f}, from {old:,.2f} in the first" in page
    assert page.count(f"<dt>Holdout {name}</dt>") == page.count("<dt>Holdout Gini</dt>") == 2


@pytest.mark.parametrize(
    "options",
    [
        {"holdout": "policy % 4 == 1"},
        {"weights": "weight"},
        {"family": "tweedie", "power": 1.5},
        {"frame": create_policies(4000, seed=1)},
    ],
    ids=lambda options: next(iter(options)),
)
def test_page_does_not_compare_different_holdouts(options):
    page = fit_model("area").render_comparison(fit_model("area", **options))
    assert "are not comparable" in page and "holdout deviance changes" not in page


def test_each_changed_term_has_its_own_row():
    kept = {"size": "log(density)"}
    first, second = (
        fewround.fit(POLICIES, f"claims ~ size + {' + '.join(terms)}", terms=kept | terms)
        for terms in ({"driver": "poly(age, 2)"}, {"driver": "bs(age, df=4)", "car": "C(power)"})
    )
    *_, (_, _, _, rows) = read_cards(first.render_comparison(second), "fits")
    assert rows == [["term driver", "poly(age, 2)", "bs(age, df=4)"], ["term car", "–", "C(power)"]]
    text = format_comparison(first.compare(second))
    assert "The term driver changed from 'poly(age, 2)' to 'bs(age, df=4)'." in text
    assert "{" not in text
