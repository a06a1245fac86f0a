"""The example of docs/shared-storage.md runs, and prints what the page shows."""

from deltalake import DeltaTable

from fewround import Fit
from tests.support.manual import check_examples
from tests.support.table_writers import read_delta_rows


def test_two_nights_from_a_delta_table(store, tmp_path, monkeypatch):
    for name, value in store.delta_options.items():
        monkeypatch.setenv(name, value)
    check_examples(["shared-storage.md"], tmp_path)
    rows = read_delta_rows(
        DeltaTable("s3://lake/claims", storage_options=store.delta_options)
    ).to_pandas()
    fit = Fit.load(tmp_path / "fits/frequency/2030-02.json")
    assert abs(fit.predict(rows).sum() / rows.claim_count.sum() - 1) < 1e-4
