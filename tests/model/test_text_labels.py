"""Text has one Unicode form and one order."""

import unicodedata

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

import fewround
from fewround.columns.construction import convert_column
from fewround.columns.hashing import create_digest_column, hash_rows
from fewround.errors import RefusalError
from fewround.programs.binding.binding import bind_design
from fewround.protocol.aggregate import pack_result
from fewround.protocol.schema import ColumnDefinition, ColumnType
from fewround.protocol.specification import ModelSpecification
from tests.support.designs import bind_tables, create_table
from tests.support.expressions import evaluate_text
from tests.support.rows import create_source, run_program

COMPOSED = ["Bern", "Gen\u00e8ve", "Z\u00fcrich"]
DECOMPOSED = [unicodedata.normalize("NFD", label) for label in COMPOSED]
RISKS = ["low", "medium", "high"]


def create_risks(labels=RISKS):
    return pd.DataFrame(
        {"x": pd.Categorical(labels, labels, ordered=True), "y": 1 + np.arange(len(labels))}
    )


@pytest.mark.parametrize("labels", [COMPOSED, DECOMPOSED])
def test_unicode_forms_are_one_level(labels):
    tables = create_table(x=COMPOSED), create_table(x=DECOMPOSED)
    for term in ("x", f"C(x, Treatment({labels[1]!r}), levels={labels}, fallback={labels[2]!r})"):
        bound = bind_tables(f"y ~ {term}", *tables)
        assert (list(bound.design.factors[0].levels), bound.merged_levels) == (COMPOSED, [])


@pytest.mark.parametrize("text", ["hash(x)", "code_points(x) < 'Zv'"])
def test_expression_ignores_the_unicode_form(text):
    assert evaluate_text(text, x=DECOMPOSED) == evaluate_text(text, x=COMPOSED)


@pytest.mark.parametrize("create_column", [convert_column, create_digest_column])
def test_hashes_of_keys_and_clusters_ignore_the_unicode_form(create_column):
    expected = hash_rows({"x": convert_column(pa.array(COMPOSED))}, 3, 0).tolist()
    assert (
        hash_rows({"x": create_column(pa.array(["", *DECOMPOSED])[1:])}, 3, 0).tolist() == expected
    )


@pytest.mark.parametrize(("fitted", "scored"), [(COMPOSED, DECOMPOSED), (DECOMPOSED, COMPOSED)])
def test_other_unicode_form_gets_the_price_of_its_level(fitted, scored):
    fit = fewround.fit({"x": fitted, "y": [1, 2, 3]}, "y ~ C(x, fallback='Bern')")
    assert fit.predict({"x": scored}).tolist() == pytest.approx([1, 2, 3], rel=0.01)


@pytest.mark.parametrize("template", ["`{}`", "Q('{}')", "log(`{}`)"])
def test_column_name_keeps_its_unicode_form(template):
    table = create_table(**{DECOMPOSED[1]: [1, 2]})
    assert len(bind_tables(f"y ~ {template.format(DECOMPOSED[1])}", table).design.variables) == 1


@pytest.mark.parametrize(
    ("where", "expected"),
    [("x >= 'medium'", 2.5), ("'high' > x", 1.5), ("fillna(x, 'low') > 'medium'", 3)],
)
def test_comparison_follows_the_order_of_a_categorical(where, expected):
    fit = fewround.fit(create_risks(), "y ~ 1", family="gaussian", dispersion="fixed", where=where)
    assert fit.params.tolist() == pytest.approx([expected])


def test_saved_order_applies_to_plain_text():
    fit = fewround.fit(create_risks(), "y ~ I(x >= 'medium')")
    assert fit.predict({"x": RISKS}).tolist() == pytest.approx([1, 2.5, 2.5], rel=0.01)
    with pytest.raises(RefusalError, match="'severe' is not in the column's order"):
        fit.predict({"x": ["severe"]})
    assert fewround.evaluate(fit, create_risks([*RISKS, "severe"]))["row_count"] == 4


def test_later_condition_uses_the_order():
    fit = fewround.fit(create_risks(), "y ~ x")
    assert fewround.evaluate(fit, create_risks(), where="x >= 'medium'")["row_count"] == 2
    assert fewround.describe(create_risks(), where="x >= 'medium'")["row_count"] == 2


def test_ordered_periods_compare_with_any_period():
    frame = create_risks(["2024-01", "2024-03", "2024-04"])
    assert fewround.fit(frame, "y ~ 1", where="x >= '2024-02'").result.row_count == 2


@pytest.mark.parametrize("term", ["I(x > 'A')", "increasing(C(x, Treatment('A')))", "x"])
def test_order_that_no_file_stores_is_not_guessed(term):
    def bind_with_schema():
        program = bind_design(ModelSpecification(formula=f"y ~ {term}"))
        schema = {"x": ColumnDefinition(ColumnType("text"), has_unstored_order=True)}
        reply = pack_result(next(program).request.create_result_from_schema(schema))
        while True:
            reply = yield program.send(reply)

    with pytest.raises(RefusalError, match="order"):
        run_program(bind_with_schema(), [create_source(create_table(x=["A", "B"]))])


@pytest.mark.parametrize("operator", ["<", "<=", ">", ">="])
@pytest.mark.parametrize("index", range(3))
def test_bands_compare_in_their_order(operator, index):
    bands, label = f"cut(x, [-1, 0, 1, 2], labels={RISKS})", repr(RISKS[index])
    for template in (f"{{0}} {operator} {{1}}", f"{{1}} {operator} {{0}}"):
        expected = evaluate_text(template.format("x", index), x=[0, 1, 2])
        assert evaluate_text(template.format(bands, label), x=[0, 1, 2]) == expected


@pytest.mark.parametrize("operand", ["x", f"cut(y, [0, 1, 2, 3], labels={RISKS})"])
@pytest.mark.parametrize(
    "template", ["fillna({}, 'low')", "where(y < 2, 'low', {})", "group({}, {{'high': ['top']}})"]
)
def test_derived_labels_keep_their_order(operand, template):
    where = f"{template.format(operand)} >= 'medium'"
    assert fewround.describe(create_risks(), where=where)["row_count"] == 2


@pytest.mark.parametrize("operand", ["x", f"cut(y, [0, 1, 2, 3], labels={RISKS})"])
@pytest.mark.parametrize(
    "template", ["where(y < 2, 'other', {})", "group({}, {{'top': ['high']}})"]
)
def test_derived_label_outside_the_order_is_refused(operand, template):
    with pytest.raises(RefusalError, match="list the labels"):
        fewround.describe(create_risks(), where=f"{template.format(operand)} >= 'medium'")


def test_added_term_uses_the_order_of_a_column_that_the_fit_does_not_read():
    frame = create_risks().assign(y=[1, 20, 21])
    additions = ["I(x >= 'medium')", "I(x != 'low')"]
    *_, actual, expected = fewround.terms(fewround.fit(frame, "y ~ 1"), frame, additions)["terms"]
    assert actual["deviance_change"] == pytest.approx(expected["deviance_change"])
