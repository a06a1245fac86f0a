"""The tail of a weighted sum of χ² variables, against closed forms."""

import numpy as np
import pytest
from scipy.stats import chi2

from fewround.programs.inference.chi_square import compute_tail_probability


@pytest.mark.parametrize("value", [1e-9, 1e-3, 0.5, 2.6, 2.62, 2.7, 10, 100, 1200])
def test_pairs_of_equal_weights_are_a_sum_of_exponential_variables(value):
    weights = np.array([1, 0.3, 0.01])
    expected = sum(
        np.exp(-value / (2 * weight)) * np.prod(weight / (weight - weights[weights != weight]))
        for weight in weights
    )
    for scale in (1, 1e-6):
        actual = compute_tail_probability(scale * value, scale * weights.repeat(2))
        assert actual == pytest.approx(expected, rel=1e-7, abs=0)


@pytest.mark.parametrize("count", [1, 2, 30, 2000])
@pytest.mark.parametrize("probability", [1 - 1e-9, 0.9, 0.5, 0.05, 1e-12, 1e-250])
def test_negligible_weight_changes_nothing(count, probability):
    weights = np.append(np.ones(count), 1e-30)
    actual = compute_tail_probability(chi2.isf(probability, count), weights)
    assert actual == pytest.approx(probability, rel=1e-6, abs=0)


def test_extreme_values():
    weights = np.array([1, 0.5])
    assert [compute_tail_probability(x, weights) for x in (0, 1e4, 1e300)] == [1, 0, 0]
