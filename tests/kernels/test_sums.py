"""Every kernel result equals the dense expression."""

import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

import msgspec
import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fewround.errors import RefusalError
from fewround.kernels import predictor, sums
from fewround.kernels.predictor import compute_predictor
from fewround.kernels.sums import compute_gradient, compute_sums
from fewround.kernels.tile import TILE_ROW_COUNT
from fewround.protocol.rows import Column
from fewround.worker.precompilation import compile_kernels
from tests.support.batches import (
    FAMILY_OPTIONS,
    build_matrix,
    compute_dense_sums,
    create_design,
    create_family,
    draw_batch,
    draw_estimate,
    encode_dictionary,
    read_column,
)

POISSON = create_family("poisson")
MIXED_DESIGN = create_design([5, 3, 7, 40], 2, [((0, 1), None), ((2,), 1)])
DESIGNS = {
    "intercept": create_design([], 0),
    "main": create_design([12, 6, 7, 5, 5, 10, 8, 4, 4, 3, 2], 4),
    "variables": create_design([], 40),
    "variables and factors": create_design([5, 8, 30], 15),
    "no intercept": create_design([4], 2, has_intercept=False),
    "one level": create_design([1, 3], 1),
    "territory": create_design([400, 7, 6], 1, [((1, 2), None), ((0,), 0)]),
    "slopes": create_design([4, 3, 2], 9, [((0,), 0), ((1,), 0), ((0,), 8), ((2, 1, 0), 3)]),
    "binary factors": create_design([2] * 70, 0),
    "many large tables": create_design([25] * 14, 1),
    "tables with wide offsets": create_design([3] * 9 + [300, 4], 1, [(range(9), None)]),
    "parameter limit": create_design([1000, 997], 3),
}
INTEGER_DTYPES = ["u1", "u2", "u4", "u8", "i1", "i2", "i4", "i8", "?"]


@pytest.fixture
def generator():
    return np.random.default_rng(7)


def assert_close(actual, expected):
    np.testing.assert_allclose(actual, expected, rtol=1e-11, atol=1e-13 * np.abs(expected).max())


def assert_matches_oracle(design, family, estimate, batches, row_count=None):
    actual = compute_sums(
        design, family, estimate, iter(batches), row_count=row_count, with_expected=True
    )
    fields = (actual.gradient, actual.hessian, actual.expected_hessian, actual.deviance)
    expected = compute_dense_sums(design, family, estimate, batches)
    for value, expected_value in zip((*fields, actual.pearson), expected, strict=True):
        assert_close(value, expected_value)
    gradient = compute_gradient(design, family, estimate, iter(batches), row_count=row_count)
    assert_close(gradient, expected[0])
    assert actual.row_count == sum(batch.row_count for batch in batches)
    assert np.array_equal(actual.hessian, actual.hessian.T)


def add_offset_and_weights(generator, batch):
    offset = Column("float", generator.normal(size=batch.row_count) / 4)
    weights = Column("integer", generator.integers(4, size=batch.row_count))
    return replace(batch, offset=offset, weights=weights)


@pytest.mark.parametrize("row_count", [1, 5_000, None])
@pytest.mark.parametrize("name", DESIGNS)
def test_sums_match_for_every_design_and_layout(generator, name, row_count):
    design = DESIGNS[name]
    batches = [draw_batch(generator, design, count) for count in (700, 45)]
    assert_matches_oracle(design, POISSON, draw_estimate(generator, design), batches, row_count)


@pytest.mark.parametrize("claim_rate", [0.01, 3.0])
@pytest.mark.parametrize("name", FAMILY_OPTIONS)
def test_sums_match_for_every_family(generator, name, claim_rate):
    weighted, plain = (draw_batch(generator, MIXED_DESIGN, 900, name, claim_rate) for _ in range(2))
    batches = [add_offset_and_weights(generator, weighted), replace(plain, exposure=None)]
    estimate = draw_estimate(generator, MIXED_DESIGN)
    assert_matches_oracle(MIXED_DESIGN, create_family(name), estimate, batches)


@st.composite
def draw_design(draw):
    level_counts = draw(st.lists(st.integers(1, 9), min_size=1, max_size=7))
    variable_count = draw(st.integers(0, 9))
    factor_sets = st.lists(st.integers(0, len(level_counts) - 1), max_size=3, unique=True)
    variables = st.sampled_from([None, *range(variable_count)])
    interactions = draw(st.lists(st.tuples(factor_sets, variables), max_size=5))
    return create_design(level_counts, variable_count, interactions, draw(st.booleans()))


@settings(max_examples=100, deadline=None, derandomize=True)
@given(draw_design(), st.integers(1, 600), st.sampled_from([1, 5_000, None]))
def test_sums_match_for_random_designs(design, batch_row_count, row_count):
    if design.parameter_names:
        generator = np.random.default_rng(batch_row_count)
        batch = draw_batch(generator, design, batch_row_count, "tweedie")
        estimate = draw_estimate(generator, design)
        assert_matches_oracle(design, create_family("tweedie"), estimate, [batch], row_count)
        expected = build_matrix(design, batch) @ estimate + np.log(read_column(batch.exposure))
        assert_close(compute_predictor(design, estimate, batch), expected)


@pytest.mark.parametrize("name", ["main", "variables and factors"])
def test_a_short_batch_ignores_the_rows_that_a_long_one_left_in_the_tile(generator, name):
    design = DESIGNS[name]
    batches = [draw_batch(generator, design, count) for count in (2 * TILE_ROW_COUNT, 1, 130, 63)]
    batches[1] = add_offset_and_weights(generator, batches[1])
    assert_matches_oracle(design, POISSON, draw_estimate(generator, design), batches)


def test_sums_match_for_every_remainder_of_a_tile(generator):
    counts = [TILE_ROW_COUNT + 33, *range(34), TILE_ROW_COUNT - 1, TILE_ROW_COUNT]
    batches = [draw_batch(generator, MIXED_DESIGN, count) for count in counts]
    assert_matches_oracle(MIXED_DESIGN, POISSON, draw_estimate(generator, MIXED_DESIGN), batches)


@pytest.mark.parametrize("dtype", [*INTEGER_DTYPES, "f4", "f8"])
def test_numeric_columns_may_have_any_dtype(generator, dtype):
    design = create_design([], 1)
    if np.dtype(dtype).kind in "iu":
        limits = np.iinfo(dtype)
        values = generator.integers(limits.min, limits.max, 333, dtype, endpoint=True)
    else:
        values = (generator.normal(size=333) * generator.integers(2, size=333)).astype(dtype)
    variable = msgspec.structs.replace(design.variables[0], center=0.5, scale=float(values.max()))
    design = msgspec.structs.replace(design, variables=(variable,))
    counts = Column("integer", generator.integers(1, 3, 333).astype(dtype))
    batch = replace(
        draw_batch(generator, design, 333),
        variables=(Column("float", values),),
        **dict.fromkeys(("response", "exposure", "offset", "weights"), counts),
    )
    assert_matches_oracle(design, POISSON, np.array([0.1, 0.7]), [batch])


@pytest.mark.parametrize("dtype", INTEGER_DTYPES)
def test_level_indices_may_have_any_integer_dtype(generator, dtype):
    design = create_design([2, 3], 0)
    batch = draw_batch(generator, design, 333)
    levels = Column("integer", read_column(batch.factors[0]).astype(dtype))
    batch = replace(batch, factors=(levels, batch.factors[1]))
    assert_matches_oracle(design, POISSON, draw_estimate(generator, design), [batch])


@pytest.mark.parametrize("index_dtype", ["u1", "u2", "u4"])
@pytest.mark.parametrize(("entry_count", "step"), [(3, 1), (32, 1), (33, 1), (200, 1), (20, 20)])
def test_every_column_may_have_a_dictionary(generator, index_dtype, entry_count, step):
    def draw_column():
        values = generator.integers(entry_count, size=1_500) * step
        return encode_dictionary(generator, values, index_dtype)

    design = create_design([entry_count * step], 1)
    counts = Column("integer", generator.integers(3, size=1_500).astype(index_dtype), np.arange(3))
    batch = replace(
        draw_batch(generator, design, 1_500),
        factors=(draw_column(),),
        variables=(draw_column(),),
        response=counts,
        weights=draw_column(),
    )
    assert_matches_oracle(design, POISSON, draw_estimate(generator, design) / 5, [batch])


def test_columns_may_be_read_only_unaligned_or_strided(generator):
    design = create_design([], 2)
    values = generator.random(1_000) * 100
    unaligned = np.frombuffer(b"x" + values[:500].tobytes(), np.float64, offset=1)
    variables = (Column("float", unaligned), Column("float", values[::2]))
    batch = replace(draw_batch(generator, design, 500), variables=variables)
    assert_matches_oracle(design, POISSON, draw_estimate(generator, design), [batch])


@pytest.mark.parametrize("row_counts", [[], [0]])
def test_no_rows_give_zero_sums(generator, row_counts):
    batches = [draw_batch(generator, MIXED_DESIGN, count) for count in row_counts]
    actual = compute_sums(MIXED_DESIGN, POISSON, draw_estimate(generator, MIXED_DESIGN), batches)
    assert (actual.row_count, actual.deviance, actual.pearson) == (0, 0, 0)
    assert not actual.gradient.any() and not actual.hessian.any()
    assert actual.hessian.shape == (len(MIXED_DESIGN.parameter_names),) * 2
    assert actual.expected_hessian is None and actual.null is None


@pytest.mark.parametrize("role", ["exposure", "weights"])
@pytest.mark.parametrize("name", FAMILY_OPTIONS)
def test_rows_without_exposure_or_weight_add_nothing_even_if_they_overflow(generator, name, role):
    batch = draw_batch(generator, MIXED_DESIGN, 400, name)
    is_kept = generator.integers(2, size=400)
    columns = {role: Column("integer", is_kept), "offset": Column("float", 1e200 * (1 - is_kept))}
    estimate = draw_estimate(generator, MIXED_DESIGN)
    assert_matches_oracle(MIXED_DESIGN, create_family(name), estimate, [replace(batch, **columns)])


@pytest.mark.parametrize("intercept", [800.0, np.nan])
def test_an_invalid_estimate_gives_non_finite_sums(generator, intercept):
    design = DESIGNS["intercept"]
    actual = compute_sums(design, POISSON, [intercept], [draw_batch(generator, design, 50)])
    assert not np.isfinite([actual.deviance, actual.gradient[0], actual.hessian[0, 0]]).any()


@pytest.mark.parametrize("name", FAMILY_OPTIONS)
def test_null_sums_are_those_of_the_intercept_model(generator, name):
    family, estimate = create_family(name), draw_estimate(generator, MIXED_DESIGN)
    batch = add_offset_and_weights(generator, draw_batch(generator, MIXED_DESIGN, 777, name))
    batches = [batch, replace(batch, offset=None)]
    actual = compute_sums(MIXED_DESIGN, family, estimate, batches, null_intercept=-0.4)
    gradient, hessian, _, deviance, _ = compute_dense_sums(
        DESIGNS["intercept"], family, [-0.4], batches
    )
    assert_close(actual.null, [gradient[0], hessian[0, 0], deviance])
    assert_close(actual.deviance, compute_dense_sums(MIXED_DESIGN, family, estimate, batches)[3])


@pytest.mark.parametrize("name", FAMILY_OPTIONS)
def test_compiled_rows_equal_numpy_rows_over_a_wide_range(generator, name):
    family, design = create_family(name), DESIGNS["intercept"]
    template = draw_batch(generator, design, 1)
    for value, exponent in generator.uniform(-1, 1, (200, 2)) * (150, 30):
        response = generator.random() if name == "binomial" else 10**exponent
        batch = replace(template, response=Column("float", np.array([response])), exposure=None)
        actual = compute_sums(design, family, [value], [batch])
        score, observed, _, deviance, pearson = family.evaluate_rows(response, value)
        derivatives = [actual.gradient[0], actual.hessian[0, 0], actual.pearson]
        np.testing.assert_allclose(derivatives, [score, observed, pearson], rtol=1e-13)
        # A deviance has a term response * log(ratio), and the ratio is rounded.
        assert actual.deviance == pytest.approx(deviance, rel=1e-13, abs=2e-15 * response)


def test_deviance_of_many_rows_keeps_its_digits(generator):
    design = DESIGNS["intercept"]
    batch = draw_batch(generator, design, 100_000)
    single = compute_dense_sums(design, POISSON, [-1.0], [batch])[3]
    total = compute_sums(design, POISSON, [-1.0], [batch] * 500).deviance
    assert total == pytest.approx(500 * single, rel=1e-12)


def test_threads_give_identical_sums(generator):
    batches = [draw_batch(generator, MIXED_DESIGN, 20_000)]
    estimate = draw_estimate(generator, MIXED_DESIGN)
    with ThreadPoolExecutor(4) as executor:
        arguments = (MIXED_DESIGN, POISSON, estimate, batches)
        futures = [executor.submit(compute_sums, *arguments) for _ in range(16)]
    assert len({future.result().hessian.tobytes() for future in futures}) == 1


def test_predictor_includes_offset_and_exposure(generator):
    batch = add_offset_and_weights(generator, draw_batch(generator, MIXED_DESIGN, 999))
    batch = replace(batch, exposure=batch.weights)
    estimate = draw_estimate(generator, MIXED_DESIGN)
    with np.errstate(divide="ignore"):
        offset = batch.offset.values + np.log(batch.exposure.values)
    expected = build_matrix(MIXED_DESIGN, batch) @ estimate + offset
    np.testing.assert_allclose(compute_predictor(MIXED_DESIGN, estimate, batch), expected)
    empty = draw_batch(generator, MIXED_DESIGN, 0)
    assert compute_predictor(MIXED_DESIGN, estimate, empty).shape == (0,)


def test_inconsistent_arguments_raise_instead_of_corrupting_memory(generator):
    design = create_design([3], 0)
    batch, estimate = draw_batch(generator, design, 40), np.zeros(3)
    invalid = replace(batch, factors=(Column("integer", np.arange(40, dtype=np.uint8)),))
    with pytest.raises(ValueError, match="level index"):
        compute_sums(design, POISSON, estimate, [invalid])
    with pytest.raises(ValueError, match="level index"):
        compute_predictor(design, estimate, invalid)
    with pytest.raises(ValueError, match="level index"):
        compute_gradient(design, POISSON, estimate, [invalid])
    with pytest.raises(ValueError, match="40 values for row_count=41"):
        compute_sums(design, POISSON, estimate, [replace(batch, row_count=41)])
    with pytest.raises(ValueError, match="for 3 parameters"):
        compute_sums(design, POISSON, estimate[:2], [batch])


def test_a_design_with_too_many_cells_is_refused():
    design = create_design([2] * 16, 0, [(range(16), None)])
    with pytest.raises(RefusalError, match="too many cells"):
        compute_sums(design, POISSON, np.zeros(len(design.parameter_names)), [])


def test_no_design_needs_its_own_compilation(generator):
    compile_kernels()
    for design in (MIXED_DESIGN, DESIGNS["slopes"], DESIGNS["variables"]):
        batch, estimate = draw_batch(generator, design, 9), draw_estimate(generator, design)
        family = create_family("tweedie")
        compute_sums(design, family, estimate, [batch], with_expected=True, null_intercept=1)
        compute_predictor(design, estimate, batch)
        compute_gradient(design, family, estimate, [batch])
    assert len(sums._accumulate_batch.signatures) == len(predictor._predict_batch.signatures) == 1


def test_sums_match_without_the_vector_extensions_of_this_machine(tmp_path):
    environment = {"NUMBA_CPU_NAME": "generic", "NUMBA_CACHE_DIR": str(tmp_path)}
    selection = "every_family or dictionary or (None and (variables or slopes or territory))"
    command = [sys.executable, "-m", "pytest", "-q", __file__, "-k", selection]
    result = subprocess.run(command, env=os.environ | environment, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout
