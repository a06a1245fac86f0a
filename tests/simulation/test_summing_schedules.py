from collections import Counter

import pytest

from fewround.coordinator.core import reply_sums
from fewround.coordinator.core.reply_sums import ExpectedSubtotal
from tests.simulation.promises import PromiseViolationError
from tests.simulation.summing_world import SummingWorld, run_summing_schedule


@pytest.fixture(autouse=True)
def sum_every_reply_on_arrival(monkeypatch):
    monkeypatch.setattr(reply_sums, "_MAXIMUM_HELD_BYTES", 0)


def run_schedules(count):
    return sum(map(run_summing_schedule, range(count)), Counter())


def test_each_row_counts_once_when_summing_relays_fail():
    statistics = run_schedules(200)
    expected = ["complete", "held_accepted", "held_discarded", "subtotal_lost", "repeated"]
    assert all(
        statistics[name] for name in [*expected, "stale", "duplicate", "overlap", "borrowed"]
    )
    assert not statistics["repeated_without_failure"]


def test_subtotal_with_a_discarded_reply_is_not_used(monkeypatch):
    monkeypatch.setattr(SummingWorld, "is_added", lambda *_: True)
    assert run_schedules(30)["repeated_without_failure"]


def test_unchecked_subtotal_with_a_discarded_reply_is_caught(monkeypatch):
    def take_any_subtotal(expected, subtotal):
        expected.carrier.sums = subtotal.sums if subtotal else expected.carrier.sums
        return bool(subtotal)

    monkeypatch.setattr(SummingWorld, "is_added", lambda *_: True)
    monkeypatch.setattr(ExpectedSubtotal, "record_subtotal", take_any_subtotal)
    with pytest.raises(PromiseViolationError, match="promises 1 and 2"):
        run_schedules(30)
