"""The sums of segments equal the dense expression on their sources' rows."""

import os
import subprocess
import sys
from dataclasses import replace
from unittest.mock import Mock

import numpy as np
import pandas as pd
import pytest

from fewround import jit
from fewround.errors import RefusalError
from fewround.kernels.fused import accumulator, chunks, compiler, plain_runs, plan, tables
from fewround.kernels.fused.accumulator import SegmentAccumulator, can_sum_segment
from fewround.kernels.fused.compiler import get_kernel
from fewround.kernels.sums import SumsOptions, compute_sums
from fewround.kernels.vector_ir import has_cpu_feature
from fewround.model.families.families import get_family
from fewround.passes.encoded_rows import create_null_design
from fewround.segments.format import MAXIMUM_HEIGHT, SegmentHints
from tests.support.batches import compute_dense_sums, draw_estimate
from tests.support.designs import bind_tables, encode_tables
from tests.support.policy_months import HINTS, create_monthly_frames, pack_frames

MAIN = "C(region) + brand + C(power) + fuel + cover + value + mileage"
POISSON = {"exposure": "exposure"}
FAMILY_CASES = {
    "poisson": ("claims", POISSON),
    "poisson with slot roles": (
        "claims",
        {"exposure": "share", "offset": "discount", "weights": "weight"},
    ),
    "poisson with entry roles": (
        "claims",
        {"offset": "log(exposure) + discount", "weights": "exposure * weight"},
    ),
    "logit": ("has_claim", {"family": "binomial", "weights": "exposure"}),
    "logit with exposure": (
        "has_claim",
        {"family": "binomial", "exposure": "exposure", "offset": "discount"},
    ),
    "probit": ("has_claim", {"family": "binomial", "link": "probit"}),
    "cloglog": ("has_claim", {"family": "binomial", "link": "cloglog", "exposure": "exposure"}),
    "tweedie": ("I(amount / exposure)", {"family": "tweedie", "power": 1.4, "weights": "exposure"}),
    "tweedie with exposure": (
        "amount",
        {"family": "tweedie", "power": 1.7, "exposure": "exposure"},
    ),
    "negative binomial": ("claims", {"family": "negative_binomial", "shape": 1.5, **POISSON}),
    "gamma of all rows": ("premium", {"family": "gamma", "weights": "weight"}),
    "gaussian": ("log(premium)", {"family": "gaussian", "offset": "discount"}),
    "gaussian of a sparse column": ("amount", {"family": "gaussian"}),
}
TERM_CASES = [
    "1",
    "0 + value",
    "region * brand + fuel * cover + C(power):fuel",
    "region:brand:fuel + cover",
    "region * value + brand * mileage + fuel * value + cover:mileage + C(power):discount",
    "power * value + I(power ** 2) + brand * power",
    "C(age) + territory + region + value",
    "territory * value + cut(age, [17, 30, 50, 99]) * brand + fuel",
    "cut(value, [0, 5, 20, 1000]) * fuel + cut(mileage, [0, 9, 1000]) + region + mileage",
    "log(value) + sqrt(mileage) + I(value / mileage) + abs(discount) + minimum(age, 40) + brand",
    "poly(value, 3) + poly(age, 4) + I(mileage ** 2) + exp(discount) + floor(mileage) + region",
    "bs(value, df=6) + cr(mileage, df=4) + discount + region + brand + fuel",
    "bs(log(value), df=11) + bs(age, df=5) + cover",
    "bs(mileage, df=19) + brand",
    "bs(age, df=4) * fuel + bs(mileage, degree=1, df=3) * cover",
    "bs(value, df=3):bs(mileage, df=3) + brand",
    "I(value > 10) + I(power * age) + fillna(income, 3) + C(channel, missing='none') + fuel",
    "I(start - birth) + I(year(start) - power) + I(issued - start) + fuel",
    "C(year) + region + brand + fuel + value",
    "C(month) + region * value + C(age)",
    "month + I(month ** 2) + brand + mileage",
    "C(year) * brand + C(year):value + region",
    "I(year * value) + fuel",
]
CONDITIONS = [
    "month >= 3",
    "region != 'r2' and brand != 'b0' and fuel == 'diesel'",
    "value > 4 and age < 60 and exposure > 0.05",
    "notnull(income) and income > 0",
    "year == 2023 or cover == 'full'",
    "claims < 2",
]


@pytest.fixture(scope="module")
def frames():
    return create_monthly_frames()


@pytest.fixture(scope="module")
def segment(frames):
    return pack_frames(frames, HINTS)


@pytest.fixture(autouse=True)
def expansions(monkeypatch):
    """Lets small parts use the fused kernel, and lists those that used the plain one."""
    calls = Mock()
    monkeypatch.setattr(plan, "MINIMUM_FUSED_SLOT_COUNT", 0)
    monkeypatch.setattr(chunks, "_CHUNK_STEP_COUNT", 1000)
    monkeypatch.setattr(tables, "_BLOCK_PARTITION_COUNT", 2)
    for module, name in ((accumulator, "expand_part"), (plain_runs, "iterate_chunks")):
        calls.attach_mock(Mock(wraps=getattr(module, name)), name)
        monkeypatch.setattr(module, name, getattr(calls, name))
    return calls.mock_calls


def sum_segment(design, estimate, segment, is_selected=None, **options):
    is_selected = np.ones(len(segment.sources), bool) if is_selected is None else is_selected
    family = get_family(design.specification)
    sums = SegmentAccumulator(design, family, estimate, SumsOptions(**options))
    with np.errstate(all="ignore"):
        sums.add_segment(segment, is_selected)
        return sums.compute_sums()


def assert_close(actual, expected):
    np.testing.assert_allclose(actual, expected, rtol=1e-10, atol=1e-12 * np.abs(expected).max())


def draw_plausible_estimate(design, seed=0):
    estimate = draw_estimate(np.random.default_rng(seed), design) / 3
    is_sparse = design.roles.response.name not in ("premium", "log(premium)")
    if design.parameter_names[0] == "Intercept" and is_sparse:
        estimate[0] -= 2
    return estimate


def assert_matches_rows(frames, segment, formula, is_selected=None, seed=0, **settings):
    chosen = frames if is_selected is None else [frames[i] for i in np.flatnonzero(is_selected)]
    design = bind_tables(formula, table := pd.concat(chosen), **settings).design
    family, estimate = get_family(design.specification), draw_plausible_estimate(design, seed)
    assert can_sum_segment(design, segment)
    actual = sum_segment(
        design, estimate, segment, is_selected, with_expected=True, null_intercept=-1.5
    )
    batches = encode_tables(design, table)
    null = compute_sums(create_null_design(design), family, np.array([-1.5]), batches)
    assert_close(actual.null, [null.gradient[0], null.hessian[0, 0], null.deviance])
    if family.link in (
        "probit",
        "cloglog",
    ):  # test_families.py checks these against their own oracle
        plain = compute_sums(design, family, estimate, batches, with_expected=True)
        expected = (
            plain.gradient,
            plain.hessian,
            plain.expected_hessian,
            plain.deviance,
            plain.pearson,
        )
    else:
        expected = compute_dense_sums(design, family, estimate, batches)
    fields = (
        actual.gradient,
        actual.hessian,
        actual.expected_hessian,
        actual.deviance,
        actual.pearson,
    )
    for value, expected_value in zip(fields, expected, strict=True):
        assert_close(value, expected_value)
    assert np.array_equal(actual.hessian, actual.hessian.T)
    score = sum_segment(design, estimate, segment, is_selected, with_hessian=False)
    assert_close(score.gradient, expected[0])


def test_the_segment_has_every_kind_of_column(segment):
    part = segment.parts[0]
    assert segment.merged_row_count < segment.row_count / 3
    assert len(part.partition_codes) > 1 and all(part.inner_groups)
    assert {"territory", "age", "value"} <= part.columns.keys()
    assert {"year", "month", "exposure"} <= segment.entries.columns.keys()
    assert {"claims", "amount"} <= segment.fill_columns.keys()


@pytest.mark.parametrize("name", FAMILY_CASES)
def test_each_family_matches_the_oracle(frames, segment, expansions, name):
    response, settings = FAMILY_CASES[name]
    assert_matches_rows(frames, segment, f"{response} ~ {MAIN}", **settings)
    assert not expansions


@pytest.mark.parametrize("period", ["C(year)", "C(month)", "C(year) * fuel"])
@pytest.mark.parametrize("name", ["logit", "probit", "tweedie", "negative binomial", "gaussian"])
def test_periods_match_the_oracle_in_other_families(frames, segment, expansions, name, period):
    response, settings = FAMILY_CASES[name]
    assert_matches_rows(frames, segment, f"{response} ~ {period} + brand + value", **settings)
    assert not expansions


@pytest.mark.parametrize("terms", TERM_CASES)
def test_each_kind_of_term_matches_the_oracle(frames, segment, expansions, terms):
    assert_matches_rows(frames, segment, f"claims ~ {terms}", **POISSON)
    assert not expansions


@pytest.mark.parametrize("where", CONDITIONS)
def test_each_kind_of_condition_matches_the_oracle(frames, segment, expansions, where):
    terms = f"{MAIN} + log(income)" if "income" in where else "region + brand + C(age) + value"
    assert_matches_rows(frames, segment, f"claims ~ {terms}", where=where, **POISSON)
    assert not expansions


@pytest.mark.parametrize("is_fused", [True, False])
@pytest.mark.parametrize("seed", range(12))
def test_random_models_of_random_sources_match_the_oracle(
    frames, segment, monkeypatch, seed, is_fused
):
    monkeypatch.setattr(plan, "MINIMUM_FUSED_SLOT_COUNT", 0 if is_fused else np.inf)
    generator = np.random.default_rng(seed)
    response, settings = list(FAMILY_CASES.values())[generator.integers(len(FAMILY_CASES))]
    is_selected = generator.random(len(frames)) < 0.7
    is_selected[[3, -1]] = True
    terms = generator.choice(TERM_CASES[2:])
    where = generator.choice([None, *CONDITIONS[::2]])
    formula = f"{response} ~ {terms}"
    assert_matches_rows(frames, segment, formula, is_selected, seed, where=where, **settings)


def test_long_partitions_of_tall_cells_match_the_oracle(expansions):
    """The driver divides such a partition into calls, and flushes the pairs between them."""
    generator, row_count = np.random.default_rng(0), 150_000
    frame = pd.DataFrame(
        {
            "left": generator.integers(20, size=row_count).astype(str),
            "right": generator.integers(30, size=row_count).astype(str),
            "age": generator.integers(18, 80, row_count),
            "value": generator.normal(size=row_count),
            "claims": generator.poisson(0.05, row_count),
        }
    )
    numbers = frozenset({"age", "value"})
    hints = SegmentHints(numbers | {"left", "right"}, frozenset(), frozenset({"claims"}), numbers)
    segment = pack_frames([frame], hints)
    assert segment.parts[0].heights.max() == MAXIMUM_HEIGHT
    for terms in ("left + right + value", "left + right + C(age) + value"):
        assert_matches_rows([frame], segment, f"claims ~ {terms}")
    assert not expansions


@pytest.mark.parametrize(
    ("terms", "settings"),
    [
        ("C(month) * exposure + fuel", POISSON),  # too many classes
        ("bs(value, df=40) + fuel", POISSON),  # too many variables
        (
            "cut(value, [0, 5, 20]) + fuel",
            {"where": "value < 20", **POISSON},
        ),  # invalid if excluded
    ],
)
def test_the_plain_kernel_sums_what_the_fused_one_cannot(
    frames, segment, expansions, terms, settings
):
    assert_matches_rows(frames, segment, f"claims ~ {terms}", **settings)
    assert expansions


def test_a_severity_model_reads_only_the_sparse_table(frames, segment):
    settings = {"family": "gamma", "weights": "claims", "where": "claims > 0"}
    without_slots = replace(segment, parts=None)
    assert_matches_rows(frames, without_slots, f"I(amount / claims) ~ {MAIN}", **settings)


@pytest.mark.parametrize("name", ["region", "brand", "fuel", "territory", "month"])
def test_a_label_without_a_level_is_refused(frames, segment, name):
    table = pd.concat(frames)
    known = table[table[name] != table[name].iloc[-1]]
    design = bind_tables(f"claims ~ C({name}) + value", known, **POISSON).design
    zeros = replace(segment, sparse_chunks=())
    with pytest.raises(RefusalError, match="has no level"):
        sum_segment(design, draw_plausible_estimate(design), zeros)


@pytest.mark.parametrize("with_hessian", [False, True])
def test_an_overflow_is_left_to_the_files_if_rows_were_subtracted(frames, segment, with_hessian):
    design = bind_tables("claims ~ region + value", pd.concat(frames), **POISSON).design
    estimate = np.full(len(design.parameter_names), 400.0)
    zeros = replace(segment, sparse_chunks=())
    sums = sum_segment(design, estimate, zeros, with_hessian=with_hessian)
    assert not np.isfinite(sums.gradient).all()
    with pytest.raises(RefusalError, match="sparse rows"):
        sum_segment(design, estimate, segment, with_hessian=with_hessian)


def test_a_subtraction_that_cancels_the_result_is_refused():
    """As zeros, the well predicted events would have huge Pearson terms."""
    risk = np.random.default_rng(0).normal(size=5000)
    frame = pd.DataFrame({"risk": risk, "claims": (risk > 2).astype(int)})
    segment = pack_frames(
        [frame], SegmentHints(frozenset({"risk"}), response_names=frozenset({"claims"}))
    )
    design = bind_tables("claims ~ risk", frame, family="binomial").design
    assert sum_segment(design, np.array([-4.0, 1.0]), segment).pearson > 0
    with pytest.raises(RefusalError, match="sparse rows"):
        sum_segment(design, np.array([-60.0, 30.0]), segment)


def test_only_sums_without_a_subtraction_are_precise(frames, segment, expansions):
    table = pd.concat(frames)
    assert not can_sum_segment(bind_tables("claims ~ value", table).design, segment, True)
    design = bind_tables("premium ~ value + fuel", table, family="gamma").design
    assert can_sum_segment(design, segment, True)
    estimate = draw_plausible_estimate(design)
    precise = sum_segment(design, estimate, segment, is_precise=True)
    assert expansions
    assert_close(precise.hessian, sum_segment(design, estimate, segment).hessian)


def test_reordered_terms_and_other_numbers_share_a_kernel(frames, segment):
    table = pd.concat(frames)

    def count_new_kernels(terms):
        design, before = (
            bind_tables(f"claims ~ {terms}", table, **POISSON).design,
            get_kernel.cache_info(),
        )
        sum_segment(design, draw_plausible_estimate(design), segment)
        return get_kernel.cache_info().misses - before.misses

    count_new_kernels(f"{MAIN} + bs(discount, knots=[0.0])")
    terms = "bs(discount, knots=[0.1]) + mileage + cover + fuel + C(power) + value + brand"
    assert count_new_kernels(f"{terms} + C(region, Treatment(reference='r5'))") == 0


def test_a_kernel_is_loaded_from_the_disk_unless_it_is_damaged(
    frames, segment, tmp_path, monkeypatch
):
    monkeypatch.setattr(
        compiler, "compile_shape", compile_shape := Mock(wraps=compiler.compile_shape)
    )
    assert_matches_rows(frames, segment, "claims ~ fuel + value")  # compiles the other loops
    monkeypatch.setattr(jit, "get_cache_directory", lambda: tmp_path)
    for is_damaged, expected_count in ((False, 2), (False, 0), (True, 2)):
        for path in tmp_path.glob("fused-*") if is_damaged else ():
            path.write_bytes(path.read_bytes()[:-50] + bytes(50))
        get_kernel.cache_clear()
        compile_shape.reset_mock()
        assert_matches_rows(frames, segment, "claims ~ fuel + value")
        assert compile_shape.call_count == expected_count


@pytest.mark.skipif(not has_cpu_feature("avx512f"), reason="the other tests use this width")
def test_sums_match_with_avx2():
    environment = {"NUMBA_CPU_NAME": "haswell", "NUMBA_CPU_FEATURES": "+avx,+avx2,+fma"}
    selection = "(random and True) or long_partitions or (kind_of_term and (bs or month or cut))"
    command = [sys.executable, "-m", "pytest", "-q", __file__, "-k", f"{selection} or each_family"]
    result = subprocess.run(command, env=os.environ | environment, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout


def test_score_announces_the_kernel_of_the_first_round(frames, segment):
    design = bind_tables("claims ~ cover + value + mileage", pd.concat(frames), **POISSON).design
    estimate = draw_plausible_estimate(design)
    get_kernel.cache_clear()
    sum_segment(design, estimate, segment, with_hessian=False)
    compiler.compile_expected_kernels()
    miss_count = get_kernel.cache_info().misses
    sum_segment(design, estimate, segment, null_intercept=-2.0)
    assert get_kernel.cache_info().misses == miss_count
