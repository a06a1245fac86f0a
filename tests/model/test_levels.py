"""Levels, references, fallbacks and frozen designs."""

from datetime import date, datetime
from decimal import Decimal

import msgspec
import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace

from fewround.columns.operations import get_values
from fewround.errors import RefusalError
from fewround.model.design.encoding import Encoder, create_scoring_design
from fewround.programs.binding.binding import bind_design, rebind_design
from fewround.protocol.specification import ModelSpecification
from tests.support.designs import (
    bind_tables,
    create_levels_request,
    create_table,
    encode_tables,
    get_refusal,
)
from tests.support.rows import compute_reply, create_partition_source, create_source, run_program


def get_names(formula, *tables, **options):
    names = bind_tables(formula, *tables, **options).design.parameter_names
    return [name[name.rindex(")[") + 2 : -1] for name in names if name != "Intercept"]


def get_labels(design, table, factor_index=0):
    (batch,) = encode_tables(design, table)
    return [design.factors[factor_index].levels[i] for i in get_values(batch.factors[factor_index])]


def score_table(design, table):
    (batch,) = create_source(table).iterate_batches(table.column_names)
    return Encoder(create_scoring_design(design)).encode_batch(batch)


@pytest.mark.parametrize(
    ("arrays", "expected"),
    [
        ([pa.array([10, -3], pa.int8()), pa.array([2, 10]), pa.array([2.0])], ["-3", "2", "10"]),
        ([pa.array([1]), pa.array([0.5, 1.0])], ["0.5", "1.0"]),
        ([pa.array([0.1, 0.3], pa.float32()), [0.1], [Decimal("0.30")]], ["0.1", "0.3"]),
        ([[0.0], [-0.0, 1.0]], ["0.0", "1.0"]),
        ([[2**62 + 1, 5], [2**62]], ["5", str(2**62), str(2**62 + 1)]),
        ([pa.array([2**64 - 1, 0], pa.uint64())], ["0", str(2**64 - 1)]),
        ([["é", "b"], ["B", "", "10", "9"]], ["", "10", "9", "B", "b", "é"]),
        ([[True], [False]], ["False", "True"]),
        ([[True], [0]], ["0", "1"]),
        (
            [[date(2021, 1, 1)], [datetime(2020, 5, 1), datetime(2021, 1, 1)]],
            ["2020-05-01", "2021-01-01"],
        ),
        ([pa.DictionaryArray.from_arrays([2, 1], ["unused", "b", "a"])], ["a", "b"]),
    ],
)
def test_levels_do_not_depend_on_storage(arrays, expected):
    tables = [create_table(x=array) for array in arrays]
    assert get_names("y ~ 0 + C(x)", *tables) == expected
    assert get_names("y ~ 0 + C(x)", *reversed(tables)) == expected


@pytest.mark.parametrize(
    "levels",
    [[0, 300, 7], [-200, 200, 0], [10**6, 10**6 + 999], [-(10**12), 3, 10**15], [0.25, 7.5]],
)
def test_factor_without_dictionary(levels):
    values = np.random.default_rng(0).choice(levels, 5000)
    table = create_table(x=values)
    design = bind_tables("y ~ C(x)", table).design
    assert design.factors[0].levels == tuple(sorted(levels))
    assert get_labels(design, table) == values.tolist()


def test_level_in_the_last_selected_row_is_found():
    table = create_table(x=["gone"] + ["a"] * 10_000 + ["rare"], row=np.arange(10_002))
    assert get_names("y ~ 0 + C(x)", table, where="row > 0") == ["a", "rare"]


@pytest.mark.parametrize("formula", ["y ~ C(x)", "y ~ x"])
def test_text_and_numbers_conflict(formula):
    reason = get_refusal(formula, create_table(x=["1", "b"]), create_table(x=[1, 2])).reason
    assert (reason.code, reason.terms) == ("invalid_value", ("x", "block-0"))
    converted = bind_tables(formula, create_table(x=["1", "2"]), create_table(x=[1, 2])).design
    assert converted == bind_tables(formula, *[create_table(x=[1, 2])] * 2).design


def create_code_source(value):
    return create_partition_source(create_table(y=[1, 1]), "code", str(value))


@pytest.mark.parametrize(
    ("values", "term", "where", "expected"),
    [
        ([10, 9], "C(code)", None, (9, 10)),
        ([10, 9, "01"], "code", None, ("01", "10", "9")),
        ([10, 9, "01"], "C(code)", "code in ['01', '9']", ("01", "9")),
        ([10, 9, "01"], "C(code)", "code != '01'", ("10", "9")),
    ],
)
def test_partition_values_are_text_if_any_is(values, term, where, expected):
    program = bind_design(ModelSpecification(formula=f"y ~ {term}", where=where))
    design = run_program(program, list(map(create_code_source, values))).design
    assert design.factors[0].levels == expected


@pytest.mark.parametrize(
    ("values", "where"),
    [([10, 9, 8], "code >= '9'"), ([10, 9], "code in ['9', '10']"), ([10, "01"], "code > 1")],
)
def test_partition_type_does_not_follow_the_condition(values, where):
    program = bind_design(ModelSpecification(formula="y ~ code", where=where))
    with pytest.raises(RefusalError, match="partition column is a number or a date if") as caught:
        run_program(program, list(map(create_code_source, values)))
    assert caught.value.reason.code == "invalid_model"


def test_long_decimal_codes_are_distinct_levels_as_integers_are():
    codes = [10**18, 10**18 + 1, 10**18 + 2]
    tables = [create_table(code=pa.array(codes, kind)) for kind in (pa.decimal128(38), pa.int64())]
    assert bind_tables("y ~ C(code)", *tables).design.factors[0].levels == tuple(codes)


def test_level_limit_is_checked_before_labels_leave_a_worker():
    table = create_table(id=[f"secret{index}" for index in range(100_001)])
    request = create_levels_request("y ~ id")
    aggregate = compute_reply(request, create_source(table, batch_row_count=30_000))
    assert [error.code for error in aggregate.errors] == ["limit_exceeded"]
    assert "secret" not in repr(aggregate)
    assert get_refusal("y ~ id", table[:60_000], table[60_000:]).reason.code == "limit_exceeded"
    assert get_refusal("y ~ id", create_table(id=["x" * 1001])).reason.code == "limit_exceeded"


def test_parameter_limit():
    table = create_table(**dict.fromkeys("abcdef", np.arange(1000)))
    reason = get_refusal("y ~ 0 + C(a):C(b):C(c):C(d):C(e):C(f)", table).reason
    assert reason.code == "limit_exceeded"


def test_unknown_reference_has_a_suggestion():
    refusal = get_refusal("y ~ C(x, Treatment('nort'))", create_table(x=["north", "east"]))
    assert "Did you mean 'north'" in str(refusal)


def test_reference_with_most_exposure():
    tables = [
        create_table(x=["a", "a", "a", "b"], e=[1, 1, 1, 2]),
        create_table(x=["b", "c"], e=[2, 4]),
    ]
    formula = "y ~ C(x, Treatment(reference=most_exposure))"
    assert get_names(formula, *tables) == ["T.b", "T.c"]
    assert get_names(formula, *tables, exposure="e") == ["T.a", "T.c"]
    assert get_names(formula, *tables, weights="e") == ["T.a", "T.c"]


def test_null_as_a_level():
    tables = [create_table(x=[3.0, None, np.nan, 1.0]), create_table(x=[None, None])]
    design = bind_tables("y ~ C(x, missing='?')", *tables).design
    assert design.factors[0].levels == (1.0, 3.0, "?")
    assert get_labels(design, tables[0]) == [3.0, "?", "?", 1.0]
    assert get_labels(design, tables[1]) == ["?", "?"]
    assert get_labels(bind_tables("y ~ C(x, missing=1)", *tables).design, tables[0]) == [3, 1, 1, 1]


def test_null_level_after_256_labels():
    table = create_table(x=[*range(256), None])
    assert get_labels(bind_tables("y ~ C(x, missing=-1)", table).design, table) == [*range(256), -1]


def test_fallback_absorbs_claim_free_levels():
    table = create_table(x=["a", "a", "b", "c", "other"], y=[0, 0, 1, 2, 1], e=[0.5, 0.25, 1, 1, 1])
    bound = bind_tables("y ~ C(x, fallback='other')", table[:1], table[1:], exposure="e")
    assert msgspec.to_builtins(bound.merged_levels) == [
        {"factor": "C(x, fallback='other')", "level": "a", "fallback": "other"}
        | {"reason": "claim_free", "row_count": 2, "exposure": 0.75}
    ]
    assert get_labels(bound.design, table) == ["other", "other", "b", "c", "other"]
    batch, errors = score_table(bound.design, pa.table({"x": ["new", "c"], "e": [1, 1]}))
    assert (get_values(batch.factors[0]).tolist(), errors) == ([2, 1], [])
    assert not bind_tables("y ~ C(x, fallback='other')", table, family="gaussian").merged_levels


def test_fallback_must_be_a_level():
    assert "fallback 'z'" in str(get_refusal("y ~ C(x, fallback='z')", create_table(x=["a", "b"])))


def test_fallback_does_not_absorb_another_type():
    design = bind_tables("y ~ C(x, fallback='1')", create_table(x=["1", "2"])).design
    numbers = create_table(x=[1, 2])
    assert "has the type text" in score_table(design, numbers)[1][0].problem
    assert "has the type text" in str(get_refusal("y ~ C(x, fallback='1')", numbers, frozen=design))
    untyped = replace(design, roles=replace(design.roles, column_types=()))  # as before 0.4.0
    assert "are text" in score_table(untyped, numbers)[1][0].problem
    assert "are text" in str(get_refusal("y ~ C(x, fallback='1')", numbers, frozen=untyped))


def test_new_label_that_prints_like_a_level_is_refused_with_the_cause():
    design = bind_tables("y ~ x", create_table(x=["Jura", "Rh\xf4ne"])).design
    refusal = get_refusal("y ~ x", create_table(x=["Jura", "Rh\xf4ne\xa0"]), frozen=design)
    assert "Affected files: block-0" in str(refusal)
    assert "only in spaces or invisible characters" in str(refusal)


def test_scoring_names_an_unknown_level_and_needs_no_response():
    design = bind_tables(
        "y ~ x", create_table(x=["a", "b"], w=[1, 1]), weights="w", where="w > 0"
    ).design
    assert score_table(design, pa.table({"x": ["b", "a"]}))[0].row_count == 2
    batch, (error,) = score_table(design, pa.table({"x": ["b", "new", "new"]}))
    assert (batch.row_count, error.row_count) == (0, 2)
    assert "'new'" in error.problem


def test_frozen_design_keeps_references_and_polynomials():
    formula = "y ~ C(x, Treatment(most_exposure)) + poly(z, 2)"
    frozen = bind_tables(formula, create_table(x=["a", "b", "b"], z=[1, 2, 4])).design
    later = create_table(x=["a", "a", "a", "b"], z=[1, 2, 9, 30])
    design = bind_tables(formula, later, frozen=frozen).design
    assert (design.factors, design.polynomials) == (frozen.factors, frozen.polynomials)
    assert design.variables[0].maximum > frozen.variables[0].maximum


def test_frozen_design_refuses_or_merges_changed_levels():
    frozen = bind_tables("y ~ C(x)", create_table(x=["b", "c", "d"])).design
    added = get_refusal("y ~ C(x)", create_table(x=["a", "b", "c", "d"]), frozen=frozen).reason
    assert (added.code, added.terms) == ("invalid_value", ("C(x)[a]", "block-0"))
    absent = get_refusal("y ~ C(x)", create_table(x=["b", "c"]), frozen=frozen).reason
    assert (absent.code, absent.terms) == ("aliasing", ("C(x)[d]",))
    bound = bind_tables("y ~ C(x, fallback='c')", create_table(x=["a", "b", "c"]), frozen=frozen)
    assert [(item.level, item.reason) for item in bound.merged_levels] == [
        ("d", "absent"),
        ("a", "new"),
    ]
    assert (bound.design.factors[0].levels, bound.design.factors[0].reference_index) == (
        ("b", "c"),
        0,
    )


def test_rebinding_replaces_where_and_adds_factors():
    table = create_table(
        x=["a", "b", "a", "c"], z=[1, 2, 50, 60], **{"sales channel": ["web", "web", None, "web"]}
    )
    design = bind_tables("y ~ x + z", table, where="z < 10").design
    extras = ["sales channel", "cut(z, [0, 5, 10, inf])", "z"]
    bound = run_program(rebind_design(design, "1 < z < 55", extras), [create_source(table)])
    assert (bound.selected_row_count, bound.excluded_row_count) == (2, 2)
    assert [get_labels(bound.design, table, index) for index in range(4)] == [
        ["b", "a"],
        ["web", "(null)"],
        ["(0, 5]", "(10, inf]"],
        [2, 50],
    ]
    (before,), (after,) = design.variables, bound.design.variables
    assert (after.center, after.scale, after.maximum) == (before.center, before.scale, 50)
    with pytest.raises(RefusalError, match="no level 'c'"):
        run_program(rebind_design(design, None), [create_source(table)])


def test_unknown_level_is_reported_with_its_block_and_row_count():
    sources = [create_source(pa.table({"y": [1, 2, 3], "a": list(x)})) for x in ("aba", "zaz")]
    program = bind_design(ModelSpecification(formula="y ~ C(a, levels=['a', 'b'])"))
    with pytest.raises(RefusalError, match="no level 'z'") as raised:
        run_program(program, sources)
    (error,) = raised.value.errors
    assert (error.column, error.row_count) == ("C(a, levels=['a', 'b'])[z]", 2)
    assert error.block_id
