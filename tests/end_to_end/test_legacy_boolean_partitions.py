"""A fit of release 0.3.0 keeps reading pandas' boolean partitions as text."""

import json

import pytest

import fewround
from tests.support.cluster import run_cluster
from tests.support.fits import create_policies


@pytest.mark.parametrize("term", ["renewal", "I(renewal == 'true')"])
def test_boolean_partition_is_refitted_as_text(tmp_path, term):
    frame = create_policies(3000).assign(renewal=[False, True] * 1500)
    frame.to_parquet(tmp_path / "data/w0/claims", partition_cols=["renewal"], index=False)
    expected = fewround.fit(frame.assign(renewal=["false", "true"] * 1500), f"claims ~ {term}")
    document = json.loads(json.dumps(expected.document)) | {"format_version": 2}
    roles = document["design"]["roles"]
    del document["checksum"], roles["legacy_columns"], roles["column_types"]
    document["manifest"]["dataset"] = "claims"
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        refit = cluster.client.refit(fewround.Fit(document))
    assert refit.params.to_dict() == pytest.approx(expected.params.to_dict(), abs=0.002)
