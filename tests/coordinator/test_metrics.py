import prometheus_client
import pytest

from fewround.coordinator import metrics


@pytest.mark.parametrize(
    ("counter", "label", "values"),
    [
        (metrics.FINISHED_JOBS, "status", ["complete", "refused", "failed", "cancelled"]),
        (metrics.DISCARDED_CONTRIBUTIONS, "cause", ["stale", "duplicate", "overlap"]),
    ],
)
def test_every_series_of_a_counter_exists_before_its_first_event(counter, label, values):
    name = f"{counter.describe()[0].name}_total"
    for value in values:
        assert prometheus_client.REGISTRY.get_sample_value(name, {label: value}) is not None
