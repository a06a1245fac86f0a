"""Names, order and columns equal those of formulaic on the pooled rows."""

import numpy as np
import pytest

from tests.support.formulaic_designs import assert_agreement

OPERANDS = [
    ["a", "C(a)", "C(a, Treatment(reference='b'))", 'C(a, contr.treatment(base="c"))'],
    ["C(k)", "C(k, Treatment(10))", "C(k, contr.treatment)", "C(k, levels=[10, 2, -3])"],
    ["flag", "C(flag)", "C(flag, Treatment(True))", "I(x > 2)"],
    ["`my region`", "C(`my region`)", "C(half)", "Q('my region')"],
    ["x", "log(x)", "np.log(x)", "np.sqrt(x)", "I(x**2)", "{x+1}", "poly(x, 2)", "x + I(x ** 2)"],
    ["z", "exp(z/4)", "abs(z)", "poly(z, 3, raw=True)", "I(z * z / 10)", "np.clip(z, -1, 1)"],
    ["age", "I(age // 10)", "C(age // 30)", "np.maximum(age, 40)", "poly(age, degree=3)"],
]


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
