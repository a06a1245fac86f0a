"""Checks that need no data: the allowlist, the limits and random text."""

import builtins
import random
import subprocess
import sys
from datetime import date

import pytest

from fewround.errors import RefusalError
from fewround.model.formula.parser import check_specification, parse_model
from fewround.protocol.specification import ModelSpecification
from tests.support.designs import bind_tables, create_table, encode_tables
from tests.support.fuzzing import scale_count


def get_reason(formula, **options):
    with pytest.raises(RefusalError) as caught:
        check_specification(ModelSpecification(formula=formula, **options))
    return caught.value.reason


@pytest.mark.parametrize(
    ("formula", "expected"),
    [
        ("", "empty"),
        ("x + z", "response ~ term"),
        ("~ x", "response ~ term"),
        ("y + w ~ x", "one response"),
        ("C(y) ~ x", "must be a number"),
        ("y ~ 0", "no term"),
        ("y ~ .", "list the columns"),
        ("y ~ x | z", "not a formula operator"),
        ("y ~ x > 2", "inside I()"),
        ("y ~ x z", "`x` and `z`"),
        ("y ~ (x", "syntax"),
        ("y ~ 'x'", "backquotes"),
        ("y ~ 2:x", "I(2 * x)"),
        ("y ~ lgo(x)", "Did you mean 'log'"),
        ("y ~ I(x ^ 2)", "write **"),
        ("y ~ log(x, 2)", "expected log(x)"),
        ("y ~ log(C(x))", "whole term"),
        ("y ~ C(x, Sum)", "Treatment"),
        ("y ~ C(x, Treatment(reference=a))", "quoted text"),
        ("y ~ cut(x, [2, 1])", "increasing"),
        ("y ~ cut(x, ['2020-01-01', '2021-01-01'])", "year(x)"),
        ("y ~ C(x, Treatment(reference=\u201ca\u201d))", "typographic quote"),
        ("y ~ C(class)", "keyword in backquotes"),
        ("y ~ log(nº)", "nº in backquotes"),
        ("cbind(y, n) ~ x", "as weights"),
        ("y ~ cut(x, 4)", "expected a list"),
        ("y ~ cut(x, [1, 2], labels=['a', 'b'])", "1 labels"),
        ("y ~ clip(x, 2, 1)", "lower exceeds upper"),
        ("y ~ group(x, {'a': [1], 'b': [1]})", "listed twice"),
        ("y ~ poly(x, 99)", "from 1 to 8"),
        ("y ~ x:offset(z)", "interaction"),
        ("y ~ `log(x)` + log(x)", "Q('name')"),
        ("y ~ I(x * 1e999)", "too large"),
        ("y ~ (a + b)**99999999999", "from 1 to 9"),
        ("y ~ I(" + "-" * 3000 + "x)", "nested"),
        ("y ~ " + "I(" * 1000 + "x" + ")" * 1000, "syntax"),
    ],
)
def test_invalid_formula(formula, expected):
    reason = get_reason(formula)
    assert reason.code == "invalid_model"
    assert expected in reason.message


@pytest.mark.parametrize(
    ("where", "expected"),
    [("year = 2020", "=="), ("hash(id) < 0.2", "% 10"), ("a > 1 # and b", "#"), (" ", "empty")],
)
def test_invalid_where(where, expected):
    assert expected in get_reason("y ~ x", where=where).message


def test_no_break_space_is_a_space():
    formula = "y ~ C(a, Treatment(reference='b')) + I(x * 2)"
    pasted = formula.replace(" ", "\xa0")
    models = [parse_model(ModelSpecification(formula=text)) for text in (formula, pasted)]
    assert models[0] == models[1]


def test_quasi_family_names_the_dispersion_option():
    assert "dispersion to 'pearson'" in get_reason("y ~ x", family="quasipoisson").message


@pytest.mark.parametrize(
    "formula",
    [
        "y ~ " + "x + " * 3000 + "x",
        "y ~ (" + "+".join(f"x{index}" for index in range(30)) + ")**9",
        "y ~ " + "*".join(f"x{index}" for index in range(40)),
        "y ~ (((a+b+c+d+e+f+g+h)**3)**3)**3",
        "y ~ (" + "+".join(f"x{index}" for index in range(70)) + ")**2",
        "y ~ a:b:c:d:e:f:g",
    ],
    ids=["length", "power", "product", "nested power", "term count", "order"],
)
def test_limit(formula):
    assert get_reason(formula).code == "limit_exceeded"


@pytest.mark.parametrize(
    "text",
    [
        "record_call()",
        "record_call().real",
        "np.record_call(x)",
        "I(record_call()(x))",
        "I([record_call() for _ in 'a'])",
        "I((lambda: record_call())())",
        "I(f'{record_call()}')",
        "x[record_call()]",
        "{record_call()}",
        "C(x, Treatment(reference=record_call()))",
        "cut(x, [0, record_call()])",
        "I(x.__class__)",
    ],
)
def test_text_is_never_evaluated(text, monkeypatch):
    calls = []
    monkeypatch.setattr(builtins, "record_call", lambda: calls.append(1), raising=False)
    assert get_reason(f"y ~ {text}").code == "invalid_model"
    assert get_reason(f"{text} ~ x").code == "invalid_model"
    assert get_reason("y ~ x", where=text).code == "invalid_model"
    assert not calls


def test_workers_do_not_import_the_parser():
    script = "import sys, fewround.passes.binding.levels;"
    script += " print({'formulaic', 'pandas'} & set(sys.modules))"
    assert subprocess.check_output([sys.executable, "-c", script], text=True).strip() == "set()"


FRAGMENTS = [
    *"~+-*/:^|()[]{},.`'\"%\\=<>&#!@ \n\0é\ud800",
    *["**", "%in%", "y", "x", "a", "0", "1", "2", "1.5", "1e9", "None", "True", "inf", "in", "not"],
    *["C(", "I(", "log(", "np.", "cut(", "poly(", "group(", "Treatment(", "offset(", "Q(", "hash("],
    *["levels=", "'a'", "`a b`", "``", "[1, 2]", "{'a': [1]}", "lambda:", "b'a'", "operand0"],
]
VALID_FORMULAS = [
    "y ~ C(a, Treatment(reference='b'), missing='m')*x + I(x ** 2) - 1",
    "I(y / w) ~ (a + b + `c d`)**2 + cut(x, [-inf, 1, 2], right=False) + a/b",
    "y ~ group(a, {'g': ['b', 'c']}, default='o'):poly(x, 2) + offset(lookup(a, {'b': 1}))",
]


@pytest.mark.parametrize("seed", range(8))
def test_random_text_raises_only_refusals(seed):
    generator = random.Random(seed)
    accepted_count = 0
    for _ in range(scale_count(700)):
        text = "".join(generator.choices(FRAGMENTS, k=generator.randint(1, 8)))
        valid = generator.choice(VALID_FORMULAS)
        start = generator.randrange(len(valid))
        mutated = (
            valid[:start] + generator.choice(FRAGMENTS) + valid[start + generator.randint(0, 3) :]
        )
        for options in (
            {"formula": f"y ~ {text}"},
            {"formula": text},
            {"formula": mutated},
            {"formula": "y ~ x", "where": text, "offset": text},
        ):
            try:
                check_specification(ModelSpecification(**options))
                accepted_count += 1
            except RefusalError:
                pass
    assert accepted_count > 50


LEAVES = [
    "x",
    "k",
    "wide",
    "a",
    "flag",
    "day",
    "sparse",
    "empty",
    "0",
    "-1",
    "2.5",
    "'b'",
    "'2020-01-02'",
]
TEMPLATES = [
    *[
        f"({{}} {operator} {{}})"
        for operator in ["+", "-", "*", "/", "//", "%", "**", "<", "==", "and", "|"]
    ],
    *[
        f"{name}({{}})"
        for name in ["log", "exp", "-", "not ", "isnull", "year", "date", "round", "hash"]
    ],
    *[
        "where({}, {}, {})",
        "fillna({}, {})",
        "clip({}, 0, 1)",
        "cut({}, [-inf, 1, 5])",
        "({} in [1, 2])",
    ],
    *[
        "({} in ['b'])",
        "group({}, {{'g': [1]}})",
        "group({}, {{1: ['b']}})",
        "lookup({}, {{1: 2}}, 1)",
    ],
]


def create_expression(generator, depth):
    if not depth or generator.random() < 0.2:
        return generator.choice(LEAVES)
    template = generator.choice(TEMPLATES)
    return template.format(*(create_expression(generator, depth - 1) for _ in range(3)))


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("seed", range(8))
def test_random_expressions_bind_or_are_refused(seed):
    generator = random.Random(seed)
    table = create_table(
        x=[0.0, 1.5, -2.0, 1e100],
        k=[1, 2, 0, 2],
        wide=[2**62, -(2**63), 1, 70_000],
        a=["b", "c", "b", ""],
        flag=[True, False, True, True],
        day=[date(2020, 1, day) for day in range(1, 5)],
        sparse=[None, 1.0, float("nan"), 2.0],
        empty=[None] * 4,
    )
    bound_count = 0
    for _ in range(scale_count(400)):
        text = create_expression(generator, generator.randint(1, 3))
        term = generator.choice(
            ["I({})", "C({})", "C({}, missing='m')", "poly({}, 2)", "x*I({})", "offset({})", None]
        )
        formula, where = (f"y ~ {term.format(text)}", None) if term else ("y ~ a", text)
        try:
            bound = bind_tables(formula, table[:1], table[1:], where=where)
        except RefusalError:
            continue
        batches = encode_tables(bound.design, table)
        assert sum(batch.row_count for batch in batches) == bound.selected_row_count, text
        bound_count += 1
    assert bound_count > 40
