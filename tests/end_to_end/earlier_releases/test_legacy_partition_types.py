"""A fit of release 0.3.0 keeps reading partitions by their spelling, whatever pandas recorded."""

import pytest

import fewround
from tests.support.cluster import run_cluster
from tests.support.fits import create_policies
from tests.support.fixtures import convert_to_release


@pytest.mark.parametrize(
    ("term", "written", "read"),
    [
        ("x", [False, True], ["false", "true"]),
        ("I(x == 'true')", [False, True], ["false", "true"]),
        ("C(x)", ["10", "11"], [10, 11]),
        ("I(hash(x) % 1000)", ["10", "11"], [10, 11]),
    ],
)
def test_partition_keeps_the_type_of_its_spelling(tmp_path, term, written, read):
    frame = create_policies(3000).assign(x=written * 1500)
    frame.to_parquet(tmp_path / "data/w0/claims", partition_cols=["x"], index=False)
    expected = fewround.fit(frame.assign(x=read * 1500), f"claims ~ {term}")
    document = convert_to_release(expected.document, "0.3.0")
    document["manifest"]["dataset"] = "claims"
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        refit = cluster.client.refit(fewround.Fit(document))
    assert refit.params.to_dict() == pytest.approx(expected.params.to_dict(), abs=0.002)
