"""The quick mode of the study, and the parts of it that its conclusions rest on."""

import copy
import json

import numpy as np
import pytest

from benchmarks.study.__main__ import main
from benchmarks.study.blocks import CellBlock, Driver, RowBlock
from benchmarks.study.datasets import create_dataset, encode_table
from benchmarks.study.grid import create_setting
from benchmarks.study.large_fits import measure_fit
from benchmarks.study.reference import has_finite_estimate
from benchmarks.study.replicates import Replicate, run_replicate
from benchmarks.study.runner import read_records
from benchmarks.study.tables import create_frame, list_violations
from fewround.passes.newton.sums import Query, SumsRequest
from fewround.passes.pilot.settings import Settings
from fewround.programs.fit import fit_model
from fewround.programs.pilot.sampling_interval import choose_sampling
from fewround.programs.pilot.summary import bind_objective
from fewround.protocol.aggregate import pack_result, unpack_result
from fewround.protocol.specification import FitOptions
from tests.support.rows import create_source, run_program

SMALL_SETTING = create_setting(("rows", 1, 8_000), 0.1)


def test_quick_mode_keeps_every_promise_and_writes_its_output(tmp_path):
    assert main([str(tmp_path), "--quick", "--processes=1"]) == 0

    frame = create_frame(read_records(tmp_path / "grid.jsonl"))
    assert frame.family.nunique() == 6
    cells = frame[(frame.form == "cells") & (frame.variant == "base")].groupby("pilot").rounds.max()
    assert cells["default"] < cells["intercept"]
    assert len(list(tmp_path.glob("*.png"))) == 4
    assert "| coefficients 2 |" in (tmp_path / "tables.md").read_text()
    timings = json.loads((tmp_path / "timing.json").read_text())
    delayed = [timing for timing in timings if timing["condition"] == "50 ms round trip"]
    assert min(min(timing["round_seconds"]) for timing in delayed) >= 0.045


def test_default_pilot_of_the_study_is_that_of_a_fit():
    dataset = create_dataset(SMALL_SETTING, 0)
    objective, estimate, _, _ = Replicate(dataset).default_pilot
    source = create_source(dataset.table)
    result = run_program(fit_model(dataset.design.specification, FitOptions()), [source])
    assert objective.transform @ estimate == pytest.approx(result["manifest"]["pilot"]["estimate"])


@pytest.mark.parametrize("variant", ["sorted", "partitioned"])
def test_tasks_with_singular_cross_products_need_no_refinement(variant):
    setting = create_setting(("cells", 8, 5_000_000), 0.1, variant)
    pilot = run_replicate(setting, 0, ["default"])["pilots"]["default"]
    assert pilot["unconverged_fit_count"] == 0
    assert "refinement" not in pilot["exchange_counts"]
    assert ("pilot" in pilot["exchange_counts"]) == (variant == "partitioned")


def test_fit_of_packed_cells_has_a_summary_and_one_round():
    fit = measure_fit(create_setting(("packed cells", 16, 400_000_000), 0.005), 0)
    assert fit["is_certified"]
    assert (fit["exchange_count"], fit["round_count"]) == (2, 1)


def test_tasks_too_small_to_sample_fit_around_the_shared_anchor():
    setting = create_setting(("rows", 8, 10_000), 0.1, "misspecified")
    pilot = run_replicate(setting, 0, ["interval 16"])["pilots"]["interval 16"]
    assert pilot["exchange_counts"] == {"summary": 1, "pilot": 1, "round": 1}


def test_compressed_form_has_the_sums_and_the_sample_of_its_rows():
    dataset = create_dataset(SMALL_SETTING, 0)
    design, rows = encode_table(dataset.design.specification, dataset.table)
    frequencies = np.random.default_rng(0).integers(40, size=rows.row_count)
    indices = np.random.default_rng(0).permutation(np.repeat(range(rows.row_count), frequencies))
    blocks = RowBlock(rows, indices), CellBlock(rows, frequencies, seed=0)

    estimate = np.linspace(-0.2, 0.2, len(design.parameter_names))
    request = SumsRequest(design, None, (Query(estimate, null_intercept=0.0),))
    results = [unpack_result(block.compute(request), request.create_result()) for block in blocks]
    expected, actual = (pack_result(result.queries).sums for result in results)
    assert actual == pytest.approx(expected, rel=1e-9, abs=1e-6)

    sampling = choose_sampling(Settings(sampling_interval=8), len(indices))
    expected, actual = (
        Driver(block, [block]).run_program(bind_objective(design, block.totals, sampling))[1]
        for block in blocks
    )
    assert blocks[1].totals == blocks[0].totals
    assert actual.covered_share == expected.covered_share == 1
    assert actual.class_grams[0] == pytest.approx(expected.class_grams[0], abs=1e-6)
    assert actual.weight_total == pytest.approx(expected.weight_total, rel=0.03)
    sampled_row_count = sum(
        subsample.batch.row_count
        for subsample in blocks[0].draw_sample(design, sampling).subsamples
    )
    assert blocks[1].sampled_row_count == pytest.approx(sampled_row_count, rel=0.03)


def test_existence_check_tells_separated_data_from_fittable_data():
    assert has_finite_estimate(create_dataset(SMALL_SETTING, 0))
    assert not has_finite_estimate(create_dataset(create_setting(("rows", 1, 2_000), 0.005), 0))


def test_broken_promises_are_reported():
    record = run_replicate(SMALL_SETTING, 0, ["default"])
    assert list_violations([record], create_frame([record])) == []

    drifted = copy.deepcopy(record)
    drifted["pilots"]["default"]["drifts"][1:] = [0.5] * len(record["pilots"]["default"]["bounds"])
    records = [drifted, {"refusal": "separation", "is_finite": True}]
    messages = " ".join(list_violations(records, create_frame(records)))

    assert "above their certificate" in messages
    assert "1 complete fits above their tolerance" in messages
    assert "1 refusals of data with a finite estimate" in messages
