"""Speeds follow a lasting difference, and neither noise nor a sudden slowdown."""

import random

import pytest

from fewround.coordinator.core.speeds import SpeedEstimates


def iterate_speeds(true_speeds, noise, exchange_count):
    estimates, generator = SpeedEstimates(), random.Random(0)
    for _ in range(exchange_count):
        rates = {
            x: speed * generator.lognormvariate(0, noise) for x, speed in enumerate(true_speeds)
        }
        estimates.record_rates(rates)
        yield list(estimates.speeds.values())


@pytest.mark.parametrize("noise", [0.1, 0.3, 0.6])
def test_noise_never_reaches_the_ratio_at_which_rows_move(noise):
    assert all(min(speeds) > 0.75 * max(speeds) for speeds in iterate_speeds([1] * 12, noise, 1000))


@pytest.mark.parametrize(("noise", "exchange_count"), [(0, 15), (0.1, 30), (0.3, 200)])
def test_lasting_difference_is_found(noise, exchange_count):
    *_, speeds = iterate_speeds([0.5, 2, *[1] * 10], noise, exchange_count)
    assert speeds == pytest.approx([0.5, 2, *[1] * 10], rel=0.15)


def test_only_a_worker_that_was_never_fast_gets_a_very_low_speed():
    estimates = SpeedEstimates()
    for index in range(30):
        rates = {"small": 0.125, "throttled": 0.1 if index > 3 else 1} | dict.fromkeys("abc", 1)
        estimates.record_rates(rates)
    assert estimates.speeds["small"] == pytest.approx(0.125, rel=0.01)
    assert estimates.speeds["throttled"] == 1
