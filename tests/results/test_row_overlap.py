"""The report's statement of how many evaluated rows were fitted."""

import re

import pytest

import fewround
from tests.support.fits import create_policies

POLICIES = create_policies(1000)


def read_statement(fit, evaluation):
    pattern = r'<section id="evaluation">.*?<p class="note">(.*?): dataset'
    return re.search(pattern, fit.render_report(evaluation), re.DOTALL)[1]


@pytest.mark.parametrize(
    ("settings", "where", "expected"),
    [
        ({}, None, "The fitted rows"),
        ({}, "policy < 300", "In sample, since all 300 of these rows were fitted"),
        ({"where": "policy < 600"}, "True", "600 of these 1,000 rows were fitted"),
        ({"where": "policy<600"}, "policy < 600 and policy >= 500", "In sample, since all 100 "),
        ({"where": "policy < 600 and policy > 99"}, "policy < 600", "500 of these 600 rows"),
        ({"where": "policy < 600"}, "policy >= 600", "Not the fitted rows"),
        ({"where": "policy % 5 != 0"}, "age > 30 and policy % 5 == 0", "Not the fitted rows"),
        ({"where": "policy < 600"}, "policy >= 300", "Between 300 and 600 of these 700 rows"),
        ({"holdout": "policy < 100"}, None, "Not the fitted rows"),
        ({"holdout": "policy < 100"}, "policy >= 100", "The fitted rows"),
        ({"holdout": "policy < 100 and age > 30"}, None, "Not the fitted rows"),
        ({"holdout": "policy < 100 or area in ['A']"}, None, "Not the fitted rows"),
        ({"where": "age > 30", "holdout": "not (policy < 900)"}, None, "Not the fitted rows"),
    ],
)
def test_overlap_within_a_snapshot(settings, where, expected):
    fit = fewround.fit(POLICIES, "claims ~ fuel", **settings)
    assert read_statement(fit, fewround.evaluate(fit, POLICIES, where=where)).startswith(expected)


@pytest.mark.parametrize(
    ("is_shared", "expected"), [(True, "1,000 of these 1,500 rows"), (False, "Not the fitted rows")]
)
def test_overlap_with_another_snapshot_is_that_of_the_shared_files(is_shared, expected):
    fit = fewround.fit(POLICIES, "claims ~ fuel")
    evaluation = dict(fewround.evaluate(fit, create_policies(1500)))
    (block,) = fit.document["manifest"]["blocks"]
    blocks = [block if is_shared else block | {"id": "a"}, block | {"id": "b", "row_count": 500}]
    evaluation["manifest"] |= {"snapshot": "later", "blocks": blocks, "column_digests": {}}
    del evaluation["checksum"]
    statement = read_statement(fit, evaluation)
    assert statement.startswith(expected)
    assert "unless other files repeat rows" in statement
