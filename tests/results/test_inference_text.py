"""The summary and the pages name the kind of a fit's standard errors and intervals."""

import pytest

import fewround
from tests.support.fits import create_policies

ROWS = create_policies(3000)
SHRUNK = "claims ~ C(area, credibility=20)"


@pytest.mark.parametrize(
    ("formula", "options", "errors", "intervals"),
    [
        ("claims ~ area", {}, "are model-based", "model-based 95% confidence intervals"),
        (
            "claims ~ area",
            {"covariance": "robust"},
            "are robust",
            "robust 95% confidence intervals",
        ),
        (
            "claims ~ area",
            {"cluster": "age"},
            "are clustered",
            "clustered 95% confidence intervals",
        ),
        (SHRUNK, {}, "are posterior standard deviations", "95% posterior intervals"),
    ],
)
def test_errors_and_intervals_are_named(formula, options, errors, intervals):
    fit = fewround.fit(ROWS, formula, **options)
    summary, page, comparison = str(fit.summary()), fit.render_report(), fit.render_comparison(fit)
    for text in (summary, page, comparison):
        assert errors in text
        assert ("are model-based" in text) == (errors == "are model-based")
        assert formula != SHRUNK or "confidence" not in text
    assert (page.count(intervals), comparison.count(intervals)) == (2, 1)


def test_comparison_names_the_intervals_of_each_fit():
    first, second = fewround.fit(ROWS, "claims ~ area"), fewround.fit(ROWS, SHRUNK)
    page = first.render_comparison(second)
    assert "The first fit has model-based 95% confidence intervals" in page
    assert "The second fit has 95% posterior intervals" in page


def test_fit_without_errors_names_no_interval():
    fit = fewround.fit(ROWS, "claims ~ area", alpha=0.01)
    for text in (str(fit.summary()), fit.render_report(), fit.render_comparison(fit)):
        assert "intervals" not in text and "model-based" not in text
