from types import SimpleNamespace

import pytest

from tests.history.cluster import LocalCluster
from tests.history.data import list_initial_blocks
from tests.history.disks import Disks
from tests.history.recorder import Recorder
from tests.history.runs import HISTORY_NAME, commit_initial_blocks
from tests.history.workload import Workload


@pytest.fixture(scope="module")
def system(tmp_path_factory):
    """One coordinator and two workers with a committed dataset, and no faults."""
    directory = tmp_path_factory.mktemp("history")
    recorder = Recorder(directory / HISTORY_NAME)
    blocks = list_initial_blocks(worker_count=2, base_row_count=20_000)
    disks = Disks(recorder, directory / "data", worker_count=2, blocks=blocks)
    cluster = LocalCluster(disks.data_root, directory / "state", coordinator_count=1)
    try:
        cluster.start_nodes()
        workload = Workload(recorder, cluster.configuration_path, seed=0, delay_timeout=3)
        commit_initial_blocks(workload, disks.versions[0])
        yield SimpleNamespace(recorder=recorder, disks=disks, cluster=cluster, workload=workload)
    finally:
        cluster.stop_nodes()
