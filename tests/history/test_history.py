"""A short run of the history checker on each kind of store."""

import pytest

from tests.history import cluster_faults
from tests.history.checker import find_violations, summarize_history
from tests.history.history import History
from tests.history.runs import MINIMUM_FIT_COUNT, run_local


@pytest.mark.parametrize(
    ("coordinator_count", "seed", "identity", "has_nightly_dataset"),
    [(1, 1, "none", False), (3, 3, "none", False), (1, 2, "key", False), (1, 4, "column", True)],
)
def test_promises_hold_under_faults(
    tmp_path, coordinator_count, seed, identity, has_nightly_dataset
):
    events = run_local(
        tmp_path,
        seed,
        15,
        coordinator_count,
        worker_count=3,
        base_row_count=100_000,
        identity=identity,
        has_small_limits=identity == "key",
        has_nightly_dataset=has_nightly_dataset,
    )
    history = History(events)
    assert find_violations(history) == {}, f"The history and the logs are in {tmp_path}"
    summary = summarize_history(history)
    assert summary["checked_fits"] >= MINIMUM_FIT_COUNT
    assert summary["refits_by_rows_read"]["none"] + summary["refits_by_rows_read"]["some"] > 0
    assert summary["fits_during_a_fault"] > 0
    assert summary["snapshots"] > 1
    assert summary["leader_epochs"] > 1
    if identity == "key":
        assert summary["log_events"]["merged_rows_selected"] > 0
        assert summary["log_events"]["checkpoint_loaded"] > 0
    assert not has_nightly_dataset or summary["nightly"]["checked_refits"] > 0


def test_promises_hold_and_jobs_end_without_a_zone_and_beside_slow_nodes(tmp_path, monkeypatch):
    monkeypatch.setattr(cluster_faults, "LEADER_KILL_COUNT", 1)  # other tests have a long series
    monkeypatch.setattr(cluster_faults, "PROGRESS_JOB_COUNT", 6)
    events = run_local(
        tmp_path,
        5,
        0,
        3,
        worker_count=3,
        base_row_count=50_000,
        job_client_count=2,
        has_zones=True,
    )
    history = History(events)
    assert find_violations(history) == {}, f"The history and the logs are in {tmp_path}"
    summary = summarize_history(history)
    assert summary["faults"].keys() >= {"lose_zone", "stop_leader", "slow_leader", "slow_worker"}
    assert summary["resumed_fits"] > 0


def test_promises_hold_when_summing_relays_fail(tmp_path):
    events = run_local(
        tmp_path, 6, 0, 1, worker_count=3, base_row_count=50_000, has_wide_replies=True
    )
    history = History(events)
    assert find_violations(history) == {}, f"The history and the logs are in {tmp_path}"
    summary = summarize_history(history)
    assert summary["checked_fits"] >= MINIMUM_FIT_COUNT
    assert summary["log_events"]["subtotal_lost"] > 0
