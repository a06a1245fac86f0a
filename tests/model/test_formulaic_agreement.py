"""Names, order and columns equal those of formulaic on the pooled rows."""

import formulaic
import numpy as np
import pandas as pd
import pytest

from fewround.model.design.design import get_coefficient_transform
from tests.support.designs import bind_tables, create_working_matrix

OPERANDS = [
    ["a", "C(a)", "C(a, Treatment(reference='b'))", 'C(a, contr.treatment(base="c"))'],
    ["C(k)", "C(k, Treatment(10))", "C(k, contr.treatment)", "C(k, levels=[10, 2, -3])"],
    ["flag", "C(flag)", "C(flag, Treatment(True))", "I(x > 2)"],
    ["`my region`", "C(`my region`)", "C(half)", "Q('my region')"],
    ["x", "log(x)", "np.log(x)", "np.sqrt(x)", "I(x**2)", "{x+1}", "poly(x, 2)", "x + I(x ** 2)"],
    ["z", "exp(z/4)", "abs(z)", "poly(z, 3, raw=True)", "I(z * z / 10)", "np.clip(z, -1, 1)"],
    ["age", "I(age // 10)", "C(age // 30)", "np.maximum(age, 40)", "poly(age, degree=3)"],
]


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


@pytest.mark.parametrize("operand", [operand for group in OPERANDS for operand in group])
def test_operand(operand):
    assert_agreement(f"y ~ {operand}")


@pytest.mark.parametrize(
    "terms",
    [
        "1",
        "a:C(k)",
        "0 + a:C(k)",
        "a + C(k) - 1",
        "a:C(k):C(flag)",
        "C(flag) + a:C(k):C(flag)",
        "a/x",
        "x %in% a",
        "(a + C(k) + x + z)**3",
        "a*x*z - x",
        "x:a + a:z + 0",
        "x*z + I(x**2) + I(z**2) + I(x**2):z",
        "poly(x, 2, raw=True)*a*poly(z, 2, raw=True)",
        "poly(x, 1, raw=True) + poly(z)",
        "single + x + single:x",
        "a + `a` + a:a",
        "x + I(-2 * x * z) + z",
        "-1 + x + 1",
    ],
)
def test_term_structure(terms):
    assert_agreement(f"y ~ {terms}")


@pytest.mark.parametrize("seed", range(150))
def test_random_formula(seed):
    generator = np.random.default_rng(seed)
    operands = [f"({generator.choice(group)})" for group in OPERANDS]
    terms = [
        generator.choice([":", "*"]).join(
            generator.choice(operands, generator.integers(1, 4), replace=False)
        )
        for _ in range(generator.integers(1, 5))
    ]
    assert_agreement(f"y ~ {' + '.join(terms)}{generator.choice(['', ' - 1'])}")
