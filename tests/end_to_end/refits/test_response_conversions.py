"""`fit --previous` does not convert between responses that have one unit."""

import numpy as np
import pandas as pd
import pytest

from tests.support.cluster import run_cluster


def compute_rate_change(root, old_response, new_response, offset=None, **options):
    """Only the model of `new_response` has `offset`."""
    generator, row_count = np.random.default_rng(0), 20_000
    rows = pd.DataFrame({"age": generator.integers(18, 80, row_count)})
    rows["months"] = generator.integers(1, 13, row_count)
    rows["relativity"] = generator.choice([0.99, 1.01], row_count)
    rows["amount"] = generator.gamma(2 * generator.poisson(0.2 * rows.months / 12), 500)
    directory = root / "data" / "worker" / "motor"
    directory.mkdir(parents=True)
    rows.to_parquet(directory / "rows.parquet", index=False)
    options |= {"family": "tweedie", "power": 1.5}
    with run_cluster(root / "data", root / "state") as cluster:
        first = cluster.client.fit("motor", f"{old_response} ~ age", **options)
        options |= {"offset": offset, "previous": first}
        second = cluster.client.fit("motor", f"{new_response} ~ age", **options)
    return second.result.changes.rate_change


def test_trended_rate_with_an_offset_is_not_converted(tmp_path):
    responses = "I(amount / months)", "I(1.02 * amount / months)"
    change = compute_rate_change(tmp_path, *responses, "log(relativity)", weights="months")
    assert change == pytest.approx(0.02, abs=5e-3)


def test_loading_by_a_divisor_is_a_rate_change(tmp_path):
    change = compute_rate_change(tmp_path, "amount", "I(amount / 0.8)", exposure="months")
    assert change == pytest.approx(0.25, abs=5e-3)
