"""Any sequence of nights, other jobs and idle work leaves each refit equal to a fresh fit."""

import shutil

import numpy as np
import pytest

from tests.support.fits import create_policies
from tests.support.refit_workers import Worker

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
