"""Files, segments, stored sums and a data frame all give the fit of a dense reference.

`FEWROUND_AGREEMENT_SEEDS=START:STOP` replaces the seeds.
"""

import os
from dataclasses import replace
from functools import partial

import numpy as np
import pyarrow as pa
import pytest

import fewround
from fewround.columns.construction import create_dictionary_column
from fewround.errors import RefusalError
from fewround.kernels.fused import plan
from fewround.model.design import encoding
from fewround.model.design.design import get_coefficient_transform
from fewround.passes.pilot.sampling import Sampling
from fewround.passes.segment_hints import create_design_hints
from fewround.programs.binding.binding import bind_design
from fewround.programs.fit import fit_model
from fewround.programs.pilot import sampling_interval
from fewround.programs.refit.changes import Bounds
from fewround.programs.refit.refit import compare_fit, refit_model
from fewround.protocol.datasets import Block
from fewround.protocol.specification import FitOptions, ModelSpecification
from fewround.segments.format import SegmentHints
from tests.support.designs import bind_tables, create_working_matrix
from tests.support.dirty_books import (
    EXCLUSIONS,
    LOWEST,
    MISSING_TERM,
    RESPONSES,
    SPARSE_NAMES,
    draw_case,
)
from tests.support.fits import complete_document
from tests.support.oracle import evaluate_family, maximize_likelihood
from tests.support.refits import load_saved_fit
from tests.support.rows import answer_types, create_source, run_program
from tests.support.segment_sources import SegmentedSource
from tests.support.segments import build_source_segment

SEEDS = range(*map(int, os.environ.get("FEWROUND_AGREEMENT_SEEDS", "0:24").split(":")))

ROBUST, CANCELLED = {"response": {"covariance": "robust"}}, {"where": "cancelled == 0"}
KNOWN_CASES = {
    "null in excluded rows": CANCELLED | {"faults": {"age": None}},
    "zero in excluded rows": CANCELLED | {"faults": {"mileage": 0.0}, "terms": "log(mileage)"},
    "overridden exposure": {"exposure": "fillna(manual_exposure, exposure)"},
    "overridden response": {"response": RESPONSES[6]},
    "sentinel": {"where": "grade >= 1", "faults": {"slope": LOWEST}, "terms": "cr(slope, df=4)"},
    "tied knots": {"terms": "bs(log(value), df=7, degree=1)"},
    "steps": {"terms": "bs(log(value), df=4, degree=0)"},
    "logarithm of zero": {"terms": "I(1 / log(doors * mileage / 2))"},
    "large offset": {"offset": "-0.31 * year"},
    "large offset and effects": {"offset": "-0.31 * build_year", "terms": "0 + C(year)"},
    "doubled offset": ROBUST | {"offset": "-0.15 * year"},
    "squared exposure": ROBUST | {"exposure": "exposure * exp(-0.2 * year)"},
    "unsigned amount": {"response": RESPONSES[-2]},
    "NaN in an unused column": {"where": "grade >= 1", "faults": {"score": np.nan}},
    "missing label": {"terms": MISSING_TERM},
}


def bind_terms(case, rows, frozen=None):
    model = ModelSpecification(formula=f"reference_response ~ {case.terms}", family="gaussian")
    program = bind_design(model, frozen, follows_data=frozen is not None)
    return run_program(program, [create_source(rows)]).design


def fit_reference(case, design):
    """Return the figures of a dense fit of the clean rows. Only its terms use the product."""
    rows, options = case.rows, case.options
    matrix = create_working_matrix(design, rows)
    response, weights = (rows[f"reference_{x}"].to_numpy(float) for x in ("response", "weights"))
    offset = (rows.reference_offset + np.log(rows.reference_exposure)).to_numpy()
    family = options.get("family", "poisson"), options.get("power") or options.get("shape")

    def maximize(columns):
        mean = response.mean() if family[0] == "gaussian" else np.log(response.mean())
        start = np.linalg.lstsq(columns, mean - offset)[0]
        return maximize_likelihood([(columns, response, offset, weights)], *family, start)

    estimate, (_, _, expected, deviance, pearson) = maximize(matrix)
    predictor, covariance = matrix @ estimate + offset, np.linalg.inv(expected)
    model_covariance = covariance
    if family[0] in ("gamma", "tweedie", "gaussian"):
        model_covariance = covariance * pearson / (len(rows) - len(estimate))
    if options.get("covariance") == "robust":
        scores = weights * evaluate_family(*family, response, predictor)[0]
        halves = (matrix.T * scores).T @ covariance
        covariance = halves.T @ halves
    else:
        covariance = model_covariance
    inverses = {"gaussian": lambda x: x, "binomial": lambda x: 1 / (1 + np.exp(-x))}
    means = inverses.get(family[0], np.exp)(predictor)
    transform = get_coefficient_transform(design)
    return {
        "names": list(design.parameter_names),
        "estimates": transform @ estimate,
        "errors": np.sqrt(np.diag(transform @ covariance @ transform.T)),
        "model_errors": np.sqrt(np.diag(transform @ model_covariance @ transform.T)),
        "deviance": deviance,
        "predictor": predictor,
        "weighted_means": weights * means,
        "null_deviance": maximize(np.ones((len(rows), 1)))[1][3],
        "actual_over_expected": weights @ response / (weights @ means),
    }


def assert_matches_reference(fit, reference, path):
    names, estimates, errors = (
        [item[key] for item in fit["coefficients"]]
        for key in ("name", "estimate", "standard_error")
    )
    assert names == reference["names"], path
    drift = (np.abs(estimates - reference["estimates"]) / reference["model_errors"]).max()
    assert drift <= fit["manifest"]["diagnostics"]["drift_bound"] + 1e-5, path
    np.testing.assert_allclose(errors, reference["errors"], 0.01, err_msg=path)
    for name, tolerance in (
        ("deviance", 1e-5),
        ("null_deviance", 1e-7),
        ("actual_over_expected", 1e-3),
    ):
        margin = 0.02 * (name == "deviance")
        assert fit[name] == pytest.approx(reference[name], rel=tolerance, abs=margin), (path, name)


def create_sources(tables, has_dictionaries):
    """With `has_dictionaries`, integers have the form in which Parquet's decoder returns them."""
    sources = [create_source(table, f"month-{index}") for index, table in enumerate(tables)]
    for source, table in zip(sources, tables, strict=True) if has_dictionaries else ():
        for name, array in zip(table.column_names, table.columns, strict=True):
            if pa.types.is_integer(array.type) and not array.null_count:
                dictionary, indices = np.unique(array.to_numpy(), return_inverse=True)
                column = create_dictionary_column("integer", indices.astype("u4"), dictionary, None)
                source._columns[name, 0] = column
    return sources


def draw_segments(generator, case, sources):
    """Return segments with the roles of a first commit, of the model, or of many responses."""
    hints = [SegmentHints(), SegmentHints(response_names=SPARSE_NAMES), None][generator.integers(3)]
    if hints is None:
        options = dict(case.options)
        design = bind_tables(options.pop("formula"), *case.tables, **options).design
        hints = create_design_hints(design)
    count = generator.choice([len(sources), len(sources), len(sources) - 1, 2])
    groups = [sources[:count], sources[count:]][: generator.integers(1, 3)]
    memory_bytes = int(generator.choice([2**31, 2**31, 1]))  # the least divides it into parts
    return [build_source_segment(x, hints, memory_bytes=memory_bytes) for x in groups if x]


def run_job(program, sources, segments, directory):
    sources[0].results_directory = directory
    source = SegmentedSource(sources, segments)
    return complete_document(run_program(answer_types(program, [source]), [source]))


def check_model_update(case, reference, run):
    """The earlier model differs only in the level of the null rows, and has the same names."""
    fits, old_term = [], MISSING_TERM.replace("web", "agent")
    for term in old_term, MISSING_TERM:
        formula = case.options["formula"].replace(MISSING_TERM, "sales")
        model = ModelSpecification(**case.options | {"formula": formula}, terms={"sales": term})
        program = fit_model(model, FitOptions())
        if fits:
            program = compare_fit(program, load_saved_fit(fits[0]), [], Bounds(1.0))
        fits.append(run(program))
    old_case = replace(case, terms=case.terms.replace(MISSING_TERM, old_term))
    earlier = fit_reference(old_case, bind_terms(old_case, case.rows))
    squares = np.square(reference["predictor"] - earlier["predictor"])
    expected = np.sqrt(np.average(squares, weights=reference["weighted_means"]))
    assert fits[1]["changes"]["limits"][1]["value"] == pytest.approx(expected, rel=0.01, abs=1e-3)


def sample_like_billions_of_rows(monkeypatch):
    sizes = {"interval": 8, "minimum_row_count": 1024}
    monkeypatch.setattr(sampling_interval, "Sampling", lambda **x: Sampling(**x | sizes))
    monkeypatch.setattr(sampling_interval, "_MINIMUM_EXACT_SCORE_ROW_COUNT", 0)
    monkeypatch.setattr(encoding, "_MINIMUM_DEFERRED_ROW_COUNT", 0)


def check_paths(case, sources, segments, tmp_path):
    model, options = ModelSpecification(**case.options), case.options
    reference = fit_reference(case, bind_terms(case, case.rows))
    frame_fit = fewround.fit(pa.concat_tables(case.tables), **options)
    assert_matches_reference(frame_fit.document, reference, "frame")
    rate_changes, old_count = [], 2 if len(sources) > 4 else len(sources) - 1
    for path, items in ("files", []), ("segments", segments):
        fit = run_job(fit_model(model, FitOptions()), sources, items, tmp_path / path)
        assert_matches_reference(fit, reference, path)
        try:  # the segments then have sources that the job lacks
            fit = run_job(
                fit_model(model, FitOptions()), sources[:old_count], items, tmp_path / path
            )
        except RefusalError:
            rate_changes.append([])
            continue
        earlier = bind_terms(case, case.rows[case.rows.month < old_count])  # for its knots
        refit_reference = fit_reference(case, bind_terms(case, case.rows, earlier))
        blocks = [Block(x.block_id, x.block_id, x.row_count) for x in sources[old_count:]]
        for new_blocks in blocks, []:  # the second refit finds the stored sums of the first
            program = refit_model(load_saved_fit(fit), new_blocks, Bounds(1.0))
            fit = run_job(program, sources, items, tmp_path / path)
            assert_matches_reference(fit, refit_reference, f"refit of {path}")
            if new_blocks:
                changes = fit["changes"]
                totals = [changes["new_blocks"][x] for x in ("actual", "expected", "part_ratio")]
                rate_changes.append([*(item["value"] for item in changes["limits"]), *totals])
    if MISSING_TERM in case.terms and options.get("family") not in ("gaussian", "binomial"):
        run = partial(run_job, sources=sources, segments=segments, directory=tmp_path / "update")
        check_model_update(case, reference, run)
    expected, actual = (np.array(item, float) for item in rate_changes)  # None becomes NaN
    np.testing.assert_allclose(actual, expected, 0.01, 1e-3)


@pytest.mark.parametrize("seed", SEEDS)
def test_every_path_matches_the_reference(seed, tmp_path, monkeypatch):
    case, generator = draw_case(seed), np.random.default_rng([seed, 1])
    monkeypatch.setattr(plan, "MINIMUM_FUSED_SLOT_COUNT", generator.choice([0, 0, 0, np.inf]))
    if generator.random() < 0.5:
        sample_like_billions_of_rows(monkeypatch)
    print(case.options)
    try:  # a refusal of the clean rows, as for a band without a claim, needs no comparison
        fewround.fit(case.rows, **case.options)
    except RefusalError as error:
        pytest.skip(error.reason.code)
    sources = create_sources(case.tables, generator.random() < 0.5)
    check_paths(case, sources, draw_segments(generator, case, sources), tmp_path)


@pytest.mark.parametrize("name", KNOWN_CASES)
def test_case_that_once_disagreed(name, tmp_path, monkeypatch):
    defaults = {"response": RESPONSES[0], "where": EXCLUSIONS[0], "terms": "C(region) + age"}
    defaults |= {"exposure": "exposure", "offset": None, "weights": None}
    case = draw_case(0, **defaults | KNOWN_CASES[name])
    monkeypatch.setattr(plan, "MINIMUM_FUSED_SLOT_COUNT", 0)
    sample_like_billions_of_rows(monkeypatch)
    sources = create_sources(case.tables, has_dictionaries=True)
    check_paths(case, sources, [build_source_segment(sources)], tmp_path)
