"""A retirement and a scored output of release 0.6.0."""

import shutil

import pytest

from fewround import LastCopiesError
from tests.support.cluster import run_cluster
from tests.support.fixtures import FORMAT_5
from tests.support.outputs import get_output_root, read_output

DIRECTORY = FORMAT_5.with_name("retirement-0.6.0")


def test_worker_stays_retired_and_the_output_is_protected(tmp_path):
    shutil.copytree(DIRECTORY / "data", tmp_path / "data")
    with run_cluster(tmp_path / "data", tmp_path / "state", replica_count=2) as cluster:
        client = cluster.client
        shutil.copytree(DIRECTORY / "output", get_output_root(cluster), dirs_exist_ok=True)
        cluster.restore_store(DIRECTORY / "backup.zip")
        assert client.get_dataset("claims")["members"] == ["w0", "w1"]
        with pytest.raises(LastCopiesError) as raised:
            client.drain_worker("w0")
        assert (raised.value.status["last_copies"], raised.value.status["outputs"]) == (
            {},
            ["prices"],
        )
        client.predict(
            client.fit("claims", "claims ~ age"), output_dataset="prices", overwrite=True
        )
        assert len(read_output(cluster, "prices")) == 200
        client.drain_worker("w0")
        with pytest.raises(LastCopiesError, match="copies of claims"):
            client.drain_worker("w1")
        client.undo_drain("w2")
        cluster.restart("coordinator-1")
        cluster.recover()
        assert "claims" not in client.undo_drain("w2")["restored_datasets"]
        assert client.get_dataset("claims")["members"] == ["w0", "w1", "w2"]
