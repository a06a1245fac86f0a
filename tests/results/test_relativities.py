"""Base × relativities equals `predict`, on the page and in the tables."""

import numpy as np
import pandas as pd
import pytest

import fewround
from tests.support.fits import MODELS, create_policies
from tests.support.relativities import check_relativities, read_cards

LINKS = {"binomial": ["logit", "probit", "cloglog"]}
# A model has at most one term of each list. No two lists have a column in common.
AGE_TERMS = [
    "age",
    "poly(age, 3)",
    "bs(age, df=5)",
    "cr(age, df=4)",
    "cut(age, [0, 30, 60, inf]) + age",
    "fuel * bs(age, df=4)",
    "fuel:age",
    "fuel / poly(age, 2)",
    "age * power",
    "age * fuel + age * code",
    "age * fuel * code",
    "age + C(code, credibility=auto):age",
]
AREA_TERMS = [
    "area",
    "C(area, Treatment(reference=most_exposure))",
    "C(area, credibility=auto)",
    "C(area, credibility=20) * C(channel, missing='none', credibility=50)",
    "C(area, credibility=20):C(channel, missing='none')",
    "area + C(channel, missing='none') + C(area, credibility=20):C(channel, missing='none')",
    "area * C(channel, missing='none')",
    "area:C(channel, missing='none')",
    "area * abs(discount)",
]
OTHER_TERMS = [
    "log(density)",
    "cr(log(density), df=3, constraints='center')",
    "fillna(income, 0) + isnull(income)",
    "year(start)",
    "offset(log(lookup(band, {'a': 1.1, 'b': 0.9})))",
]
MONOTONIC_TERMS = [
    "increasing(bs(log(density), df=4))",
    "decreasing(cut(density, [0, 99, 999, inf]))",
]


@pytest.fixture(scope="module")
def policies():
    frame, generator = create_policies(4000), np.random.default_rng(1)
    days = pd.to_timedelta(generator.integers(0, 2000, len(frame)), "D")
    bands = generator.choice(["a", "b"], len(frame))
    return frame.assign(start=pd.Timestamp("2020-01-01") + days, band=bands)


@pytest.mark.parametrize("seed", range(48))
def test_base_times_relativities_is_the_prediction(policies, seed):
    generator = np.random.default_rng(seed)
    family = generator.choice(list(MODELS)).item()
    response, settings = MODELS[family]
    settings = settings | {"link": generator.choice(LINKS.get(family, [None]))}
    lists = (AGE_TERMS, AREA_TERMS, OTHER_TERMS + MONOTONIC_TERMS)
    terms = [choices[seed % len(choices)] for choices in lists]  # so that every term occurs
    if generator.random() < 0.25:
        settings |= {"alpha": 1e-3, "l1_ratio": 0.5}
    formula = f"{response} ~ {' + '.join(terms)}"
    fit = fewround.fit(policies, formula, family=family, **settings)
    evaluation = fewround.evaluate(fit, policies) if generator.random() < 0.5 else None
    check_relativities(fit, policies, evaluation)


@pytest.mark.parametrize("terms", ["1", "0 + area + age", "0 + log(density)", "0 + area:fuel"])
def test_model_without_inputs_or_without_an_intercept(policies, terms):
    check_relativities(fewround.fit(policies, f"claims ~ {terms}"), policies)


@pytest.mark.parametrize("terms", ["C(area, credibility=auto)", "area * bs(age, df=4)"])
def test_page_has_the_base_and_the_relativities_of_the_tables(policies, terms):
    fit = fewround.fit(policies, f"claims ~ fuel + {terms}", exposure="exposure")
    evaluation = fewround.evaluate(fit, policies)
    tables = fit.get_rating_tables(evaluation, per_value=True)
    cards = [x for x in read_cards(fit.render_report(evaluation)) if " × " not in x[0]]
    assert len(cards) >= 3
    for title, _, _, rows in cards:
        table = tables[tables.table == {"Base": "Intercept"}.get(title, title)]
        shown = [[float(text.replace("–", "nan")) for text in row[1:4]] for row in rows]
        np.testing.assert_allclose(shown, table[["relativity", "lower", "upper"]], rtol=5e-4)


def test_levels_with_credibility_have_no_reference(policies):
    fit = fewround.fit(policies, "claims ~ C(area, credibility=auto)", exposure="exposure")
    base, area = read_cards(fit.render_report())
    shown = [float(row[1]) for row in (*base[3], *area[3])]
    np.testing.assert_allclose(shown, fit.get_rating_tables().relativity, rtol=5e-4)


@pytest.mark.parametrize(("has_exposure", "criterion"), [(True, "exposure"), (False, "precision")])
def test_curve_by_many_levels_has_the_best_supported_series(policies, has_exposure, criterion):
    zones = np.where(policies.policy % 4 == 0, 59, policies.policy // 4 % 60)
    frame = policies.assign(zone=[f"z{zone:02}" for zone in zones])
    fit = fewround.fit(frame, "claims ~ zone * age", exposure="exposure")
    page = fit.render_report(fewround.evaluate(fit, frame) if has_exposure else None)
    cards = [card for card in read_cards(page) if card[0].startswith("age × zone")]
    assert len(cards) == 4
    assert f"16 of 60 series, by {criterion}" in cards[0][1]
    assert "z59" in cards[0][2]
    check_relativities(fit, frame)


@pytest.mark.parametrize("per_value", [False, True])
def test_tables_name_the_level_that_scores_a_later_period(policies, per_value):
    frame = policies.assign(month=[f"2030-{1 + index % 3:02}" for index in policies.policy])
    fit = fewround.fit(frame, "claims ~ C(month)")
    tables = fit.get_rating_tables(per_value=per_value)
    (relativity,) = tables.relativity[tables.note == "also for later periods"]
    expected = fit.predict({"month": "2030-04"}).iloc[0]
    assert tables.relativity.iloc[0] * relativity == pytest.approx(expected)
