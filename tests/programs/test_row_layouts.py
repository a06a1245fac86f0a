"""The sums of a row layout equal the dense oracle's sums of the original rows."""

import numpy as np
import pyarrow as pa
import pytest

from fewround.columns import duplicates
from fewround.kernels.cells import CellBatch
from fewround.model.design.predictor_bounds import create_predictor_bounds
from fewround.model.families.families import get_family
from fewround.model.matrices import pack_triangle
from fewround.passes.layouts import builder, cells
from fewround.passes.layouts.parts import PartEncoder, list_cell_columns
from fewround.passes.layouts.row_layout import RowLayout, compute_layout_key, sum_layouts
from fewround.passes.newton.sums import Query, SumsRequest, Thinned
from fewround.protocol.aggregate import unpack_result
from tests.support.batches import compute_dense_sums, draw_estimate, draw_response
from tests.support.designs import bind_tables, encode_tables
from tests.support.rows import compute_reply, create_source

NAMES = ("a", "b", "c", "d", "sparse", "x", "age")
FORMULAS = (
    "y ~ C(a) + C(b) + C(c) + C(d) + x + age",
    "y ~ 0 + C(a) * C(d) + C(b):x + C(c) + C(sparse, missing='none')",
    "y ~ C(a):C(b) + C(cut(age, [17, 30, 50, 90])) + log(x) + I(x * c) + C(d)",
    "y ~ C(a) + C(b) + C(c > 2) + bs(age, df=5) + cr(x, df=14)",
    "y ~ x",
)
FAMILY_OPTIONS = {
    "poisson": {},
    "binomial": {},
    "gamma": {},
    "gaussian": {},
    "tweedie": {"power": 1.4},
    "negative_binomial": {"shape": 2.0},
}
ROLES = {"exposure": "exposure", "offset": "o", "weights": "w", "where": "month != 2"}


@pytest.fixture(autouse=True)
def use_small_batches(monkeypatch):
    monkeypatch.setattr(builder, "PART_ROW_COUNT", 17_000)
    monkeypatch.setattr(builder, "_MINIMUM_CELL_ROW_COUNT", 1)
    monkeypatch.setattr(cells, "PART_ROW_COUNT", 2_500)
    monkeypatch.setattr(cells, "_ROWS_PER_PARTITION", 150)


def draw_months(generator, family_name, policy_count, month_count=4):
    """Return one table for each month, in its own row order, so that dictionaries differ."""
    policies = {
        "a": generator.choice(list("pqrstuv"), policy_count),
        "b": generator.choice(["north", "south", "east", "west", "centre"], policy_count),
        "c": generator.integers(1, 5, policy_count),
        "d": generator.random(policy_count) < 0.3,
        "sparse": generator.choice(["m", "n", *[None] * 30], policy_count),
        "x": generator.random(policy_count, np.float32) + np.float32(0.5),
        "age": generator.integers(18, 80, policy_count),
    }
    tables = []
    for month in range(month_count):
        rows = generator.permutation(policy_count)[: policy_count * 9 // 10]
        exposure = generator.choice([0.0, 0.25, 1.0], len(rows), p=[0.02, 0.1, 0.88])
        response = draw_response(generator, family_name, len(rows), 0.05)
        columns = {
            "y": response * (exposure > 0) if family_name != "gamma" else response,
            "exposure": exposure if family_name != "gamma" else exposure + 0.5,
            "o": generator.choice([0.0, -0.3], len(rows), p=[0.9, 0.1]),
            "w": generator.choice([0, 1, 3], len(rows), p=[0.02, 0.9, 0.08]),
            "month": np.full(len(rows), month),
        }
        tables.append(pa.table({name: x[rows] for name, x in policies.items()} | columns))
    return tables


def build_layout(design, tables, maximum_byte_count=2**30, merges_rows=True):
    options = list_cell_columns(design), merges_rows, maximum_byte_count, lambda: None
    layouts, parts = builder.LayoutBuilder(design, NAMES, *options), []
    for index, table in enumerate(tables):
        source = create_source(table, str(index), batch_row_count=9_000)
        for batch in source.iterate_batches(layouts.column_names, True):
            if layouts.add_batch(batch):
                parts += layouts.take_parts()
    parts += layouts.take_parts()
    return RowLayout(layouts.selected_row_count, tuple(parts), tuple(layouts.sources))


def count_cell_rows(design, layout):
    batches = map(PartEncoder(design).encode_part, layout.parts)
    return sum(batch.row_count for batch in batches if isinstance(batch, CellBatch))


def assert_exact_sums(design, tables, layout, generator, is_precise=False):
    estimate, batches = draw_estimate(generator, design), encode_tables(design, *tables)
    queries = (
        Query(estimate, null_intercept=-1.0, is_precise=is_precise),
        Query(estimate, has_hessian=False),
    )
    request = SumsRequest(design, None, queries)
    aggregate = sum_layouts(request, [layout], lambda: None, None)
    result = unpack_result(aggregate, request.create_result())
    (sums, score), family = result.queries, get_family(design.specification)
    gradient, *hessians, deviance, pearson = compute_dense_sums(design, family, estimate, batches)
    pairs = [(sums.gradient, gradient), (score.gradient, gradient)]
    pairs += [(x, pack_triangle(y)) for x, y in zip(sums.hessians, hessians, strict=False)]
    plain = compute_reply(request, create_source(pa.concat_tables(tables)))
    null_sums = unpack_result(plain, request.create_result()).queries[0].null_sums
    pairs += [(sums.deviance, deviance), (sums.pearson, pearson), (sums.null_sums, null_sums)]
    for actual, expected in pairs:
        np.testing.assert_allclose(actual, expected, 1e-9, 1e-11 * np.max(np.abs(expected)))


@pytest.mark.parametrize("merges_rows", [True, False])
@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("family_name", FAMILY_OPTIONS)
def test_one_layout_gives_the_dense_sums_of_every_formula(family_name, seed, merges_rows):
    generator = np.random.default_rng([seed, len(family_name)])
    tables = draw_months(generator, family_name, 1_500)
    names = [name for name in ROLES if seed == 0 or generator.random() < 0.5]
    names = [name for name in names if (name, family_name) != ("exposure", "gaussian")]
    options = {name: ROLES[name] for name in names} | FAMILY_OPTIONS[family_name]
    designs = [bind_tables(x, *tables, family=family_name, **options).design for x in FORMULAS]
    layout = build_layout(designs[0], tables, 60_000 if seed == 2 else 2**30, merges_rows)
    assert count_cell_rows(designs[0], layout) > layout.count_rows() / 2
    assert layout.source_row_count == sum(x.row_count for x in encode_tables(designs[0], *tables))
    assert len(set(map(compute_layout_key, designs))) == 1
    for design in designs:
        assert_exact_sums(design, tables, layout, generator)


@pytest.mark.parametrize(
    ("code_limit", "partition_row_count"), [(512, 10**6), (63, 500), (512, 30)]
)
@pytest.mark.parametrize(
    "formula",
    [
        "y ~ C(a)",
        "y ~ 0 + C(a) * C(d) + C(b) + C(sparse, missing='none') + log(x)",
        "y ~ C(b) + C(c > 2) + C(cut(age, [17, 30, 50, 90])) + C(a) + I(x * c) + age",
        "y ~ C(b):C(c) + C(a) + poly(x, 3) + c:x + age + I(age**2)",
    ],
)
def test_cells_are_exact_in_any_groups(monkeypatch, formula, code_limit, partition_row_count):
    monkeypatch.setattr(
        cells, "_MAXIMUM_CODE_COUNT", code_limit if "age" in formula else code_limit // 4
    )
    monkeypatch.setattr(cells, "_ROWS_PER_PARTITION", partition_row_count)
    monkeypatch.setattr(cells, "_CHUNK_ROW_COUNT", 2_000)
    generator = np.random.default_rng([len(formula), code_limit])
    tables = draw_months(generator, "tweedie", 2_000)
    design = bind_tables(formula, *tables, family="tweedie", power=1.3, **ROLES).design
    layout = build_layout(design, tables, merges_rows=False)
    assert count_cell_rows(design, layout) > layout.count_rows() / 2
    assert_exact_sums(design, tables, layout, generator)


@pytest.mark.parametrize("options", [{}, ROLES])
def test_unmerged_layout_excludes_whole_batches(options):
    generator = np.random.default_rng(4)
    tables = draw_months(generator, "poisson", 1_500, 5)
    designs = [bind_tables(x, *tables, **options).design for x in FORMULAS[:2]]
    layout, row_count = build_layout(designs[0], tables, merges_rows=False), len(tables[0])
    selected = layout.exclude_ranges({("0", 0, row_count), ("3", 0, row_count)})
    for design in designs:
        assert_exact_sums(design, [tables[index] for index in (1, 2, 4)], selected, generator)
    assert layout.exclude_ranges({("0", 1, row_count)}) is None
    assert build_layout(designs[0], tables).exclude_ranges({("0", 0, row_count)}) is None


@pytest.mark.parametrize("share", [0.2, 0.01])
@pytest.mark.parametrize("options", [{}, ROLES])
@pytest.mark.parametrize("formula", FORMULAS[:2])  # the second expands the cells to rows
def test_thinned_cells_are_as_accurate_as_random_rows(monkeypatch, formula, options, share):
    monkeypatch.setattr(cells, "PART_ROW_COUNT", 30_000)
    monkeypatch.setattr(cells, "_ROWS_PER_PARTITION", 4096)
    generator = np.random.default_rng(6)
    tables = draw_months(generator, "poisson", 30_000)
    for index, table in enumerate(tables):
        labels = np.where(np.arange(len(table)) % 2000 == 7, "rare", table["b"].to_numpy())
        tables[index] = table.set_column(1, "b", pa.array(labels))
    layout = build_layout(bind_tables(FORMULAS[0], *tables, **options).design, tables, 2**30, False)
    layout = layout.exclude_ranges({("0", 0, len(tables[0]))})
    design = bind_tables(formula, *tables, **options).design
    estimate = 0.1 * draw_estimate(generator, design) - 3 * create_predictor_bounds(design).constant
    request = SumsRequest(design, None, (Query(estimate, Thinned(share), has_hessian=False),))
    aggregate = sum_layouts(request, [layout], lambda: None, None)
    result = unpack_result(aggregate, request.create_result())
    batches, family = encode_tables(design, *tables[1:]), get_family(design.specification)
    gradient, hessian, *_ = compute_dense_sums(design, family, estimate, batches)
    error, interval = result.queries[0].gradient - gradient, min(int(1 / share), 16)
    # One random row in `interval` gives about (interval - 1) * weight * mean for each parameter.
    assert 0 < error @ np.linalg.solve(hessian, error) < 0.12 * (interval - 1) * len(error)
    is_rare = ["rare" in name for name in design.parameter_names]
    np.testing.assert_allclose(error[is_rare], 0, atol=1e-9)
    assert any(is_rare)
    assert result.thinned_row_count < (1 / interval + 0.1) * layout.source_row_count


def test_lowered_splines_are_exact_on_merged_rows():
    generator = np.random.default_rng(0)
    tables = draw_months(generator, "poisson", 21_000, 2)
    designs = [bind_tables(x, *tables, exposure="exposure").design for x in FORMULAS[::3]]
    assert_exact_sums(designs[1], tables, build_layout(designs[0], tables), generator)


@pytest.mark.parametrize(
    ("options", "maximum_rows_per_policy"),
    [
        ({"exposure": "exposure", "offset": "o", "weights": "w"}, 1.6),
        ({"family": "tweedie", "power": 1.5, "weights": "exposure"}, 1.6),
        ({"family": "binomial", "exposure": "exposure"}, 2.3),
    ],
)
def test_months_of_a_policy_merge_across_files(options, maximum_rows_per_policy):
    tables = draw_months(np.random.default_rng(1), options.get("family", "poisson"), 1_000, 12)
    design = bind_tables(FORMULAS[0], *tables, **options).design
    assert build_layout(design, tables).count_rows() < 1_000 * maximum_rows_per_policy


def test_models_that_select_or_merge_other_rows_have_other_keys():
    tables = draw_months(np.random.default_rng(2), "poisson", 200)
    variants = [{}, *({name: text} for name, text in ROLES.items())]
    variants += [{"where": "month != 1"}, {"family": "tweedie", "power": 1.5}]
    keys = {compute_layout_key(bind_tables("y ~ x", *tables, **x).design) for x in variants}
    assert len(keys) == len(variants)


def test_column_with_two_storage_types_has_no_layout():
    tables = draw_months(np.random.default_rng(3), "poisson", 200)
    index = tables[0].schema.get_field_index("x")
    tables[0] = tables[0].set_column(index, "x", tables[0]["x"].cast(pa.float64()))
    with pytest.raises(builder.UnsupportedRowsError):
        build_layout(bind_tables("y ~ x", *tables).design, tables)


def test_rows_with_equal_hashes_merge_only_if_they_are_equal(monkeypatch):
    monkeypatch.setattr(duplicates, "_update_hashes", lambda *_: None)
    values, weights = np.array([5, 7, 5, 7, 5], np.uint8), np.ones(5)
    assert duplicates.merge_duplicates([values], weights, lambda: None).tolist() == [0, 1, 3]
    assert weights.tolist() == [3, 1, 0, 1, 0]


@pytest.mark.parametrize("is_precise", [False, True])
@pytest.mark.parametrize("family_name", ["poisson", "gamma"])
def test_flushes_within_a_partition_keep_the_sums(monkeypatch, family_name, is_precise):
    monkeypatch.setattr(cells, "_ROWS_PER_PARTITION", 2_500)
    monkeypatch.setattr("fewround.kernels.sums.get_addend_limit", lambda _: 128)
    generator = np.random.default_rng(0)
    tables = draw_months(generator, family_name, 3_000)
    design = bind_tables(FORMULAS[0], *tables, family=family_name).design
    layout = build_layout(design, tables)
    assert count_cell_rows(design, layout) > 1_000
    assert_exact_sums(design, tables, layout, generator, is_precise)
