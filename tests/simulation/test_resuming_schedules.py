from collections import Counter

import pytest

from fewround.worker import retained_tasks
from tests.simulation.promises import PromiseViolationError
from tests.simulation.resuming_world import FAULTS, run_resuming_schedule


def test_promises_hold_when_jobs_resume_and_a_zone_stays_away():
    statistics = sum(map(run_resuming_schedule, range(60)), Counter())
    expected = ["complete", "resumed", "adopted", "worker_slow", "worker_recovered"]
    assert all(statistics[name] for name in expected + [fault.__name__ for fault in FAULTS])
    assert not statistics["refused"]


@pytest.mark.parametrize(
    "is_equal",
    [
        lambda first, second: sorted(first.ranges) == sorted(second.ranges),
        lambda first, second: first.request == second.request,
    ],
    ids=["request", "rows"],
)
def test_reply_to_another_task_is_caught(monkeypatch, is_equal):
    monkeypatch.setattr(retained_tasks, "_is_equal", is_equal)
    with pytest.raises(PromiseViolationError, match="promise 2"):
        for seed in range(60):
            try:
                run_resuming_schedule(seed)
            except PromiseViolationError as error:  # the core itself rejects another row count
                if "does not have the requested rows" not in str(error):
                    raise
