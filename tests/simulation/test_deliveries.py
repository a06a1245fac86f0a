"""A seeded share of the generated histories of commits."""

import random
from collections import Counter

import pytest

from fewround.datasets import backlogs, candidates
from tests.simulation.delivery_disks import ConstructedDisks, ScannedDisks
from tests.simulation.delivery_histories import (
    DeliveryHistory,
    ScanHistory,
    check_seed,
    run_history,
)
from tests.simulation.promises import PromiseViolationError

SEEDS = range(40)
DISK_KINDS = ["current", "lagging", "old", "silent", "pieces", "local paths"]
OUTCOMES = {
    DeliveryHistory: ["backlog", "repetition", "missing_blocks", "out_of_order", "invalid_change"],
    ScanHistory: ["unchanged", "unexpected_row_count", "ambiguous_changes"],
}


@pytest.mark.parametrize("history_type", OUTCOMES)
def test_each_snapshot_has_the_rows_of_its_delivery_and_a_finished_one_commits(history_type):
    statistics = sum((check_seed(history_type, seed) for seed in SEEDS), Counter())
    expected = [*history_type.kinds, *DISK_KINDS, *OUTCOMES[history_type]]
    assert [name for name in expected if not statistics[name]] == []


@pytest.mark.parametrize("history_type", OUTCOMES)
@pytest.mark.parametrize("seed", range(12))
def test_times_of_real_files_change_no_outcome(tmp_path, history_type, seed):
    first, second = (
        run_history(history_type, seed, ScannedDisks(tmp_path / name, random.Random(name))).outcomes
        for name in (f"first-{seed}", f"second-{seed}")
    )
    assert first == second
    constructed = run_history(history_type, seed, ConstructedDisks()).outcomes
    assert [(x.status, x.changes) for x in first] == [(x.status, x.changes) for x in constructed]


@pytest.mark.parametrize(
    ("history_type", "module", "guard"),
    [
        (DeliveryHistory, backlogs, "check_previous"),
        (DeliveryHistory, candidates, "_check_availability"),
        (ScanHistory, candidates, "check_row_counts"),
    ],
)
def test_removing_a_guard_is_caught(monkeypatch, history_type, module, guard):
    monkeypatch.setattr(module, guard, lambda *_: [])
    with pytest.raises(PromiseViolationError):
        for seed in SEEDS:
            run_history(history_type, seed, ConstructedDisks())
