"""No deletion, copy or stop that a response calls safe loses a row, or hides an erased one."""

import os

import pytest

from tests.support.cluster import run_cluster
from tests.support.operators import Operator

SEED_COUNT = int(os.environ.get("FEWROUND_OPERATOR_SEED_COUNT", "2"))
COMMAND_COUNT = 80


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_unexpired_snapshots_and_complete_outputs_stay_readable(tmp_path, seed):
    for index in range(4):
        (tmp_path / "data" / f"w{index}").mkdir(parents=True)
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        operator = Operator(cluster, seed)
        for _ in range(COMMAND_COUNT):
            operator.run_command()
            operator.check_disks()
        cluster.recover()
        operator.fit_snapshots()
        print(operator.counts)
        assert all(operator.counts[name] for name in ("copied", "erased", "stopped"))
