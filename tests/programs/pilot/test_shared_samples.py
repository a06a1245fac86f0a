"""Jobs share the entries of their samples, and no sample depends on what was cached."""

import numpy as np
import pandas as pd
import pytest

from fewround.kernels.selection import select_rows
from fewround.passes.execution import run_request
from fewround.passes.inference.clusters import ClusterRegistersRequest
from fewround.passes.pilot.sample_sums import sum_subsample
from fewround.passes.pilot.sampling import Subsample
from fewround.passes.pilot.settings import Settings
from fewround.passes.row_cache import RowCache
from fewround.passes.shared_cache import SharedCache
from fewround.programs.pilot.sampling_interval import choose_sampling
from fewround.protocol.aggregate import pack_result
from tests.support.designs import bind_tables
from tests.support.rows import create_source

ROW_COUNT = 60_000
SAMPLING = choose_sampling(Settings(sampling_interval=20, minimum_sample_row_count=1), ROW_COUNT)
FORMULA = "y ~ C(a) + C(b) + x"
MODELS = [
    (FORMULA, {}),
    ("y ~ x + C(b)", {}),
    ("y ~ C(a) + I(x + 1)", {"exposure": "x"}),
    ("y ~ C(a) + bs(x, df=4)", {"weights": "x"}),
    ("y ~ C(a, levels=[2, 1, 0]) + x", {"weights": "x", "alpha": 0.1}),
    ("y ~ C(a) + x", {"where": "b != 1"}),
    ("y ~ C(a) + x", {"where": "row_index >= 30000"}),
    ("y ~ C(a) + x", {"family": "negative_binomial", "shape": 2.0}),
    ("y ~ C(a) + x", {"family": "negative_binomial", "shape": 3.0}),
    ("y ~ C(a) + x", {"family": "gaussian"}),
    ("z ~ C(a) + x", {}),
]


@pytest.fixture(scope="module")
def frame():
    generator = np.random.default_rng(0)
    columns = {name: generator.choice(3, ROW_COUNT, p=[0.003, 0.6, 0.397]) for name in "ab"}
    columns |= {name: generator.poisson(0.03, ROW_COUNT) for name in "yz"}
    return pd.DataFrame(
        columns | {"x": generator.random(ROW_COUNT), "row_index": np.arange(ROW_COUNT)}
    )


def load_sample(frame, shared, formula, fields, row_count=ROW_COUNT):
    """Return the sample's content, and the names of the columns that were read."""
    design = bind_tables(formula, frame, **fields).design
    source = create_source(frame[:row_count], "block", batch_row_count=20_000)
    sample = RowCache(shared).load_sample(source, design, SAMPLING)
    content = [sample.row_count]
    for subsample in sample.subsamples:
        batch = subsample.batch
        columns = (*batch.factors, *batch.variables, batch.response, batch.exposure, batch.weights)
        content += [column and column.values.tolist() for column in columns]
    return content, {name for name, _ in source._columns}


@pytest.mark.parametrize("capacity_bytes", [30_000, 300_000, 2**27])
def test_sample_does_not_depend_on_earlier_jobs(frame, capacity_bytes):
    shared = SharedCache(capacity_bytes)
    for model in [*MODELS, *reversed(MODELS)]:
        assert load_sample(frame, shared, *model)[0] == load_sample(frame, None, *model)[0]
        assert 0 < shared.used_size <= capacity_bytes


def test_task_with_other_rows_reads_only_its_new_batches(frame):
    shared, design = SharedCache(), bind_tables(FORMULA, frame).design
    for row_count, expected_starts in ((40_000, {0, 20_000}), (60_000, {40_000}), (20_000, set())):
        source = create_source(frame[:row_count], "block", batch_row_count=20_000)
        assert RowCache(shared).load_sample(source, design, SAMPLING).row_count == row_count
        assert {start for _, start in source._columns} == expected_starts


def test_part_of_a_batch_does_not_take_the_entries_of_the_whole(frame):
    shared = SharedCache()
    load_sample(frame, shared, FORMULA, {})
    expected = load_sample(frame, None, FORMULA, {}, 50_000)[0]
    assert load_sample(frame, shared, FORMULA, {}, 50_000)[0] == expected


@pytest.mark.parametrize("fields", [{}, {"where": "row_index >= 30000"}])
def test_new_formula_on_sampled_inputs_reads_no_column(frame, fields):
    shared = SharedCache()
    assert load_sample(frame, shared, FORMULA, fields)[1] >= {"a", "b", "x", "y"}
    for formula in ("y ~ x + C(b, Treatment(reference=2)) + C(a)", "y ~ C(a) * C(b)", "y ~ x"):
        assert not load_sample(frame, shared, formula, fields)[1]


def test_sums_of_trailing_events_equal_those_of_shuffled_rows(frame):
    design = bind_tables(FORMULA, frame, weights="x").design
    source = create_source(frame, "block", batch_row_count=20_000)
    for subsample in RowCache().load_sample(source, design, SAMPLING).subsamples:
        batch, intervals, segments = subsample.batch, subsample.intervals, subsample.segments
        is_event = (batch.response.values > 0).tolist()
        assert is_event == sorted(is_event) and is_event[0] < is_event[-1]
        order = np.random.default_rng(0).permutation(batch.row_count)
        shuffled = Subsample(select_rows(batch, order), intervals[order], segments[order])
        actual, expected = (pack_result(sum_subsample(design, x, 0)) for x in (subsample, shuffled))
        np.testing.assert_allclose(actual.sums, expected.sums, rtol=1e-10, atol=1e-8)


def load_registers(frame, shared, formula, fields, row_count=ROW_COUNT, is_recomputation=False):
    """Return the registers of the cluster count, and whether a column was read."""
    design = bind_tables(formula, frame, covariance="robust", **fields).design
    source = create_source(frame[:row_count], "block", batch_row_count=20_000)
    request = ClusterRegistersRequest(design, is_recomputation)
    reply = run_request(request, source, RowCache(shared))
    assert reply.labels
    assert request.uses_column_cache is not is_recomputation
    return reply, bool(source._columns)


def test_cluster_count_does_not_depend_on_earlier_jobs(frame):
    frame, shared = frame.assign(w=frame["row_index"] % 2), SharedCache()
    models = [{}, {"cluster": "a"}, {"where": "b != 1"}, {"weights": "w"}, {"exposure": "x"}]
    for fields in models * 2:
        for row_count in (ROW_COUNT, 50_000):
            arguments = (FORMULA, {"cluster": "row_index"} | fields, row_count)
            expected, _ = load_registers(frame, None, *arguments)
            assert load_registers(frame, shared, *arguments)[0].labels == expected.labels


def test_only_a_recomputation_counts_the_same_clusters_again(frame):
    shared, fields = SharedCache(), {"cluster": "row_index"}
    assert load_registers(frame, shared, FORMULA, fields)[1]
    assert not load_registers(frame, shared, "z ~ x", fields)[1]
    assert load_registers(frame, shared, FORMULA, fields, is_recomputation=True)[1]
