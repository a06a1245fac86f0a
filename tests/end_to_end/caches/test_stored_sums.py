"""Stored sums on a real cluster: manifests, restarts, replicas, changed files and damage."""

import copy

import numpy as np
import pandas as pd
import pytest
import xxhash

from fewround import Fit, RefusalError
from fewround.model.design.saved import load_model
from fewround.passes.stored_results import SMALL_ROW_COUNT
from fewround.protocol.codec import encode_value
from tests.support.cluster import run_cluster, wait_until
from tests.support.fits import create_policies, fit_statsmodels

TERMS = "C(area) + fuel + age"
WORKERS = ("first", "second")
OLD = {f"old-{seed}": create_policies(SMALL_ROW_COUNT, seed) for seed in range(4)}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    root = tmp_path_factory.mktemp("stored")
    for worker in WORKERS:
        (root / "data" / worker).mkdir(parents=True)
    with run_cluster(root / "data", root / "state") as running:
        yield running


class Site:
    """A dataset of which both workers hold every file, after a fit, idle time and a first refit.

    With `is_idle`, that refit is left to the test.
    """

    def __init__(self, cluster, dataset, frames=OLD, is_idle=False):
        self.cluster, self.dataset, self.frames = cluster, dataset, {}
        cluster.client.create_dataset(dataset, 2)
        self.deliver(frames)
        self.fit = cluster.client.fit(dataset, f"claims ~ {TERMS}", exposure="exposure")
        wait_until(lambda: all(self.list_entries(x, ".prepared") for x in WORKERS), 30)
        if is_idle:
            return
        wait_until(lambda: all(len(self.list_entries(x)) == len(OLD) for x in WORKERS), 30)
        assert self.refit() == set()

    def get_store(self, worker):
        return self.cluster.get_node(worker).state_directory / "sums"

    def get_path(self, worker, name):
        return self.cluster.data_root / worker / self.dataset / f"{name}.parquet"

    def list_entries(self, worker, pattern="0-*"):
        purpose = encode_value(("round", load_model(self.fit.result)[0].specification))
        prefix = xxhash.xxh3_64_hexdigest(self.dataset.encode() + purpose)
        return list(self.get_store(worker).glob(f"{prefix}-*/{pattern}"))

    def deliver(self, frames):
        replaced = [f"{name}.parquet" for name in frames if name in self.frames]
        self.frames |= frames
        for worker in WORKERS:
            for name, frame in frames.items():
                self.get_path(worker, name).parent.mkdir(exist_ok=True)
                frame.to_parquet(self.get_path(worker, name), index=False)
        row_count = sum(map(len, self.frames.values()))
        self.cluster.client.commit_dataset(self.dataset, remove=replaced, expect_rows=row_count)

    def refit(self, **options):
        """Check the next refit, and return the names of the files that its rounds read."""
        self.fit = self.cluster.client.refit(self.fit, **options)
        expected = fit_statsmodels(pd.concat(self.frames.values()), "poisson", TERMS)
        assert np.abs((self.fit.params - expected.params) / expected.bse).max() < 0.01
        assert self.fit.verify() == []
        manifest = self.fit.result.manifest
        indices = {index for entry in manifest.rounds for index in entry.read_blocks}
        return {manifest.blocks[index].path.removesuffix(".parquet") for index in indices}


def test_next_night_is_one_exchange_that_reads_the_new_file(cluster):
    site = Site(cluster, "nightly")
    site.deliver({"new": create_policies(100, seed=10)})
    assert site.refit() == {"new"}
    manifest = site.fit.result.manifest
    assert [entry.name for entry in manifest.exchanges] == ["holders"]
    assert [entry.read_row_count for entry in manifest.rounds] == [100]
    assert site.fit.result.changes.new_blocks.actual == site.frames["new"].claims.sum()
    cluster.run_command("verify", site.fit.job_id, "--recompute")
    fit = cluster.client.fit("nightly", f"claims ~ {TERMS}", exposure="exposure", start=site.fit)
    assert {entry.read_blocks for entry in fit.result.manifest.rounds} == {None}


def test_first_refit_of_small_files_reads_only_the_delivery(cluster):
    frames = {f"small-{seed:02}": create_policies(1000, seed) for seed in range(80)}
    site = Site(cluster, "small", frames, is_idle=True)
    site.deliver({"new": create_policies(100, seed=100)})
    assert site.refit() == {"new"}
    cluster.restart(*WORKERS)
    cluster.recover()
    assert site.refit() == set()


def test_worker_that_missed_the_fit_prepares_its_first_refit(cluster):
    site = Site(cluster, "absent", is_idle=True)
    try:
        cluster.kill("first")
        site.fit = cluster.client.fit("absent", f"claims ~ {TERMS}", weights="exposure")
        wait_until(lambda: site.list_entries("second", ".prepared"), 30)
    finally:
        cluster.recover()
    wait_until(lambda: len(site.list_entries("first")) == len(OLD), 30)
    rounds = cluster.client.refit(site.fit).result.manifest.rounds
    assert {entry.read_row_count for entry in rounds} == {0}


def test_verify_checks_the_account_of_stored_sums(cluster):
    site = Site(cluster, "audited")
    site.deliver({"new": create_policies(100, seed=10)})
    site.refit()
    edits = {
        "repeated or not listed": lambda x: x["rounds"][0].update(read_blocks=[99]),
        "do not have its 101": lambda x: x["rounds"][0].update(read_row_count=101),
        "only one of": lambda x: x["rounds"][0].pop("read_blocks"),
        "only a refit may": lambda x: x.pop("refit"),
        "no basis": lambda x: x["refit"].pop("basis"),
        "not that of its stored sums": lambda x: x["refit"]["basis"]["estimate"].reverse(),
    }
    for problem, edit in edits.items():
        document = copy.deepcopy(site.fit.document)
        edit(document["manifest"])
        assert problem in " ".join(Fit(document).verify())


def test_restart_and_lost_worker_read_nothing(cluster):
    site = Site(cluster, "restarted")
    cluster.restart(*WORKERS)
    cluster.recover()
    assert site.refit() == set()
    try:
        cluster.kill("first")
        assert site.refit() == set()
    finally:
        cluster.recover()


def test_torn_entries_and_a_missing_store_cost_reads(cluster):
    site = Site(cluster, "damaged")
    for path in site.list_entries("first"):
        path.write_bytes(path.read_bytes()[:100])
    store = site.get_store("second")
    store.rename(store.with_name("removed-sums"))  # atomic, since idle work may be writing there
    assert site.refit() == set(OLD)
    assert site.refit() == set()


def test_entry_does_not_stand_for_a_file_that_has_changed(cluster):
    site = Site(cluster, "changed")
    snapshot = site.fit.result.manifest.snapshot
    content = site.get_path("first", "old-0").read_bytes()
    for worker in WORKERS:
        create_policies(20_000, seed=20).to_parquet(site.get_path(worker, "old-0"))
    with pytest.raises(RefusalError, match="old-0"):
        site.refit(snapshot=snapshot, delay_timeout=1)
    site.get_path("second", "old-0").write_bytes(content)
    assert site.refit(snapshot=snapshot) <= {"old-0"}


def test_entries_of_replaced_files_are_removed(cluster):
    site = Site(cluster, "restated")
    before = set(site.list_entries("first"))
    frame = OLD["old-0"]
    site.deliver({"old-0": frame.assign(claims=frame.claims + (frame.policy == 5))})
    assert site.refit() == {"old-0"}
    wait_until(lambda: len(before ^ set(site.list_entries("first"))) == 2)
