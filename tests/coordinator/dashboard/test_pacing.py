"""The refresh interval limits the CPU time of all dashboards together."""

import heapq

import pytest

from fewround.coordinator.dashboard.pacing import RefreshPacer

HANDLER_SECONDS = 0.008
SIMULATED_SECONDS = 3600


def simulate_viewers(viewer_count):
    """Return the interval after each request of viewers that obey it."""
    pacer, times, intervals = RefreshPacer(), [0.0] * viewer_count, []
    while times[0] < SIMULATED_SECONDS:
        intervals.append(pacer.schedule_refresh(HANDLER_SECONDS, 100_000, times[0]))
        heapq.heapreplace(times, times[0] + intervals[-1])
    return intervals


@pytest.mark.parametrize("viewer_count", [1, 3, 20, 60])
def test_viewers_together_take_at_most_one_percent(viewer_count):
    assert len(simulate_viewers(viewer_count)) * HANDLER_SECONDS < 0.01 * SIMULATED_SECONDS


def test_one_viewer_refreshes_every_two_seconds():
    assert set(simulate_viewers(1)) == {2.0}


def test_burst_of_requests_delays_others_by_at_most_a_minute():
    pacer = RefreshPacer()
    assert max(pacer.schedule_refresh(HANDLER_SECONDS, 0, 0.0) for _ in range(10_000)) == 60
    assert pacer.schedule_refresh(HANDLER_SECONDS, 0, 60.0) == 2
