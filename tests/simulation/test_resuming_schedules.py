from collections import Counter

import pytest

from tests.simulation import resuming_world
from tests.simulation.promises import PromiseViolationError
from tests.simulation.resuming_world import FAULTS, run_resuming_schedule


def test_promises_hold_when_jobs_resume_and_a_zone_stays_away():
    statistics = sum(map(run_resuming_schedule, range(60)), Counter())
    expected = ["complete", "resumed", "adopted", "worker_slow", "worker_recovered"]
    assert all(statistics[name] for name in expected + [fault.__name__ for fault in FAULTS])
    assert not statistics["refused"]


def test_reply_to_another_request_is_caught(monkeypatch):
    def ignore_request(worker, task):
        return worker.name, frozenset(task.ranges)

    monkeypatch.setattr(resuming_world, "_identify_task", ignore_request)
    with pytest.raises(PromiseViolationError, match="promise 2"):
        for seed in range(60):
            run_resuming_schedule(seed)
