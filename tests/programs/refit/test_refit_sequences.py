"""Any sequence of nights, other jobs and idle work leaves each refit equal to a fresh fit."""

import json
import shutil

import msgspec
import numpy as np
import pandas as pd
import pytest

from fewround import Fit
from fewround.programs.fit import fit_model
from fewround.programs.refit.preparation import list_next_requests
from fewround.programs.refit.refit import refit_model
from fewround.protocol.datasets import Block
from fewround.protocol.results import FitResult
from fewround.protocol.saved_fits import extract_saved_fit
from fewround.protocol.specification import FitOptions, ModelSpecification
from tests.support.fits import complete_document, create_policies, fit_locally
from tests.support.rows import compute_reply, create_source, run_program

FORMULAS = (
    "claims ~ C(area, levels=['A', 'B', 'C', 'D', 'E'], fallback='B') + age",
    "claims ~ C(area, fallback='B') + C(channel, missing='none', fallback='web') + fuel",
)


def create_night(seed, state):
    """`state` is that of the level C."""
    frame = create_policies(3000, seed)
    if state == "absent":
        return frame[frame.area != "C"]
    if state == "claim_free":
        frame = frame[(frame.area != "C") | (frame.policy < 20)]
        return frame.assign(claims=frame.claims * (frame.area != "C"))
    return frame


class Worker:
    """Files by block id, their stored results, and the requests that idle work repeats."""

    def __init__(self, directory):
        self.directory, self.files, self.requests = directory, {}, []

    def create_sources(self, block_ids):
        sources = [create_source(self.files[key], key) for key in block_ids]
        for source in sources:
            source.results_directory = self.directory
        return sources

    def run_idle_work(self):
        """It covers every file, committed or not."""
        for request in self.requests:
            for source in self.create_sources(self.files):
                compute_reply(request, source)

    def run_job(self, program, snapshot):
        def record_requests():
            fit = yield from program
            self.requests = list_next_requests(fit)
            return fit

        exchanges = []
        document = run_program(record_requests(), self.create_sources(snapshot), exchanges)
        self.requests += [item.request for item in exchanges if item.request.is_stored]
        return complete_document(document)

    def run_fit(self, formula, snapshot):
        specification = ModelSpecification(formula=formula, exposure="exposure")
        return self.run_job(fit_model(specification, FitOptions()), snapshot)

    def check_refit(self, previous, snapshot, new_ids):
        saved = extract_saved_fit(msgspec.json.decode(json.dumps(previous), type=FitResult))
        blocks = [Block(key, key, len(self.files[key])) for key in new_ids]
        document = self.run_job(refit_model(saved, blocks), snapshot)
        rows = pd.concat([self.files[key] for key in snapshot], ignore_index=True)
        reference = fit_locally(rows, saved.model.formula, exposure="exposure")
        actual, expected = Fit(document), Fit(reference)
        assert list(actual.params.index) == list(expected.params.index)
        assert np.abs((actual.params - expected.params) / expected.bse).max() < 0.0101
        actual, expected = (
            {entry["level"]: entry for entry in item["merged_levels"] if entry["row_count"]}
            for item in (document, reference)
        )
        assert actual == {level: pytest.approx(entry) for level, entry in expected.items()}
        return document


@pytest.mark.parametrize("formula", FORMULAS)
def test_fit_of_an_earlier_snapshot_does_not_change_a_refit(tmp_path, formula):
    worker = Worker(tmp_path)
    worker.files = {"first": create_night(0, "absent"), "second": create_night(1, "common")}
    worker.run_fit(formula, ["first"])
    worker.run_idle_work()
    worker.check_refit(worker.run_fit(formula, worker.files), worker.files, [])


@pytest.mark.parametrize(
    ("formula", "state"),
    [(FORMULAS[0], "absent"), (FORMULAS[0], "claim_free"), (FORMULAS[1], "claim_free")],
)
def test_level_that_a_fit_merged_returns(tmp_path, formula, state):
    worker = Worker(tmp_path)
    worker.files["first"] = create_night(0, state)
    document = worker.check_refit(worker.run_fit(formula, ["first"]), ["first"], [])
    worker.files["second"] = create_night(1, "common")
    worker.check_refit(document, worker.files, ["second"])


def test_listed_level_returns_after_an_earlier_release_has_lost_it(tmp_path):
    worker = Worker(tmp_path)
    worker.files["first"] = create_night(0, "claim_free")
    document = worker.check_refit(worker.run_fit(FORMULAS[0], ["first"]), ["first"], [])
    document["manifest"]["refit"].pop("approved_levels", None)
    worker.files["second"] = create_night(1, "common")
    worker.check_refit(document, worker.files, ["second"])


@pytest.mark.parametrize("seed", range(4))
def test_interleaved_nights_equal_fits_with_empty_caches(tmp_path, seed):
    generator, worker = np.random.default_rng(seed), Worker(tmp_path / "sums")
    states = ["claim_free", *generator.choice(["absent", "claim_free", "common"], 12)]
    worker.files["0"], snapshots = create_night(0, states[0]), [["0"]]
    documents = {formula: worker.run_fit(formula, ["0"]) for formula in FORMULAS}
    for night in range(1, len(states) - 1):
        for index in range(night, night + generator.integers(1, 3)):  # the next file may be early
            worker.files[str(index)] = create_night(index, states[index])
        snapshots.append([str(night - 1), str(night)])
        for formula in map(str, generator.permutation(FORMULAS)):
            if generator.random() < 0.3:
                worker.run_fit(formula, snapshots[generator.integers(night)])
            if generator.random() < 0.2:  # a restart without the state directory
                shutil.rmtree(worker.directory, ignore_errors=True)
            if generator.random() < 0.7:
                worker.run_idle_work()
            documents[formula] = worker.check_refit(documents[formula], snapshots[-1], [str(night)])
