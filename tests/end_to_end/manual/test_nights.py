"""The examples of docs/nights.md and docs/dashboard.md run, and print what the pages show."""

import pandas as pd

from fewround import Fit
from tests.support.manual import check_examples


def test_a_published_night_a_held_night_and_a_backfill(tmp_path):
    check_examples(["deliveries.md", "nights.md", "dashboard.md"], tmp_path)
    nights = {
        path.name: sorted(item.stem for item in path.glob("*.json"))
        for path in (tmp_path / "fits").iterdir()
    }
    assert nights == {
        "frequency": ["2030-01-31", "2030-03-31", "2030-05-31"],
        "frequency.south": ["2030-03-31", "2030-05-31"],
        "severity": ["2030-03-31", "2030-04-30", "2030-05-31"],
    }
    rows = pd.read_parquet(tmp_path / "export/claims")
    fit = Fit.load(tmp_path / "fits/frequency/2030-05-31.json")
    assert abs(fit.predict(rows).sum() / rows.claim_count.sum() - 1) < 1e-4
