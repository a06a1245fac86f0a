"""Tables, charts and comparisons of factors with credibility agree with `predict`."""

import itertools
import re

import numpy as np
import pandas as pd
import pytest

import fewround
from tests.support.relativities import check_relativities, read_cards

LEVELS = {"a": list("ABCD"), "b": ["new", "old", "used"]}
UNSEEN_LEVEL = "unseen"
# Each has the labels that `predict` scores at the base of `a` and of `b`.
MODELS = [
    ("C(a, credibility={k})", UNSEEN_LEVEL, "new"),
    ("C(a, credibility={k}) + b", UNSEEN_LEVEL, "new"),
    ("C(a, credibility={k}) * b", UNSEEN_LEVEL, "new"),
    ("b + C(a, credibility={k}):b", UNSEEN_LEVEL, "new"),
    ("a + b + C(a, credibility={k}):b", "A", "new"),
    ("C(a, credibility={k}):b + b + C(a, Treatment('C'))", "C", "new"),
    ("a + C(a, credibility={k}):b", "A", UNSEEN_LEVEL),
    ("C(a, credibility={k}) * C(b, credibility=7)", UNSEEN_LEVEL, UNSEEN_LEVEL),
    ("C(a, credibility={k}) + b + C(a, credibility=33):b", UNSEEN_LEVEL, "new"),
    ("C(a, levels=['A', 'B', 'C'], fallback='C') + b + C(a, credibility={k}):b", "A", "new"),
]


def draw_rows(generator, row_count=3000):
    rows = pd.DataFrame(
        {name: generator.choice(labels, row_count) for name, labels in LEVELS.items()}
    )
    rates = dict(
        zip(itertools.product(*LEVELS.values()), generator.uniform(0.2, 2, 12), strict=True)
    )
    return rows.assign(
        claims=generator.poisson([rates[key] for key in zip(rows.a, rows.b, strict=True)])
    )


def fit_drawn_model(terms, generator):
    rows, strength = draw_rows(generator), generator.choice(["auto", "2", "20", "200"])
    return fewround.fit(rows, f"claims ~ {terms.format(k=strength)}"), rows


def compute_contrast(fit, base, cell):
    """Return the part of the log prediction at `cell` that no subset of its factors has."""
    subsets = [x for size in range(len(cell) + 1) for x in itertools.combinations(cell, size)]
    points = pd.DataFrame([base | {name: cell[name] for name in subset} for subset in subsets])
    return np.log(fit.predict(points)) @ [(-1) ** (len(cell) - len(subset)) for subset in subsets]


def get_column_name(factor_name):
    return re.match(r"(?:C\()?(\w)", factor_name)[1]


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(("terms", "base_a", "base_b"), MODELS)
def test_each_table_entry_is_a_contrast_of_predictions(terms, base_a, base_b, seed):
    fit, rows = fit_drawn_model(terms, np.random.default_rng(seed))
    evaluation = fewround.evaluate(fit, rows)
    tables = fit.get_rating_tables(evaluation, per_value=True).reindex(
        columns=["table", "factor_1", "level_1", "factor_2", "level_2", "estimate", "exposure"]
    )
    column_sets = set()
    for row in tables.itertuples():
        pairs = [(row.factor_1, row.level_1), (row.factor_2, row.level_2)]
        cell = {get_column_name(name): level for name, level in pairs if pd.notna(name)}
        column_sets.add(frozenset(cell))
        expected = compute_contrast(fit, {"a": base_a, "b": base_b}, cell)
        assert row.estimate == pytest.approx(expected, abs=1e-9)
        if len(cell) == 1:
            assert row.exposure == (rows[list(cell)] == list(cell.values())).to_numpy().sum()
    assert len(column_sets) == tables.table.nunique()  # one table for each set of columns
    check_relativities(fit, rows, evaluation)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(("terms", "base_a", "base_b"), MODELS)
def test_each_compared_coefficient_is_a_contrast_of_predictions(terms, base_a, base_b, seed):
    generator = np.random.default_rng(seed)
    fits = {side: fit_drawn_model(terms, generator)[0] for side in ("first", "second")}
    entries = fits["first"].compare(fits["second"])["coefficients"]
    totals = dict.fromkeys(fits, 0.0)
    last_cell = {"a": "D", "b": "used"}
    for entry in entries:
        pairs = re.findall(
            r"(?:^|\]:)(?:C\()?(\w)\b.*?\[(?:T\.)?(\(?\w+\)?)(?=\](?::|$))", entry["name"]
        )
        cell = dict(pairs)
        for side, fit in fits.items():
            expected = compute_contrast(fit, {"a": base_a, "b": base_b}, cell)
            assert entry[side]["estimate"] == pytest.approx(expected, abs=1e-9), entry["name"]
            totals[side] += expected * (cell.items() <= last_cell.items())
    for side, fit in fits.items():  # no contrast is absent or repeated
        assert totals[side] == pytest.approx(np.log(fit.predict(pd.DataFrame([last_cell])))[0])


@pytest.mark.parametrize(("terms", "base_a", "base_b"), MODELS)
def test_comparison_charts_have_ratios_of_predictions(terms, base_a, base_b):
    generator = np.random.default_rng(5)
    fits = [fit_drawn_model(terms, generator)[0] for _ in range(2)]
    cards = read_cards(fits[0].render_comparison(fits[1]))
    names = [get_column_name(card[0]) for card in cards]
    assert sorted(names) == ["a", "b"][: 1 + bool(re.search(r"\bb\b", terms))]
    for name, (*_, table) in zip(names, cards, strict=True):
        for level, *texts in table:
            contrasts = [
                compute_contrast(fit, {"a": base_a, "b": base_b}, {name: level}) for fit in fits
            ]
            np.testing.assert_allclose(np.array(texts, float), np.exp(contrasts), rtol=6e-4)


@pytest.mark.parametrize("level", LEVELS["a"])
def test_level_that_changed_has_the_largest_shift(level):
    rows, formula = draw_rows(np.random.default_rng(0), 20_000), "claims ~ C(a, credibility=20)"
    restated = rows.assign(claims=rows.claims + ((rows.a == level) & (rows.index % 4 == 0)))
    first, second = fewround.fit(rows, formula), fewround.fit(restated, formula)
    coefficients = first.compare(second).coefficients
    np.testing.assert_allclose(coefficients.first_estimate[first.params.index], first.params)
    name = f"C(a, credibility=20)[{level}]"
    assert coefficients["shift"].abs().idxmax() == name
    assert f"standard errors, of {name}." in first.render_comparison(second)


def test_credibility_is_compared_with_an_ordinary_factor_at_its_reference():
    rows = draw_rows(np.random.default_rng(0))
    first, second = (
        fewround.fit(rows, f"claims ~ {term}") for term in ("a", "C(a, credibility=9)")
    )
    estimates = first.compare(second).coefficients.second_estimate
    assert estimates["a[T.C]"] == pytest.approx(compute_contrast(second, {"a": "A"}, {"a": "C"}))


def test_fits_with_credibility_need_no_common_level():
    rows, formula = draw_rows(np.random.default_rng(0)), "claims ~ C(a, credibility=9)"
    first, second = (fewround.fit(rows.query(where), formula) for where in ("a < 'C'", "a >= 'C'"))
    assert first.compare(second).coefficients["shift"].notna().tolist() == [True] + [False] * 4


def test_tables_and_charts_state_the_price_of_an_unlisted_level():
    rows = draw_rows(np.random.default_rng(0))
    fit = fewround.fit(rows, "claims ~ C(a, credibility=9) + b")
    for per_value in (False, True):
        tables = fit.get_rating_tables(per_value=per_value)
        has_note = tables.note.fillna("").str.contains("an unlisted level")
        assert set(tables.table[has_note]) == {"C(a, credibility=9)"}
    assert "an unseen level is scored at the average" in fit.render_report()
    fit = fewround.fit(rows, "claims ~ C(a, fallback='D') + b + C(a, credibility=9):b")
    tables = fit.get_rating_tables(per_value=True).fillna("")
    assert set(tables.level_1[tables.note.str.contains("also for unlisted")]) == {"(unlisted)"}
