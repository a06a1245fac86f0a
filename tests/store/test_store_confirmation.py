"""A minority of workers that missed a write does not confirm an old image of the store."""

import shutil

from fewround.cluster import processes
from tests.end_to_end.portfolio import FIT, create_table, write_blocks
from tests.support.cluster import is_listening, run_cluster, wait_until

COORDINATOR = "coordinator-1"


def test_briefly_paused_worker_does_not_confirm_an_old_store(tmp_path):
    write_blocks(create_table(), tmp_path / "data", replicas=2)
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        state_directory = cluster.get_node(COORDINATOR).state_directory
        cluster.pause("w0")
        cluster.kill(COORDINATOR)
        shutil.copytree(state_directory, tmp_path / "image")
        cluster.restart(COORDINATOR)
        cluster.run_command(*FIT)
        for name in ("w1", "w2", COORDINATOR):
            cluster.kill(name)
        shutil.rmtree(state_directory)
        (tmp_path / "image").rename(state_directory)
        cluster.restart(COORDINATOR)
        cluster.resume("w0")
        wait_until(lambda: is_listening(cluster.local.topology.coordinator_urls[0]))
        assert not processes.wait_until(
            lambda: cluster.client.get_status()["is_store_confirmed"], 5
        )
