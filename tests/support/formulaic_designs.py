"""The comparison of a bound design with formulaic's on the same rows."""

import formulaic
import numpy as np
import pandas as pd

from fewround.model.design.design import get_coefficient_transform
from tests.support.designs import bind_tables, create_working_matrix


def create_frame(row_count=600):
    generator = np.random.default_rng(0)
    return pd.DataFrame(
        {
            "y": generator.poisson(1, row_count),
            "a": generator.choice(["b", "a", "Z", "c"], row_count),
            "k": generator.choice([10, 2, -3], row_count),
            "flag": generator.random(row_count) < 0.4,
            "my region": generator.choice(["é", "north"], row_count),
            "half": generator.choice([0.5, 2.0], row_count),
            "x": generator.uniform(0.5, 4, row_count),
            "z": generator.normal(1, 1, row_count),
            "age": generator.integers(18, 80, row_count),
            "single": "only",
        }
    )


def assert_agreement(formula):
    frame = create_frame()
    ordered = frame.sort_values("a", ignore_index=True)
    blocks = [ordered[:7], ordered[7:250], ordered[250:250], ordered[250:]]
    expected = formulaic.model_matrix(formula, ordered, context={}).rhs
    design = bind_tables(formula, *blocks).design
    assert list(design.parameter_names) == list(expected.columns), formula
    matrix, transform = expected.to_numpy(np.float64), get_coefficient_transform(design)
    error = np.abs(matrix @ transform - create_working_matrix(design, *blocks))
    assert (error <= 1e-9 * (np.abs(matrix) @ np.abs(transform)).max(axis=0)).all(), formula
