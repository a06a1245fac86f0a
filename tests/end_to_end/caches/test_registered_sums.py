"""Every registered model's next night reads only the new rows, whatever else the cluster does."""

import shutil

import pytest

from tests.support.cluster import run_cluster, wait_until
from tests.support.runs import Portfolio, assert_is_pooled_fit, create_rows

MODEL_COUNT = 50
NEW_ROW_COUNT = 100


@pytest.fixture
def cluster(tmp_path):
    for worker in ("w0", "w1"):
        (tmp_path / "data" / worker).mkdir(parents=True)
    with run_cluster(tmp_path / "data", tmp_path / "state") as running:
        yield running


def list_read_row_counts(portfolio, delivery, models):
    manifests = (portfolio.read_result(delivery, model)["manifest"] for model in models)
    return {max(entry["read_row_count"] for entry in item["rounds"]) for item in manifests}


def test_exploratory_fits_neither_cancel_nor_evict_the_sums_of_50_models(cluster, tmp_path):
    portfolio, models = Portfolio(cluster, tmp_path), list(map(str, range(MODEL_COUNT)))
    for model in models:
        portfolio.create_model(model, where=f"age > -{model}")
    portfolio.run_delivery("1", create_rows(1, 200_000))
    sums = cluster.get_node("w0").state_directory / "sums"
    for night in (2, 3):
        for index in range(80):  # more than the limits on pending and on unused sums
            where = f"age < {1000 * night + index}"
            fit = cluster.client.fit(portfolio.dataset, "claims ~ age", where=where)
            if night == 3:
                cluster.client.refit(fit)
        wait_until(lambda: len(list(sums.glob("*/0-*"))) >= MODEL_COUNT)
        portfolio.run_delivery(str(night), create_rows(night, NEW_ROW_COUNT))
        assert list_read_row_counts(portfolio, str(night), models) == {NEW_ROW_COUNT}
    assert_is_pooled_fit(portfolio.load_fit("3", "0"), portfolio.get_rows())
    registered = sums.with_name("registered-sums")
    cluster.client.delete_model(portfolio.get_name("0"))
    wait_until(lambda: len(list(registered.iterdir())) == MODEL_COUNT - 1)


def test_worker_that_missed_a_night_computes_every_models_sums(cluster, tmp_path):
    portfolio = Portfolio(cluster, tmp_path)
    for model in "abc":
        portfolio.create_model(model, where=f"age > -{ord(model)}")
    portfolio.run_delivery("1", create_rows(1, 200_000))
    cluster.kill("w1")
    shutil.rmtree(cluster.get_node("w1").state_directory / "sums", ignore_errors=True)
    portfolio.run_delivery("2", create_rows(2, NEW_ROW_COUNT))
    shutil.copytree(portfolio.root, replica := cluster.data_root / "w1" / portfolio.dataset)
    cluster.recover()
    sums = cluster.get_node("w1").state_directory / "sums"
    wait_until(lambda: len(list(sums.glob("*/0-*"))) >= 2 * 3)
    cluster.kill("w0")
    portfolio.root = replica
    portfolio.run_delivery("3", create_rows(3, NEW_ROW_COUNT))
    assert list_read_row_counts(portfolio, "3", "abc") == {NEW_ROW_COUNT}
