"""A column's type follows a revert, and is not lost by a rename."""

import pytest

from tests.support.cluster import run_cluster
from tests.support.repeated_files import Site, create_policies


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    root = tmp_path_factory.mktemp("stated-types")
    (root / "data/w0").mkdir(parents=True)
    with run_cluster(root / "data", root / "state") as running:
        yield running


@pytest.fixture
def site(cluster, request):
    created = Site(cluster, request.node.name.replace("[", "-").replace("]", ""))
    cluster.client.create_dataset(created.name, 1)
    created.write_file("first", create_policies(0))
    return created


def get_types(site):
    return site.cluster.client.get_dataset(site.name)["column_types"]


@pytest.mark.parametrize("change", ["declaration", "declaration-with-file", "new-column"])
def test_revert_restores_the_types(site, change):
    site.commit()
    expected, table = get_types(site), create_policies(1)
    if change != "declaration":
        is_new = change == "new-column"
        site.write_file("bad", table.append_column("zone", table["area"]) if is_new else table)
    site.commit(
        delivery_name="bad", column_types={} if change == "new-column" else {"claims": "text"}
    )
    assert get_types(site) != expected
    site.cluster.run_command("dataset", "revert", site.name, "bad")
    assert get_types(site) == expected


def test_renamed_column_needs_its_declared_type_again(site):
    row_count = site.commit(column_types={"claims": "text"})
    site.write_file("first", create_policies(0).rename_columns({"claims": "claim_count"}))
    options = {"remove": "first", "expect_rows": row_count}
    assert site.expect_refusal("column_type", **options)["columns"] == ["claim_count"]
    site.commit(**options, column_types={"claim_count": "text"})
    assert get_types(site)["claim_count"] == "text"
