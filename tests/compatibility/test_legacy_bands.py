"""Comparisons of bands in a fit of release 0.4.0 keep their meaning."""

import pytest

import fewround
from fewround.errors import RefusalError
from tests.support.legacy_bands import BANDS, TABLE, create_legacy_document


@pytest.mark.parametrize(
    "condition",
    [
        f"{BANDS} >= 'medium'",
        f"'low' >= {BANDS}",
        f"'high' < {BANDS} <= 'low'",
        f"not ({BANDS} < 'high') and `x` > 3",
        f"group({BANDS}, {{'A': ['low'], 'B': ['medium', 'high']}}) >= 'B'",
        f"fillna({BANDS.replace('(x', '(z')}, 'unknown') > 'm'",
        f"notnull(z) and {BANDS.replace('(x', '(z')} < 'medium'",
    ],
)
def test_saved_condition_selects_the_fitted_rows(condition):
    document = create_legacy_document("y ~ 1", where=condition)
    evaluation = fewround.evaluate(fewround.Fit(document), TABLE)
    assert evaluation["row_count"] == document["row_count"]
    assert evaluation["deviance"] == pytest.approx(document["deviance"])


def test_terms_are_added_to_a_term_that_compares_bands_by_code_point():
    def compute_changes(term):
        fit = fewround.Fit(create_legacy_document(f"y ~ {term}"))
        tests = fewround.terms(fit, TABLE, ["x", f"x:{term}"])["terms"]
        return sorted(item["deviance_change"] for item in tests)

    expected = compute_changes(f"I({BANDS} == 'medium')")
    assert compute_changes(f"I({BANDS} >= 'medium')") == pytest.approx(expected)


def test_only_a_saved_term_compares_bands_with_other_text():
    term = f"I({BANDS} >= 'm')"
    with pytest.raises(RefusalError, match="one of their labels"):
        fewround.fit(TABLE, f"y ~ {term}")
    with pytest.raises(RefusalError, match="one of their labels"):
        fewround.terms(fewround.fit(TABLE, "y ~ 1"), TABLE, term)
    assert fewround.terms(fewround.Fit(create_legacy_document(f"y ~ {term}")), TABLE, "x")["terms"]


def test_terms_are_added_to_a_named_term_that_compares_bands_with_other_text():
    document = create_legacy_document("y ~ band", terms={"band": f"I({BANDS} >= 'm')"})
    assert fewround.terms(fewround.Fit(document), TABLE, "x")["terms"]
    with pytest.raises(RefusalError, match="one of their labels"):
        fewround.fit(TABLE, "y ~ band", terms=document["model"]["terms"])


@pytest.mark.parametrize("is_named", [False, True])
def test_saved_comparison_is_accepted_beside_a_term_with_its_new_meaning(is_named):
    def compute_changes(comparison):
        terms = {"first": f"I({BANDS} {comparison})", "second": f"I({BANDS} not in ['low'])"}
        names = list(terms if is_named else terms.values())
        document = create_legacy_document(
            f"y ~ {'+'.join(names)}", terms=terms if is_named else None
        )
        tests = fewround.terms(fewround.Fit(document), TABLE, [f"x:{x}" for x in names])["terms"]
        return sorted(item["deviance_change"] for item in tests)

    assert compute_changes(">= 'medium'") == pytest.approx(compute_changes("== 'medium'"))


def test_saved_comparison_is_accepted_in_one_operand_with_its_new_meaning():
    def compute_change(comparison):
        term = f"I({BANDS} {comparison} or x > 99 and {BANDS} not in ['low'])"
        fit = fewround.Fit(create_legacy_document(f"y ~ {term}"))
        return fewround.terms(fit, TABLE, f"x:{term}")["terms"][0]["deviance_change"]

    assert compute_change(">= 'medium'") == pytest.approx(compute_change("== 'medium'"))
